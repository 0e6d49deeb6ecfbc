"""Steps with no cluster: alone, or on stock DistributedDataParallel over gloo."""

import gc
import math
from contextlib import ExitStack, nullcontext
from functools import cache
from itertools import count
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed import PrefixStore, Store  # type: ignore[attr-defined]
from torch.distributed.rendezvous import rendezvous
from torch.nn.parallel import DistributedDataParallel

from cotune.core.configuration import Setting
from cotune.torch.checkpoint.trees import as_tensor
from cotune.torch.engines.engine import Engine
from cotune.torch.hybrid.pod import ShardedPod
from cotune.torch.launch import Launch
from cotune.torch.learner import Learner
from cotune.torch.tensors.memory import local, to_array, to_bytes
from cotune.torch.tools import nodes_of
from cotune.torch.update.updater import StepResult, Updating
from cotune.worker.trainer import Commit, Contribution

_job_numbers = count()


@cache
def _store(address: str, rank: int, workers: int) -> Store:
    """One for all of a script's jobs, or a quick rank would meet the last job's store."""
    store: Store = next(rendezvous(address, rank, workers))[0]
    return store


class Alone(Engine):
    def __init__(self, learner: Learner[Any], setting: Setting) -> None:
        self._learner, self._setting = learner, setting

    def next_step(self) -> Setting | None:
        return None if self._learner.has_ended else self._setting

    def commit(self, contribution: Contribution, setting: Setting) -> Updating[StepResult]:
        # DDP leaves the mean over workers.
        gradients = self._learner.gradients
        np.multiply(gradients.local, self._learner.workers, out=gradients.total)
        return (yield from self._learner.apply(self._verdict(contribution), setting))[0]

    def _verdict(self, contribution: Contribution) -> Commit:
        return Commit.of_one(contribution, () if contribution.finite else (0,))


