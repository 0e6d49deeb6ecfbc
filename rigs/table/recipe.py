"""What a script is made of, whichever interface runs it."""

import math
from types import MappingProxyType

import torch
from torch import nn
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, DistributedSampler, StackDataset

from tests.pytorch.toys import classifier, points

ROWS, EPOCHS = 64, 3


def examples(count):
    inputs, labels = points(count).dataset.tensors
    return StackDataset(rows=torch.arange(count), inputs=inputs, labels=labels)


class Model(nn.Module):
    def __init__(self, recipe):
        super().__init__()
        self.net = recipe.net
        # Functions, so that nothing which walks or copies the model finds the rig.
        self.hear = lambda rows: recipe.probe.hear(rows, self.training)
        self.loss = lambda *batch: recipe.loss(*batch)

    def forward(self, rows, inputs, labels):
        loss = self.loss(inputs, labels)
        self.hear(rows)
        return {"loss": loss}


class Recipe:
    """One rank's script. A driver calls `prepare_update`, `end_step`, `end_epoch` and `finish`."""

    family = ""
    rows, epochs, clip = ROWS, EPOCHS, None
    # For the job, and how that must end.
    options, outcome = MappingProxyType({}), "finished"
    # The interface's own way to write the model is used at these steps.
    saves_every = 0
    # The trainers use their own early stopping in place of `stops`, as any other stop is a pause.
    patience = least_gain = 0
    # Under Accelerate: the script says where it ends, and resumes.
    has_budget = resumes = True
    leaves_parameters_unused = draws = False
    # Whether the workers, all in one pod, must share the update. With None they may try.
    shares_update = False
    # Why an interface cannot express it, and why no stock run of another size could be its twin.
    inexpressible, depends_on_size = MappingProxyType({}), ""
    unlike_if_mirrored = ""
    # By interface: words of the error with which the manual lets it refuse a relaunch.
    refusals = MappingProxyType({})

    def __init__(self, probe, size, folder):
        self.probe, self.rank, self.size, self.folder = probe, probe.rank, size, folder
        self.shared, self.state, self.stops = {}, {}, False
        self.net = self.make_net()
        self.model = Model(self)
        self.optimizer = self.make_optimizer()
        self.steps = math.ceil(self.rows / size.rows) * self.epochs
        self.set_up()

    @classmethod
    def has(cls, hook):
        return getattr(cls, hook) is not getattr(Recipe, hook)

    def make_net(self):
        return classifier()

    def make_optimizer(self):
        trained = [each for each in self.net.parameters() if each.requires_grad]
        return torch.optim.SGD(trained, 0.05, momentum=0.9)

    def set_up(self):
        """Fills `shared` and `state`."""

    def step_scheduler(self, steps):
        """It will be stepped so often in all."""

    def epoch_scheduler(self):
        pass

    def dataset(self):
        return examples(self.rows)

    def sampler(self):
        """Of all workers' rows. None is the interface's usual shuffle."""

    def loader_options(self):
        return {}

    def loss(self, inputs, labels):
        return cross_entropy(self.net(inputs), labels)

    def before_update(self):
        """It has the mean gradient. Interfaces apply `clip` before or after it, so use only one."""

    def after_step(self, step):
        pass

    def after_epoch(self, epoch):
        """It may set `stops`."""

    def finish(self):
        """After the loop."""

    def loader(self, splits=False):
        """If it `splits`, the usual shuffle gives only this rank's rows."""
        dataset, sampler = self.dataset(), self.sampler()
        if splits and sampler is None:
            sampler = DistributedSampler(dataset, self.size.workers, self.rank)
        shuffles = sampler is None
        return DataLoader(dataset, self.size.batch, shuffles, sampler, **self.loader_options())

    def held_out(self):
        return DataLoader(examples(8), 2)

    @torch.no_grad()
    def evaluate(self, model):
        model.eval()
        for batch in self.held_out():
            model(**batch)
        model.train()

    @torch.no_grad()
    def score(self):
        inputs, labels = points().dataset.tensors
        return cross_entropy(self.net(inputs), labels).item()

    def write(self, name, module=None):
        if self.rank == 0:
            torch.save((module or self.net).state_dict(), self.folder / name)

    def final(self):
        """Under DDP, the other ranks' buffers are their own until the next forward pass."""
        weights = dict(self.net.named_parameters())
        rest = {} if self.rank else self.net.state_dict()
        objects = {name: it.state_dict() for name, it in (self.shared | self.state).items()}
        return {"weights": weights | rest, "objects": objects}

    def prepare_update(self):
        self.before_update()
        self.probe.at("update")

    def end_step(self, step):
        self.probe.note_step()
        self.after_step(step)
        self.probe.at("step")

    def end_epoch(self, epoch):
        self.after_epoch(epoch)
        self.probe.at("epoch")


class Kept:
    """Some variables of a script, which it registers."""

    def __init__(self, **variables):
        vars(self).update(variables)

    def state_dict(self):
        return dict(vars(self))

    def load_state_dict(self, state):
        vars(self).update(state)
