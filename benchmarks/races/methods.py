"""The outside peers, each as one rank of a gloo process group that really trains a workload."""

import itertools
import time
import warnings
from contextlib import nullcontext
from copy import deepcopy
from math import inf

import numpy as np
import torch
import torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks, powerSGD_hook
from torch.distributed.algorithms.model_averaging.averagers import PeriodicModelAverager
from torch.nn.parallel import DistributedDataParallel
from torch.optim import SGD, Adam, AdamW, NAdam
from torch.optim.optimizer import register_optimizer_step_post_hook

from cotune.lab.workloads.judge import Judge

from . import diloco, sparseloco
from .suite import sample_order, trained

# Stock DDP: the reference for every loss.
EXACT = {"hook": "fp32"}
HALF_HOOKS = {"fp16": default_hooks.fp16_compress_hook, "bf16": default_hooks.bf16_compress_hook}
# PowerSGD fails on gloo with several buckets, whose callbacks start collectives in any order.
ONE_BUCKET_MB = 2000
# PowerSGD sends this many steps in fp32, while DDP lays out its buckets.
LAYOUT_STEPS = 2
ADDED_MOMENTUM = 0.9

# Its successor is not in the older versions of PyTorch that cotune supports.
warnings.filterwarnings("ignore", "`broadcast_buffers` is deprecated")


def with_nesterov(optimizer):
    """The stock Nesterov form of an optimizer and what it does to the rate; None if it has none."""
    group = optimizer.param_groups[0]
    if isinstance(optimizer, Adam | AdamW):
        kept = {key: group[key] for key in ("betas", "eps", "weight_decay")}
        decoupled = isinstance(optimizer, AdamW)
        return NAdam(group["params"], decoupled_weight_decay=decoupled, **kept), 1.0
    if isinstance(optimizer, SGD) and not group["nesterov"]:
        share = 1.0 if group["momentum"] else 1 - ADDED_MOMENTUM
        group.update(nesterov=True, momentum=group["momentum"] or ADDED_MOMENTUM)
        return optimizer, share
    return None


class Peer:
    """With nothing overridden, each rank trains alone: the cost of compute."""

    def __init__(self, workload, options, seed):
        self.workload, self.options = workload, options
        self.model = self.called = self.judged = workload.seeded_model(seed)
        self.optimizer, self._rate = workload.optimizer(self.model.parameters()), 1.0
        if options.get("nesterov"):
            self.optimizer, self._rate = with_nesterov(self.optimizer)
        self.accumulation = options.get("accumulation", 1)
        self.steps = workload.budget // self.accumulation
        # The very micro-batches that a `Job` deals, which matters where samples meet in one.
        order = sample_order(workload, seed).reshape(workload.budget, -1)
        workers, self._passes = dist.get_world_size(), options.get("passes", 1)
        parts = np.array_split(order, workers * self._passes, axis=1)[dist.get_rank() :: workers]
        self._own = itertools.chain.from_iterable(zip(*parts, strict=True))
        # CPU time in forward passes, by which the sweep knows how fast its machine was.
        self.forward_s = 0.0

    def step(self, step):
        rate = self.workload.rate_at(step, self.accumulation) * self.options.get("rate", 1.0)
        for group in self.optimizer.param_groups:
            group["lr"] = rate * self._rate
        self.optimizer.zero_grad()
        for left in reversed(range(self.accumulation * self._passes)):
            with self.called.no_sync() if left else nullcontext():
                self.backward(next(self._own).tolist())
        if self.workload.max_grad_norm:
            torch.nn.utils.clip_grad_norm_(self.model.parameters(), self.workload.max_grad_norm)
        self.optimizer.step()

    def backward(self, samples):
        began = time.thread_time()
        loss, count = self.workload.loss(self.called, self.workload.batch(samples))
        self.forward_s += time.thread_time() - began
        share = len(samples) * dist.get_world_size() / self.workload.batch_size
        (loss / (count * self.accumulation / share)).backward()

    def at_its_best(self, step):
        """Whether the weights are better now than they will be a step later."""
        return False


class Ddp(Peer):
    def __init__(self, workload, options, seed):
        super().__init__(workload, options, seed)
        self.called, dummy_steps = hooked(
            self.model, options["hook"], gradient_as_bucket_view=True, broadcast_buffers=False
        )
        for _ in range(dummy_steps):
            self.backward(list(range(self.workload.batch_size)))


def use_huge_pages():
    """As a job does. That speeds the model's own passes, so its rivals get it too."""
    from cotune.torch import huge_pages  # An earlier cotune, which is no rival, lacks it.

    steps = itertools.count(1)
    register_optimizer_step_post_hook(lambda *_: huge_pages.after_steps(next(steps)))


