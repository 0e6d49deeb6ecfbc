"""Small loops with the habits of public pre-training recipes equal stock PyTorch through a kill."""

import os
from copy import deepcopy

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torch.distributed.nn
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.nn.functional import cross_entropy, normalize
from torch.nn.parallel import DistributedDataParallel
from torch.optim.lr_scheduler import LambdaLR

from cotune.torch import Session
from cotune.torch.update.optimizers import may_magnify_rounding
from tests.pytorch.killing import killed_and_relaunched, on_cluster
from tests.pytorch.sharded import mesh_of_pods, whole_weights
from tests.pytorch.test_sharded import in_pods

STEPS, ACCUMULATION = 14, 2


def network():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(8, 13), nn.LayerNorm(13), nn.Linear(13, 5))


class Recipe:
    def __init__(self):
        self.options, self.shared = {}, {}
        self.model = self.forward = self.build()
        self.optimizer = self.make_optimizer()
        self.shared["scheduler"] = LambdaLR(self.optimizer, lambda step: 0.9**step)

    def make_optimizer(self):
        return torch.optim.AdamW(self.model.parameters(), 0.01, eps=1e-3, fused=True)

    def backward(self, inputs, share, is_last):
        """Returns the loss and its count."""
        loss = cross_entropy(self.forward(inputs), inputs[:, :5].argmax(1))
        (loss * share).backward()
        return loss, 1

    def stock_share(self, batches):
        return 1 / len(batches)

    def update(self, is_stock):
        nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
        self.optimizer.step()

    def after_step(self):
        pass


class SummedTokens(Recipe):
    """As torchtitan: made with no memory, recomputed, and divided only by the count of tokens."""

    def build(self):
        with torch.device("meta"):
            model = network()
        model[0], mesh = checkpoint_wrapper(model[0]), mesh_of_pods()
        for part in model[0], [model[1], model[2]], model:
            fully_shard(part, mesh=mesh)
        for part in *model, model:
            part.set_gradient_divide_factor(1.0)
            part.set_force_sum_reduction_for_comms(True)  # Gloo cannot multiply as it sums.
        for layer in model.to_empty(device="cpu"):
            layer.reset_parameters()
        return model

    def backward(self, inputs, share, is_last):
        labels = inputs[:, :5].argmax(1).where(inputs[:, 7] > -0.5, -100)
        loss = cross_entropy(self.forward(inputs), labels, reduction="sum")
        (loss * share).backward()
        return loss, (labels >= 0).sum()

    def stock_share(self, batches):
        dist.all_reduce(tokens := (batches[..., 7] > -0.5).sum())
        return 1 / tokens


class SkipsSpikes(Recipe):
    """As OLMo and Lingua: an optimizer of its own heeds the norm, and blocks stay gathered."""

    class Optimizer(torch.optim.Optimizer):
        @torch.no_grad()
        def step(self):
            [group] = self.param_groups
            norm = nn.utils.get_total_norm(each.grad for each in group["params"]).full_tensor()
            group["norms"] = [*group["norms"][-3:], norm]
            is_usual = norm <= torch.stack(group["norms"]).mean() * 1.1
            for each in group["params"]:
                moment = self.state[each].setdefault("moment", torch.zeros_like(each))
                each.sub_(moment.lerp_(each.grad, 0.1 * float(is_usual)), alpha=group["lr"])

    def build(self):
        model, mesh = network(), mesh_of_pods()
        for part in *model, model:
            fully_shard(part, mesh=mesh, reshard_after_forward=False)
        return model

    def make_optimizer(self):
        return self.Optimizer(self.model.parameters(), {"lr": 0.3, "norms": []})

    def update(self, is_stock):
        self.optimizer.step()


class OnFabric(Recipe):
    """As litgpt and TinyLlama, with the one of Fabric's sharding strategies that has a CPU."""

    def build(self):
        from lightning.fabric import Fabric
        from lightning.fabric.strategies import ModelParallelStrategy

        def shard(model, _):
            return fully_shard(model, mesh=mesh_of_pods())

        strategy = ModelParallelStrategy(shard, data_parallel_size=4, tensor_parallel_size=1)
        self.fabric = Fabric(accelerator="cpu", devices=4, strategy=strategy)
        self.fabric.launch()
        return self.fabric.setup(network())

    def make_optimizer(self):
        wrapped = self.fabric.setup_optimizers(super().make_optimizer())
        assert not may_magnify_rounding(wrapped)
        return wrapped

    def backward(self, inputs, share, is_last):
        with self.fabric.no_backward_sync(self.model, enabled=not is_last):
            loss = cross_entropy(self.model(inputs), inputs[:, :5].argmax(1))
            self.fabric.backward(loss * share)
        return loss, 1

    def update(self, is_stock):
        self.fabric.clip_gradients(self.model, self.optimizer, max_norm=1.0)
        self.optimizer.step()


