"""The rows, by the family of bugs that each is to show."""

import math
import random
from copy import deepcopy
from functools import partial
from types import MappingProxyType as Frozen

import numpy as np
import torch
from torch import nn
from torch.nn.functional import cross_entropy, mse_loss
from torch.nn.utils import parametrizations, parametrize
from torch.optim import lr_scheduler, swa_utils
from torch.utils.data import ConcatDataset, Dataset, Sampler, Subset, WeightedRandomSampler

from rigs.table.recipe import EPOCHS, ROWS, Kept, Recipe, examples
from tests.pytorch.toys import classifier

RECIPES = {}


class Row(Recipe):
    def __init_subclass__(cls, family=""):
        cls.family = family or cls.family
        RECIPES[cls.__name__] = cls


class ShrinksEachEpoch(Row, family="endings"):
    options, outcome = Frozen({"target_loss": 1e-9}), "missed"

    def after_epoch(self, epoch):
        for each in self.net.parameters():
            each.data.mul_(0.8).add_(0.01 * epoch)
            self.optimizer.state[each]["momentum_buffer"].mul_(0.5)


class KeepsTwoBest(Row, family="endings"):
    has_budget = False

    def set_up(self):
        self.shared["best"] = self.best = Kept(ranking=[])

    def after_epoch(self, epoch):
        self.write(name := f"epoch-{epoch}.pt")
        ranking = sorted([*self.best.ranking, [self.score(), name]])
        self.best.ranking = ranking[:2]
        for _, name in ranking[2:] if self.rank == 0 else ():
            (self.folder / name).unlink(missing_ok=True)


class EndsWithSoup(Row, family="endings"):
    def after_epoch(self, epoch):
        self.write(f"epoch-{epoch}.pt")

    def finish(self):
        if self.rank == 0:
            saved = [torch.load(path) for path in sorted(self.folder.glob("epoch-*"))]
            mean = {key: sum(each[key] for each in saved) / len(saved) for key in saved[0]}
            self.net.load_state_dict(mean)
            self.write("soup.pt")


class DoesNotResume(EndsWithSoup):
    resumes, refusals = False, Frozen({"accelerate": "does not resume"})
    inexpressible = Frozen(
        dict.fromkeys(["session", "job", "transformers", "lightning"], "it always resumes")
    )


class BakesWeightNorm(Row, family="endings"):
    has_budget = False

    def make_net(self):
        parametrizations.weight_norm((net := classifier())[0])
        return net

    def finish(self):
        parametrize.remove_parametrizations(self.net[0], "weight")
        self.write("baked.pt", self.net.double())


class StopsEarly(Row, family="endings"):
    epochs, patience, least_gain = EPOCHS + 2, EPOCHS - 1, 5.0

    def set_up(self):
        self.shared["stopper"] = self.stopper = Kept(best=math.inf, waited=0)

    def after_epoch(self, epoch):
        self.stopper.waited += 1
        if (score := self.score()) < self.stopper.best - self.least_gain:
            self.stopper.best, self.stopper.waited = score, 0
            self.write("best.pt")
        self.stops = self.stopper.waited >= self.patience


class UsesOwnCheckpoints(Row, family="endings"):
    saves_every, clip = 5, 0.5

    def make_optimizer(self):
        return torch.optim.AdamW(self.net.parameters(), 0.01)


class RaggedParts(Row, family="data"):
    rows, depends_on_size = ROWS - 5, "the padding follows the number of workers"

    def dataset(self):
        whole = examples(self.rows)
        return ConcatDataset([Subset(whole, range(20, self.rows)), Subset(whole, range(20))])


class _Rotating(Sampler):
    epoch = 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __len__(self):
        return ROWS

    def __iter__(self):
        return (row * (2 * self.epoch + 3) % ROWS for row in range(ROWS))


class OrdersByEpoch(Row, family="data"):
    def sampler(self):
        return _Rotating()


class _Reshuffled(Kept, Sampler):
    def __len__(self):
        return ROWS

    def __iter__(self):
        self.order = self.order[1::3] + self.order[::3] + self.order[2::3]
        return iter(self.order)


class ReshufflesItsOrder(Row, family="data"):
    def sampler(self):
        return _Reshuffled(order=[*range(ROWS)])


class DrawsWithReplacement(Row, family="data"):
    has_budget = False

    def sampler(self):
        generator = torch.Generator().manual_seed(3)
        return WeightedRandomSampler(range(1, ROWS + 1), ROWS, generator=generator)


class MixesUp(Row, family="data"):
    draws, depends_on_size = True, "each rank draws its own random numbers"
    unlike_if_mirrored = depends_on_size

    def make_net(self):
        random.seed(self.rank)
        np.random.seed(self.rank)
        return classifier(seed=self.rank, dropout=0.2)

    def loss(self, inputs, labels):
        share = float(np.random.beta(2, 2)) if random.random() < 0.7 else 1.0
        outputs = self.net(inputs.flip(0).lerp(inputs, share))
        return cross_entropy(outputs, labels.flip(0)).lerp(cross_entropy(outputs, labels), share)