class OnDDP(Alone):
    def __init__(
        self,
        learner: Learner[Any],
        setting: Setting,
        model: nn.Module,
        launch: Launch,
        pod: ShardedPod | None = None,
    ) -> None:
        super().__init__(learner, setting)
        self._owns_group = not dist.is_initialized()
        if self._owns_group:
            store = _store(launch.rendezvous, launch.rank, launch.workers)
            store = PrefixStore(f"cotune-{next(_job_numbers)}", store)
            dist.init_process_group(
                "gloo", store=store, rank=launch.rank, world_size=launch.workers
            )
        gradients, self._group = learner.gradients, dist.group.WORLD
        # The workers that hold the same weights as this one.
        self._replicas = pod.replicas() if pod and pod.shards_model else self._group
        # DDP would hold the sum of the gradients in fp16, where only their mean fits. It also needs
        # whole parameters, and a loss that passes through it.
        self._sums_itself = any(it.dtype == torch.float16 for it in gradients.parameters)
        self._sums_itself |= learner.updater.script_steps or self._replicas is not self._group
        if not self._sums_itself:  # Wrapping gives every worker rank 0's weights.
            parameters = _Parameters(gradients.parameters)
            self._ddp = DistributedDataParallel(parameters, find_unused_parameters=True)
        for weight in map(local, gradients.frozen + gradients.parameters * self._sums_itself):
            whole = weight.detach().contiguous()
            dist.broadcast(whole, learner.rank % gradients.pod_shards, self._replicas)
            if not weight.is_contiguous() and all(weight.stride()):
                weight.detach().copy_(whole)
        if self._owns_group:
            # On a cluster the script has no group unless it made one, so it has none here.
            dist.group.WORLD = None
        learner.buffers.room, learner.buffers.may_redo = math.inf, False
        learner.adopt_start(self._broadcast(learner.offer_start(), 0))
        learner.buffers.dynamic |= learner.buffers.broadcastable()
        self._reduced = False
        self._is_reentrant: bool | None = None
        tables = (m for m in model.modules() if isinstance(m, nn.Embedding | nn.EmbeddingBag))
        self._sparse = [table.weight for table in tables if table.sparse]
        self._set_aside: dict[Tensor, Tensor | None] = {}
        self._hooks = ExitStack()
        if self._sums_itself:
            self._hooks.enter_context(learner.gradients.collected_during_backward())

    def next_step(self) -> Setting | None:
        buffers = self._learner.buffers
        if (setting := super().next_step()) and buffers.dynamic:
            buffers.adopt_broadcast(self._broadcast(buffers.offer_broadcast(), 0))
        return setting

    def backward(self, loss: Tensor, last: bool) -> None:
        if self._sums_itself:
            return super().backward(loss, last)
        self._put_back()
        if self._is_reentrant is None:
            self._is_reentrant = _is_reentrant(loss)
        self._pass(loss, last and not self._is_reentrant)

    def _pass(self, loss: Tensor, last: bool) -> None:
        for weight in self._sparse:
            if weight.requires_grad and weight.grad is None:
                weight.grad = torch.zeros_like(weight)  # A sparse gradient added to it stays dense.
        with nullcontext() if last else self._ddp.no_sync():
            super().backward(self._ddp(loss), last)
        self._reduced = last
        # As on a cluster, a stray clip, zero_grad or optimizer step then finds nothing to spoil.
        for parameter in self._learner.gradients.parameters:
            self._set_aside[parameter], parameter.grad = parameter.grad, None

    def end_backward(self) -> None:
        if not (self._reduced or self._sums_itself):
            # The others wait for this worker, though no pass of its own has exchanged.
            self._put_back()
            self._pass(0 * self._learner.gradients.parameters[0].sum(), last=True)
        self._reduced = False
        self._put_back()

    def commit(self, contribution: Contribution, setting: Setting) -> Updating[StepResult]:
        if self._sums_itself:
            own = torch.from_numpy(self._learner.gradients.local)
            dist.all_reduce(own.div_(self._learner.workers), group=self._replicas)
        return super().commit(contribution, setting)

    def close(self) -> None:
        self._hooks.close()
        # If DDP outlives the group, its destructor joins gloo's threads while it holds the GIL,
        # which they may need: a deadlock.
        vars(self).pop("_ddp", None)
        gc.collect()
        if self._owns_group:
            dist.group.WORLD = self._group
            dist.destroy_process_group()

    def _put_back(self) -> None:
        while self._set_aside:
            parameter, parameter_grad = self._set_aside.popitem()
            parameter.grad = parameter_grad

    def _verdict(self, contribution: Contribution) -> Commit:
        # For each rank: is it not finite, does it offer, does that hold anything, has it a word?
        flags = torch.zeros(4, self._learner.workers)
        mine = not contribution.finite, contribution.offer is not None, bool(contribution.offer)
        flags[:, self._learner.rank] = torch.tensor((*mine, bool(contribution.leads_word)))
        sums = torch.cat([flags.flatten(), torch.from_numpy(contribution.tally)])
        dist.all_reduce(sums, group=self._group)
        flags, tally = sums[: flags.numel()].view_as(flags), sums[flags.numel() :]
        non_finite, offering, not_empty, says = (row.nonzero().flatten().tolist() for row in flags)
        offer = b""
        if offering and offering[0] in not_empty:
            offer = self._broadcast(contribution.offer, offering[0])
        word = self._broadcast(contribution.leads_word, 0) if says else b""
        return Commit(to_array(tally), tuple(non_finite), offer, leads_word=word)

    def _broadcast(self, data: bytes | None, source: int) -> bytes:
        size = torch.tensor(len(data or b""))
        dist.broadcast(size, source, self._group)
        content = torch.empty(int(size), dtype=torch.uint8)
        if self._learner.rank == source:
            content = as_tensor(data or b"")
        if size:
            dist.broadcast(content, source, self._group)
        return to_bytes(content)


def _is_reentrant(loss: Tensor) -> bool:
    """Such a checkpoint hides its parameters, which DDP would then take for unused."""
    return any(node.name() == "CheckpointFunctionBackward" for node in nodes_of(loss))


class _Parameters(nn.Module):
    """Passes the loss through DDP, so that the script can go on calling its bare model."""

    def __init__(self, parameters: list[nn.Parameter]) -> None:
        super().__init__()
        self.held = nn.ParameterList(reversed(parameters))

    def forward(self, loss: Tensor) -> Tensor:
        return loss