def hooked(model, hook, group=None, **options):
    """Stock DDP under fp32, fp16, bf16 or powersgd:RANK, and the backward passes it needs first.

    Buckets are laid out on those, which spares PowerSGD two gradients in fp32.
    """
    for scalar in (weight for weight in model.parameters() if not weight.ndim):
        scalar.data = scalar.data.view(1)  # PowerSGD's hook fails on one.
    called = DistributedDataParallel(
        model,
        process_group=group,
        bucket_cap_mb=None if hook in ("fp32", *HALF_HOOKS) else ONE_BUCKET_MB,
        **_no_opening_broadcast(),
        **options,
    )
    if hook in HALF_HOOKS:
        # DDP takes the bf16 hook, by its name, only with NCCL. It works on gloo too.
        called.register_comm_hook(group, lambda state, bucket: HALF_HOOKS[hook](state, bucket))
    if hook in ("fp32", *HALF_HOOKS):
        return called, 0
    rank = int(hook.removeprefix("powersgd:"))
    state = powerSGD_hook.PowerSGDState(
        group, rank, start_powerSGD_iter=LAYOUT_STEPS, min_compression_rate=1
    )
    called.register_comm_hook(state, _power_sgd)
    return called, LAYOUT_STEPS


def _power_sgd(state, bucket):
    if state.iter >= LAYOUT_STEPS:
        return powerSGD_hook.powerSGD_hook(state, bucket)
    state.maybe_increase_iter(bucket)
    unsent = torch.futures.Future()
    unsent.set_result(bucket.buffer())
    return unsent


def _no_opening_broadcast():
    """Every rank seeds the same weights. Before PyTorch 2.6 they are sent anyway, untimed."""
    return {"init_sync": False} if torch.__version__ >= "2.6" else {}


class PostLocal(Peer):
    """With one worker in a pod, the stock hook has nothing to add, and the averager is all."""

    def __init__(self, workload, options, seed):
        super().__init__(workload, options, seed)
        period = options["period"]
        # No exchange is spent on the first step, and a schedule ends with one.
        self._first = (self.steps - 1) % period + 1 if workload.schedule(1.0) == 0 else period
        self._averager = PeriodicModelAverager(period, warmup_steps=self._first - 1)

    def step(self, step):
        super().step(step)
        self._averager.average_parameters(self.optimizer.param_groups)

    def at_its_best(self, step):
        return (step - self._first) % self.options["period"] == 0


class Diloco(Peer):
    def __init__(self, workload, options, seed):
        super().__init__(workload, options, seed)
        self._streams = self.streams_of(trained(self.model))
        if options["judged"] == "shared":
            self.judged = deepcopy(self.model, {id(b): b for b in self.model.buffers()})
            diloco.lay_over(self._streams.shared, trained(self.judged))

    def step(self, step):
        super().step(step)
        self._streams.after(step)

    def streams_of(self, weights):
        return diloco.Streams(weights, self.options)


class SparseLoco(Diloco):
    def streams_of(self, weights):
        route = sparseloco.route(weights, self.options)
        return diloco.Streams(weights, sparseloco.as_diloco(self.options), route)


METHODS = {"alone": Peer, "ddp": Ddp, "post-local": PostLocal, "diloco": Diloco}
METHODS["sparseloco"] = SparseLoco


def end_loss(workload, model):
    loss = workload.held_out_loss(model)
    return loss if loss < inf else inf


def train(method, workload, options, seed, to_target, wait_for_start=lambda: None):
    """Returns as soon as rank 0 has its outcome. The other ranks may then fail, or be ended."""
    peer, judge = METHODS[method](workload, options, seed), Judge(workload)
    judging = to_target and dist.get_rank() == 0
    wait_for_start()
    dist.barrier()
    cpu_s = peer.forward_s = 0.0
    for step in range(1, peer.steps + 1):
        judge.begin_step()
        began = time.process_time()
        peer.step(step)
        cpu_s += time.process_time() - began
        if peer.at_its_best(step) or step == peer.steps:
            judge.due = 0
        judge.end_step(peer.judged if judging else None, peer.accumulation)
        gave_up = dist.get_rank() == 0 and judge.training_s > options.get("give_up_s", inf)
        if judge.reached or judge.diverged or gave_up:
            break
    outcome = judge.outcome() | {"gave_up": gave_up}
    outcome["forwards_per_step"] = cpu_s * judge.batches / peer.forward_s / step
    if not to_target:
        outcome["held_out_loss"] = end_loss(workload, peer.judged)
    return outcome