class Distilled(Recipe):
    """As DINOv2: parts that are sharded apart, in scaled fp16, and a sharded teacher."""

    def build(self):
        mesh, policy = mesh_of_pods(), MixedPrecisionPolicy(torch.float16, torch.float32)
        student, self.teacher, self.centre = network(), network(), nn.Module()
        for part in *student, *self.teacher.requires_grad_(False):
            fully_shard(part, mesh=mesh, mp_policy=policy, reshard_after_forward=True)
        self.centre.register_buffer("mean", torch.zeros(5))
        self.shared = {"teacher": self.teacher, "centre": self.centre}
        self.options["scaler"] = self.scaler = torch.GradScaler("cpu", init_scale=256)
        return student

    def backward(self, inputs, share, is_last):
        self.taught = self.teacher(inputs.flip(1)).float()
        loss = cross_entropy(
            self.model(inputs).float(), (self.taught - self.centre.mean).softmax(1)
        )
        self.scaler.scale(loss * share).backward()
        return loss, 1

    def update(self, is_stock):
        if is_stock:
            self.scaler.unscale_(self.optimizer)
        super().update(is_stock)
        if is_stock:
            self.scaler.update()

    @torch.no_grad()
    def after_step(self):
        dist.all_reduce(mean := self.taught.mean(0) / 4)
        self.centre.mean.lerp_(mean, 0.1)
        torch._foreach_lerp_([*self.teacher.parameters()], [*self.model.parameters()], 0.1)


class Contrasted(Recipe):
    """As OpenCLIP, with DiT's average: a pass gathers all ranks' features; a scale is clamped."""

    def build(self):
        dist.init_process_group("gloo")
        self.shared["average"] = deepcopy(model := network())
        return model

    def backward(self, inputs, share, is_last):
        one, other = normalize(self.forward(torch.cat([inputs, inputs.flip(1)]))).chunk(2)
        logits = one @ torch.cat(dist.nn.all_gather(other)).T
        loss = cross_entropy(logits, torch.arange(len(one)) + len(one) * dist.get_rank())
        (loss * share).backward()
        return loss, 1

    @torch.no_grad()
    def after_step(self):
        self.model[1].weight.clamp_(0.99, 1.01)
        torch._foreach_lerp_(
            [*self.shared["average"].parameters()], [*self.model.parameters()], 0.1
        )


def stock(recipe):
    if type(recipe) is Contrasted:
        recipe.forward = DistributedDataParallel(recipe.model)
    for _ in range(STEPS):
        batches = torch.stack([torch.randn(6, 8) for _ in range(ACCUMULATION)])
        share = recipe.stock_share(batches)
        for number, inputs in enumerate(batches, 1):
            recipe.backward(inputs, share, number == ACCUMULATION)
        recipe.update(is_stock=True)
        recipe.optimizer.zero_grad()
        recipe.shared["scheduler"].step()
        recipe.after_step()


def tuned(recipe, after_step):
    options = {"accumulation": ACCUMULATION, "pin": (32, ACCUMULATION), "shared": recipe.shared}
    options |= {"max_steps": STEPS, "quorum": 1, "checkpoint_every": 0.01, **recipe.options}
    for step in Session(recipe.model, recipe.optimizer, **options).steps():
        for _ in step:
            loss, count = recipe.backward(torch.randn(6, 8), 1, step.is_last)
            step.record(loss, count=count)
        with step.update() as has_gradients:
            if has_gradients:
                recipe.update(is_stock=False)
        if step.schedule_steps:
            recipe.shared["scheduler"].step()
            recipe.after_step()
            after_step(step.result.step)
            yield step.result.step


def launched(kind, is_tuned, after_step=int):
    os.environ |= {"LOCAL_RANK": os.environ["RANK"], "LOCAL_WORLD_SIZE": "4"}
    os.environ |= {"TORCHELASTIC_RUN_ID": "test", "GROUP_RANK": "0"}
    recipe = kind()
    torch.manual_seed(dist.get_rank())
    steps = [*tuned(recipe, after_step)] if is_tuned else stock(recipe)
    modules = (it for it in recipe.shared.values() if isinstance(it, nn.Module))
    return whole_weights(nn.ModuleList([recipe.model, *modules])), steps


@pytest.mark.parametrize("kind", [SummedTokens, SkipsSpikes, OnFabric, Distilled, Contrasted])
def test_it_equals_stock_through_a_kill(issue_ticket, tmp_path, kind):
    if kind is OnFabric:
        pytest.importorskip("lightning")
    launcher = in_pods(on_cluster(issue_ticket, tmp_path), 4, 2)
    expected, _ = launcher.run(launched, kind, False)[0]
    for found, steps in killed_and_relaunched(launcher, launched, kind, True):
        assert 1 < steps[0] <= steps[-1] == STEPS
        np.testing.assert_allclose(found, expected, atol=3e-6)
