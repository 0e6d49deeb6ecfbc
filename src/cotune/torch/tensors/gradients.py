"""Gathers a model's gradients into one flat fp32 array, as the backward pass produces them."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import chain, compress, count
from math import isfinite, prod, sqrt
from operator import not_
from typing import Protocol

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from cotune.codecs.chunks import MOST_FLOATS, split_evenly
from cotune.collective import cores
from cotune.collective.core.layout import layout_of
from cotune.collective.core.norms import Survey, sketch_length, survey
from cotune.collective.interface import Arrays
from cotune.collective.memory import Scratch
from cotune.core.configuration import Setting
from cotune.core.errors import CotuneError, InputError
from cotune.core.gradients import Floats, Shapes, Values
from cotune.torch.tensors.bf16_buffers import Bf16Buffers
from cotune.torch.tensors.flat import Packing
from cotune.torch.tensors.lending import Lender
from cotune.torch.tensors.memory import is_flat, keep_freed_memory, local, shaped_like
from cotune.torch.tensors.scaling import UNMEASURED, Views, scale_into
from cotune.torch.tensors.tripwire import TWO_GRADIENTS, NotYet, Tripwires, Unsummed
from cotune.transport.segments import locate

_NO_PASS = -1
_OTHER_PARAMETERS = (
    "the trained parameters changed; make a new Job, with a new ticket, after "
    "(un)freezing, or hold a parameter group still with a rate of 0"
)


class SharedSum(Protocol):
    """The sum over workers, where a machine has only one copy of it."""

    in_fp32: Floats
    in_bf16: NDArray[np.uint16]

    def expect(self, in_bf16: bool) -> None: ...

    def take(self, indices: NDArray[np.int64], /) -> Floats: ...

    def survey(self, setting: Setting, step: int) -> Survey: ...

    def scale(self, factor: float, spare: Floats) -> tuple[Floats, Floats]: ...

    def give_up_lent(self) -> None: ...


class Gradients:
    """`local` is this worker's sum over its micro-batches; `total` is the sum over workers.

    In a *halved* step, the first is in `bf16`. So is a streaming pod's sum, which then ends in the
    memory of `local`. With a `shared` sum, `total` is there only once it has been scaled.
    """

    # The workers of a pod among which the script has sharded each gradient.
    pod_shards = 1
    # The script makes the backward passes and the updates by itself.
    is_scripts = False

    def __init__(self, model: nn.Module, optimizer: Optimizer) -> None:
        self._optimizer = optimizer
        self._trained = self._trained_now()
        # A backward pass ends the last layers first.
        named = [(name, p) for name, p in model.named_parameters() if id(p) in self._trained][::-1]
        if not named:
            raise InputError("the optimizer has no parameter that requires a gradient")
        self._names = [name for name, _ in named]
        self.parameters = [parameter for _, parameter in named]
        self.frozen = [each for each in model.parameters() if id(each) not in self._trained]
        for parameter in self._unsummed():
            parameter.grad = None
        self.shapes = self._shapes()
        self.packing = Packing(self.parameters)
        self.shared: SharedSum | None = None
        self.bf16, self.is_halved = Bf16Buffers(self.shapes), False
        self._total_memory = Scratch(len(self.bf16.whole))
        self.local, self.total = self.bf16.whole, self._total_memory.values
        flats = torch.from_numpy(self.local), torch.from_numpy(self.total), self.bf16.own
        sizes = np.array([*map(prod, self.shapes)])
        views = (Views(flat, sizes, self._views) for flat in flats)
        self._local_views, self._summed_views, self._half_views = views
        self._overlaps_itself = 2 * sizes > sizes.cumsum()
        # Once a script has kept one `.grad` it gets copies, or each would keep a whole gradient.
        self._lender, self._lends = Lender(self._give_up_lent), True
        # Where this step's micro-batches are added.
        self._own_views = self._local_views
        # Where the exchange writes its sum.
        self.summed = self._lendable = self.total
        self.used = np.zeros(len(named), np.float32)
        # Of each parameter's part of this worker's sum.
        self._squares, self._is_large = np.zeros(len(named)), self._total_memory.is_large
        # In this step a shared sum's part is added up in bfloat16, which takes half the memory.
        self.rounds_each_pass = False
        # What a gradient is multiplied by as it is taken.
        self.weight = 1.0
        # It is given the gradients once they have been added, by index, and may keep them.
        self.on_added: Callable[[dict[int, Tensor]], object] = len
        self._in_step = self._in_backward = self._is_collected = self._by_tiles = False
        self._ready: Callable[[int], None] | None = None
        self._indices = {id(parameter): index for index, parameter in enumerate(self.parameters)}
        # Of the backward pass under way: the gradients that wait to be taken, and those that were.
        self._waiting: list[Tensor] = []
        self._arrived: set[int] = set()
        self._final, self._pass_id = 0, _NO_PASS
        self._not_yet, self._not_summed = Tripwires(NotYet), Tripwires(Unsummed)
        # The script's gradients that may not be finite wait until it has said if they are padding.
        self._doubted: dict[int, Tensor] = {}
        self.is_padding = False
        # Re-entrant checkpointing can deliver one parameter's gradient in several parts.
        self._arrives_whole: bool | None = None
        # By index, the hooks that take gradients away, and so must run after the script's.
        self._takers: dict[int, tuple[Callable[[Tensor], None], RemovableHandle]] = {}
        # Why this step's sum is not what the script means it to be.
        self.objection = ""

    @contextmanager
    def collected_during_backward(self) -> Iterator[None]:
        """They are taken a chunk at a time, so that most hooks run no Python."""
        if not self._is_large:
            keep_freed_memory()
        hook_at = {chunk.tensors - 1: self._on_tile for chunk in layout_of(self.shapes).tiles}
        for chunk in split_evenly(self.shapes, MOST_FLOATS):
            hook_at[chunk.tensors - 1] = self._on_gradient
        note = partial(list.append, self._waiting)
        with ExitStack() as hooks:
            hooks.callback(self._not_yet.clear)
            hooks.callback(self._remove_takers)
            for index, parameter in enumerate(self.parameters):
                hook = hook_at.get(index, note)
                hook = partial(self._in_scripts_pass, hook) if self.is_scripts else hook
                handle = parameter.register_post_accumulate_grad_hook(hook)  # type: ignore[no-untyped-call]
                if index in hook_at:
                    self._takers[index] = hook, handle
                else:
                    hooks.enter_context(handle)
            self._is_collected = True
            yield

    def _put_takers_last(self) -> None:
        """Hooks run in the order in which they were registered, and the script may add some."""
        for index, (hook, handle) in self._takers.items():
            if len(handle.hooks_dict_ref() or ()) > 1:
                handle.remove()
                register = self.parameters[index].register_post_accumulate_grad_hook
                self._takers[index] = hook, register(hook)  # type: ignore[no-untyped-call]

    def _remove_takers(self) -> None:
        while self._takers:
            self._takers.popitem()[1][1].remove()

    @contextmanager
    def weighing(self, weight: float) -> Iterator[None]:
        """A backward pass in here adds `weight` times its gradient."""
        with ExitStack() as stack:
            if self._is_collected:
                stack.callback(setattr, self, "weight", self.weight)
                stack.callback(self._take_weighed)
                self.weight *= weight
            elif weight != 1:  # DDP adds them up in the parameters.
                for each in self.parameters:
                    stack.enter_context(each.register_hook(lambda part: part * weight))  # type: ignore[no-untyped-call]
            yield

    def begin(self, halved: bool = False, by_tiles: bool = True) -> None:
        """Unless the exchange goes `by_tiles`, gradients are taken in fewer and longer runs."""
        self._by_tiles, self.objection = by_tiles, ""
        if self._trained_now() != self._trained:
            raise CotuneError(_OTHER_PARAMETERS)
        self._not_yet.clear()
        self._doubted.clear()
        for parameter in self.parameters + self.frozen * self.is_scripts:
            parameter.grad = None
        self._lends &= not self._lender.recall()
        # The activations are about to need it. Releasing `local` too made a step 4% longer.
        if not (halved and self.is_halved and self._own_views is self._summed_views):
            self._total_memory.release()
        if halved:
            self.add_up_in_segment()
        self.is_halved, self._own_views = halved, self._half_views if halved else self._local_views
        self.total = self._lendable = self.summed
        if self.shared:
            self.shared.expect(in_bf16=halved)
        if self._is_large:
            self.bf16.make_ready(halved)
        self.used[:] = self._squares[:] = self._final = 0
        self._waiting.clear()
        self._in_step, self.rounds_each_pass = True, False

    @contextmanager
    def backward_pass(
        self, ready: Callable[[int], None] | None, last: bool = False
    ) -> Iterator[None]:
        """`ready` may be given for a step's `last` pass. It hears of each tensor that is final."""
        self._refuse_strays()
        self._put_takers_last()
        comes_in_parts = not last or self._arrives_whole is False
        is_rounded_once = not (self.rounds_each_pass and self.shared)
        if self.is_halved and comes_in_parts and is_rounded_once:
            self._own_views = self._local_views if self.shared else self._summed_views
            if self.shared and self._is_large:
                self.bf16.make_ready(halved=False)
        self._ready = ready if self._arrives_whole else None
        self._arrived.clear()
        self._final = 0
        self._in_backward = True
        try:
            with cores.in_bursts():
                yield
            self._take_waiting()
        finally:
            self._waiting.clear()
            self._in_backward = False
        if self._arrives_whole is None:
            self._arrives_whole = True

    @contextmanager
    def scripts_micro_batch(self) -> Iterator[None]:
        """Around a `backward_pass` that the script makes, or whose gradients it assigns."""
        self._not_yet.clear(expects_all=True)
        self.is_padding = False
        yield
        self._end_micro_batch()
        self._not_yet.set(compress(self.parameters, self.used.tolist()))

    @contextmanager
    def forbidding_unsummed(self, has_gradients: bool) -> Iterator[None]:
        """Around the script's update, where each `.grad` must be the mean over all workers."""
        if self.is_scripts:
            self._not_summed.set(each for each in self.frozen if each.grad is not None)
        if not has_gradients:
            self._not_summed.clear()
        try:
            yield
        finally:
            self._not_summed.clear()

    def end(self, unscale: float = 1.0) -> None:
        """Complete this worker's sum, from whatever no hook has taken."""
        if self._in_backward:
            raise CotuneError("end the step after the loop over its micro-batches, not inside")
        if self.objection:
            raise InputError(self.objection)
        self._refuse_strays()
        if self.is_scripts:
            self._end_micro_batch()
        if any(each.grad is not None for each in self._unsummed()):
            raise CotuneError(_OTHER_PARAMETERS)
        self._in_step = False
        self._take(range(self._final if self._waits_in_fp32 else 0, len(self.parameters)))
        for index in compress(count(), map(not_, self.used.tolist())):
            self._own_views.zero(index)
        self._halve(slice(self._final, None))
        if unscale != 1:
            (self.bf16.own if self.is_halved else torch.from_numpy(self.local)).mul_(unscale)
            self._squares[:] = UNMEASURED

    @property
    def own(self) -> Floats | Bf16Buffers:
        return self.bf16 if self.is_halved else self.local

    def survey_local(self, setting: Setting, step: int) -> Survey:
        """Once it is complete."""
        if sketch_length(setting) or UNMEASURED in self._squares.tolist():
            self._local_survey = survey(self.values(self.is_halved), setting, step, cores.each)
        else:
            self._local_survey = Survey(sqrt(self._squares.sum()), np.empty(0, np.float32))
        return self._local_survey

    def share(self, shared: SharedSum | None) -> None:
        self.shared = None
        self._lender.recall()  # Weights may cross in this memory before the next step.
        if shared:
            self.add_up_in_segment()
        self.shared, self.total, self._lendable = shared, self.summed, self.summed
        self.bf16.sum_into(shared.in_bf16 if shared else None)

    def add_up_in(self, values: Floats) -> None:
        """In a twin, which takes no part in any exchange."""
        self.shared, self._is_large, self.local, self.on_added = None, False, values, len
        self._local_views = Views(torch.from_numpy(values), self.packing.sizes, self._views)

    def halves_sum(self, is_rounded: bool) -> bool:
        """Whether a summed step is halved. It `is_rounded` under any codec but fp32."""
        return is_rounded and self.shared is not None

    def arrays(self, is_rounded: bool) -> Arrays:
        """For the exchange of such a step."""
        if not self.shared:
            return Arrays(self.shapes, self.local, self.summed)
        if is_rounded:
            return Arrays(self.shapes, self.values(True), self.shared.in_bf16, gathers=False)
        return Arrays(self.shapes, self.local, self.shared.in_fp32, gathers=False)

    def values(self, halved: bool) -> Values:
        """This worker's sum."""
        return self.bf16.paired.gradient if halved else self.local

    def scale_total(self, factor: float) -> None:
        if self.shared:
            self.total, self._lendable = self.shared.scale(factor, self.local)
        else:  # Any thread's fork may have parted what was lent as `.grad` from `total`.
            torch.from_numpy(self._lender.lent_for(self.total)).mul_(factor)

    def survey_total(self, setting: Setting, step: int) -> Survey:
        if self.shared:
            return self.shared.survey(setting, step)
        if self.total is self.local and not self.is_halved:
            return self._local_survey
        return survey(self.total, setting, step, cores.each)

    def take_pods_for_total(self) -> None:
        """For a streamed step, which is halved unless this worker is alone in its pod."""
        if self.shared:
            return
        if self.is_halved:
            self.bf16.widen()
        self.total = self._lendable = self.local

    @property
    def alternates(self) -> bool:
        return not (self.shared or self._is_large)

    def alternate(self) -> None:
        """After a summed step, if it `alternates`: the next adds up where this one's sum is."""
        if self.alternates:
            self.local, self.summed = self.summed, self.local
            self._local_views, self._summed_views = self._summed_views, self._local_views

    def add_up_in_segment(self) -> None:
        """Between steps. Only that memory can be halved, or lent to the script with no copy."""
        if self.local is not self.bf16.whole:
            self.alternate()

    @property
    def lends_total(self) -> bool:
        """Whether each `.grad` will be a view of `total`, and no copy."""
        return self._lends and not self.shared and self.packing.addresses() is not None

    def hand_to_optimizer(self, used_anywhere: Floats) -> None:
        """A parameter that no worker used keeps no gradient, so momentum and decay leave it be."""
        all_alike = self.packing.addresses() is not None
        pairs = zip(self.parameters, self._views_to_lend(), strict=True)
        for parameter, view in compress(pairs, used_anywhere.tolist()):
            alike = all_alike or (parameter.dtype == view.dtype and is_flat(parameter))
            # No view to autograd, which `zero_grad` could not detach.
            parameter.grad = view.data if alike and self._lends else shaped_like(parameter, view)

    @torch.no_grad()
    def offer_weights(self) -> None:
        for parameter, view in zip(self.parameters, self._local_views.tensors, strict=True):
            view.copy_(local(parameter))

    @torch.no_grad()
    def adopt_weights(self) -> None:
        for parameter, view in zip(self.parameters, self._summed_views.tensors, strict=True):
            local(parameter).copy_(view)

    def _in_scripts_pass(self, hook: Callable[[Tensor], None], parameter: Tensor) -> None:
        if (present := torch._C._current_graph_task_id()) not in (self._pass_id, _NO_PASS):
            self._pass_id = present
            torch.autograd.Variable._execution_engine.queue_callback(self._after_scripts_pass)
        hook(parameter)

    def _after_scripts_pass(self) -> None:
        if self._in_backward:
            self._take_waiting()
            self._not_yet.set(map(self.parameters.__getitem__, self._arrived))

    def _end_micro_batch(self) -> None:
        # A script might take back one of two passes by `zero_grad`, which the job cannot do.
        if self._arrives_whole is False:
            raise CotuneError(TWO_GRADIENTS)
        self._not_yet.clear(expects_all=True)
        self._take(range(len(self.parameters)))
        doubted, self._doubted = self._doubted, {}
        if not self.is_padding:
            self._add(doubted)
        self.is_padding = False

    def _on_tile(self, parameter: Tensor) -> None:
        if self._by_tiles or not self._in_backward:
            return self._on_gradient(parameter)
        self._waiting.append(parameter)

    def _take_weighed(self) -> None:
        if self._in_backward:
            self._take_waiting()

    def _on_gradient(self, parameter: Tensor) -> None:
        self._waiting.append(parameter)
        if not self._in_backward:
            return self._refuse_strays()
        self._take_waiting()
        cores.burst()

    def _refuse_strays(self) -> None:
        has_strays = self._in_step and bool(self._waiting)
        self._waiting.clear()
        if has_strays:
            raise CotuneError(
                "under a Job, call step.backward(loss, count=...), not loss.backward(); "
                "in a Session, call that inside the loop over the step's micro-batches"
            )

    def _take_waiting(self) -> None:
        if not self._waiting:
            return
        indices = [*map(self._indices.__getitem__, map(id, self._waiting))]
        self._waiting.clear()
        for index in indices:
            if index in self._arrived:
                self._arrives_whole = False
                if index < self._final:
                    raise CotuneError(
                        f"{self._names[index]} got more gradient after it was sent; "
                        "use torch.utils.checkpoint with use_reentrant=False"
                    )
            self._arrived.add(index)
        self._take(indices)
        if self._ready is not None and self._final in self._arrived and not self._doubted:
            first = self._final
            while self._final in self._arrived:
                self._final += 1
            self._halve(slice(first, self._final))
            self._ready(self._final)

    @property
    def _waits_in_fp32(self) -> bool:
        return self.is_halved and self._own_views is not self._half_views

    def _halve(self, final: slice) -> None:
        """In order, so that in `local` each tensor overwrites only earlier ones, or itself."""
        if not (self._waits_in_fp32 and (bf16 := self._half_views.tensors[final])):
            return
        sources = self._own_views.tensors[final]
        if self._own_views is self._local_views:
            for index in np.flatnonzero(self._overlaps_itself[final]).tolist():
                sources[index] = sources[index].clone()
        self._squares[final] = scale_into(bf16, sources, past_cache=self._is_large)

    def _take(self, indices: Iterable[int]) -> None:
        sound: dict[int, Tensor] = {}
        # FSDP2 has mixed the pod's micro-batches already.
        may_drop = self.is_scripts and self.pod_shards == 1
        for index in indices:
            parameter = self.parameters[index]
            if (gradient := parameter.grad) is None:
                continue
            parameter.grad = None
            gradient = local(gradient.detach() if gradient.requires_grad else gradient)
            is_doubted = may_drop and (self.is_padding or not isfinite(gradient.sum()))
            (self._doubted if is_doubted else sound)[index] = gradient
        self._add(sound)

    def _add(self, gradients: dict[int, Tensor]) -> None:
        first: dict[int, Tensor] = {}
        further: dict[int, Tensor] = {}
        for index, gradient in gradients.items():
            (further if self.used[index] else first)[index] = gradient
            self.used[index] = 1
        for taken in filter(None, (first, further)):
            squares = self._own_views.fill(taken, self.weight, taken is further, self._is_large)
            self._squares[[*taken]] = squares
        self.on_added(gradients)

    def _shapes(self) -> Shapes:
        return tuple(tuple(local(each).shape) for each in self.parameters)

    def _give_up_lent(self) -> None:
        if self.shared:
            self.shared.give_up_lent()

    def _unsummed(self) -> list[Tensor]:
        """The optimizer would step these by this worker's gradient alone."""
        groups = [group["params"] for group in self._optimizer.param_groups]
        if sum(map(len, groups)) == len(self._trained):
            return []
        return [each for each in chain(*groups) if id(each) not in self._trained]

    def _trained_now(self) -> set[int]:
        """By `id`, as a tensor's own hash runs Python."""
        groups = self._optimizer.param_groups
        return {id(p) for group in groups for p in group["params"] if p.requires_grad}

    def _views_to_lend(self) -> list[Tensor]:
        is_exchanged = self._lendable is self.local or self._lendable is self.summed
        if is_exchanged and not locate(self._lendable):  # It could be neither left nor aliased.
            self.total = self._lendable = self._lendable.copy()
        return self._views(self._lender.lend(self._lendable))

    def _views(self, flat: Tensor) -> list[Tensor]:
        parts = torch.split(flat, list(map(prod, self.shapes)))
        return [part.view(shape) for part, shape in zip(parts, self.shapes, strict=True)]