class _Jittered(Dataset):
    def __init__(self):
        self.clean = examples(ROWS)

    def __len__(self):
        return ROWS

    def __getitem__(self, row):
        example = self.clean[row]
        return example | {"inputs": example["inputs"] + 0.3 * torch.randn(8)}


class JittersInProcess(Row, family="data"):
    depends_on_size = unlike_if_mirrored = MixesUp.depends_on_size

    def dataset(self):
        return _Jittered()

    def loader_options(self):
        return {"num_workers": 1, "persistent_workers": True}


class CyclesMomentum(Row, family="rates"):
    def step_scheduler(self, steps):
        return lr_scheduler.CyclicLR(self.optimizer, 0.01, 0.1, steps / 3, mode="triangular2")


class WarmsThenRestarts(Row, family="rates"):
    def step_scheduler(self, steps):
        warm = lr_scheduler.LinearLR(self.optimizer, 0.1, total_iters=steps // 6)
        waves = lr_scheduler.CosineAnnealingWarmRestarts(self.optimizer, steps // 2)
        return lr_scheduler.SequentialLR(self.optimizer, [warm, waves], [steps // 6])


def _falling(step, steps, power):
    return max(0.0, 1 - step / steps) ** power


class FallsByGroup(Row, family="rates"):
    has_budget, options = False, Frozen({"fitted_schedule": True})

    def make_optimizer(self):
        body, head = ({"params": [*self.net[at].parameters()]} for at in (0, 3))
        return torch.optim.Adam([body, head | {"lr": 0.03}], 0.01)

    def step_scheduler(self, steps):
        shapes = [partial(_falling, steps=steps, power=power) for power in (1, 3)]
        return lr_scheduler.LambdaLR(self.optimizer, shapes)


class FallsByStepAndEpoch(Row, family="rates"):
    def step_scheduler(self, steps):
        return lr_scheduler.PolynomialLR(self.optimizer, 2 * steps, power=2)

    def epoch_scheduler(self):
        return lr_scheduler.MultiStepLR(self.optimizer, [1, 2], 0.5)


class CutsOnPlateau(Row, family="rates"):
    def step_scheduler(self, steps):
        return lr_scheduler.LinearLR(self.optimizer, 0.2, total_iters=steps // 6)

    def set_up(self):
        cuts = {"factor": 0.5, "patience": 0, "threshold": 0.99}
        self.shared["plateau"] = lr_scheduler.ReduceLROnPlateau(self.optimizer, **cuts)

    def after_epoch(self, epoch):
        self.shared["plateau"].step(self.score())


_NO_GRADIENTS = Frozen({"job": "`commit` exchanges and steps in one call"})


class CentresAndClamps(Row, family="gradients"):
    inexpressible = _NO_GRADIENTS

    def before_update(self):
        for each in self.net[0].weight, self.net[3].weight:
            each.grad = each.grad - each.grad.mean(1, keepdim=True)
        nn.utils.clip_grad_value_(self.net.parameters(), 0.05)


class KeepsLastGradient(Row, family="gradients"):
    inexpressible = _NO_GRADIENTS

    def set_up(self):
        self.shared["last"] = self.last = Kept(gradient=torch.zeros(32, 8))

    def before_update(self):
        weight = self.net[0].weight
        self.present, weight.grad = weight.grad, 1.5 * weight.grad - 0.5 * self.last.gradient

    def after_step(self, step):
        self.last.gradient = vars(self).pop("present")


class DropsHeadsGradient(Row, family="gradients"):
    inexpressible, make_optimizer = _NO_GRADIENTS, UsesOwnCheckpoints.make_optimizer

    def before_update(self):
        if self.optimizer.state.get(self.net[0].weight, {}).get("step", 0) < 10:
            self.net[3].weight.grad = None


class MasksAndPenalises(Row, family="gradients"):
    clip = 0.3

    def set_up(self):
        self.net[0].weight.register_hook(torch.tril)

    def loss(self, inputs, labels):
        if not torch.is_grad_enabled():
            return super().loss(inputs, labels)
        loss = super().loss(inputs := inputs.clone().requires_grad_(), labels)
        [slope] = torch.autograd.grad(loss * len(inputs), inputs, create_graph=True)
        return loss + slope.square().mean()


class SeldomUsesAHead(Row, family="gradients"):
    leaves_parameters_unused, make_optimizer = True, UsesOwnCheckpoints.make_optimizer

    def make_net(self):
        return nn.ModuleList([classifier(), nn.Linear(8, 3)])

    def loss(self, inputs, labels):
        outputs, is_rare = self.net[0](inputs), inputs[:, :1] > 1.3
        if is_rare.any():
            outputs = outputs + is_rare * self.net[1](inputs)
        return cross_entropy(outputs, labels)


class BoundsNorms(Row, family="shared update"):
    shares_update, clip, make_optimizer = True, 0.5, UsesOwnCheckpoints.make_optimizer

    def after_step(self, step):
        if step % 3 == 0:
            self.net[0].weight.data.renorm_(2, 0, 0.5)


class RampsWeightDecay(Row, family="shared update"):
    shares_update, make_optimizer = True, UsesOwnCheckpoints.make_optimizer

    def after_step(self, step):
        self.optimizer.param_groups[0]["weight_decay"] = 0.1 * step


class ForgetsMoments(Row, family="shared update"):
    shares_update, make_optimizer = True, UsesOwnCheckpoints.make_optimizer

    def after_epoch(self, epoch):
        self.optimizer.state[self.net[0].weight]["exp_avg"].zero_()
        self.write(f"moments-{epoch}.pt", Kept(state=self.optimizer.state_dict()["state"]))


class DampsMomentum(Row, family="shared update"):
    shares_update = True

    def after_step(self, step):
        self.optimizer.state[self.net[3].weight]["momentum_buffer"].mul_(0.7)


class TiesASlice(Row, family="shared update"):
    """No update may be shared here, as two parameters overlap."""

    shares_update = None
    inexpressible = Frozen(
        dict.fromkeys(["accelerate", "transformers"], "the stock library ends that tie too")
    )

    def make_net(self):
        net = classifier()
        net[3].bias = nn.Parameter(net[0].bias.data[:3])
        return net


class RemembersByRank(Row, family="state"):
    depends_on_size = unlike_if_mirrored = "each rank has its own memory"
    inexpressible = Frozen(
        dict.fromkeys(["session", "job"], "its objects may change only once a step is applied")
    )

    def set_up(self):
        self.state["memory"] = self.memory = Kept(mean=torch.full([3], float(self.rank)))

    def loss(self, inputs, labels):
        outputs = self.net(inputs)
        if self.net.training:
            self.memory.mean = self.memory.mean.lerp(outputs.detach().mean(0), 0.2)
        return cross_entropy(outputs - self.memory.mean, labels)


class DriftsByRank(Row, family="state"):
    draws, depends_on_size = True, MixesUp.depends_on_size
    unlike_if_mirrored = RemembersByRank.depends_on_size

    def set_up(self):
        self.state["drift"] = self.drift = Kept(shift=torch.zeros(8))

    def loss(self, inputs, labels):
        return super().loss(inputs + self.drift.shift, labels)

    def after_step(self, step):
        self.drift.shift += 0.05 * (1 + self.rank) * torch.randn(8)


class NormalisesTwice(Row, family="state"):
    depends_on_size = "BatchNorm sees one micro-batch, and keeps rank 0's"

    def make_net(self):
        net = classifier()
        parametrizations.spectral_norm(net[3])
        return net.insert(2, nn.BatchNorm1d(32, eps=0.1, momentum=None))


class FollowsATeacher(Row, family="state"):
    depends_on_size = "the teacher moves once for each of a rank's micro-batches"
    unlike_if_mirrored = "its passes write to the weights"

    def make_net(self):
        return nn.ModuleList([net := classifier(), deepcopy(net).requires_grad_(False)])

    def loss(self, inputs, labels):
        student, teacher = self.net
        for ours, theirs in zip(teacher.parameters(), student.parameters(), strict=True):
            ours.data.lerp_(theirs.data, 0.1 * self.net.training)
        outputs = student(inputs)
        return cross_entropy(outputs, labels) + mse_loss(outputs, teacher(inputs))


class _Cooled(nn.Module):
    temperature = 2.0

    def forward(self, inputs):
        return inputs / self.temperature

    def get_extra_state(self):
        return torch.tensor(self.temperature, dtype=torch.float64)

    def set_extra_state(self, state):
        self.temperature = state.item()


class CoolsAndAverages(Row, family="state"):
    def make_net(self):
        return classifier().append(_Cooled())

    def set_up(self):
        self.shared["average"] = self.average = swa_utils.AveragedModel(self.net)

    def after_step(self, step):
        self.net[-1].temperature *= 0.95
        self.average.update_parameters(self.net)

    def finish(self):
        self.write("average.pt", self.average)


class _Noisy(_Jittered):
    """It makes its generator as it loads its first row."""

    def __init__(self, seed, draw):
        super().__init__()
        self.seed, self.draw, self.generator = seed, draw, None

    def __getitem__(self, row):
        self.generator = self.generator or random.Random(self.seed)
        example, shift = self.clean[row], self.generator.gauss() + self.draw()
        return example | {"inputs": example["inputs"] + 0.3 * shift}


class HidesItsGenerators(Row, family="random numbers"):
    """Each is the rank's own: two in a lasting process, and one that only a closure leads to."""

    depends_on_size = unlike_if_mirrored = MixesUp.depends_on_size

    def dataset(self):
        generator = np.random.default_rng(self.rank)
        return _Noisy(self.rank, lambda: generator.spawn(1)[0].normal())

    def loader_options(self):
        return {"num_workers": 1, "persistent_workers": True}

    def set_up(self):
        self.noise = partial(torch.randn, 8, generator=torch.Generator().manual_seed(self.rank))

    def loss(self, inputs, labels):
        if self.net.training:
            inputs = inputs + 0.3 * self.noise()
        return super().loss(inputs, labels)
