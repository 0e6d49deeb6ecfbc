"""A streaming worker's sets of weights, and which of them its model holds.

Between steps it is shown the agreed weights, or their running average, and in a step the pod's own.
They take turns at the parameters' addresses, by a change of pages or else by a copy. So a view that
the script takes is right at any time, and it may move a parameter's memory as it likes.

The workers of a machine can `share` them. Each change is then a phase that fills a free copy, as
`cotune.torch.sharding` explains.
"""

import math
import random
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import cached_property, partial
from itertools import accumulate

import numpy as np
import torch
from torch import Tensor

from cotune.codecs.streaming.layout import Shard, lay_out
from cotune.codecs.streaming.stream import Move
from cotune.collective import cores
from cotune.core.gradients import Floats
from cotune.torch.sharding.group import MachineGroup, places
from cotune.torch.tensors import hashes
from cotune.torch.tensors.flat import Copy, copy_tensors
from cotune.torch.tensors.gradients import Gradients
from cotune.torch.tensors.mapped import Mapped
from cotune.transport.segments import Window

# A mask of this size did no harm at a decay of 0.1. Ten times it raised the loss by 0.8%.
_LARGEST = 1e4
# So many values stay in the cache over a few passes.
_CHUNK = 1 << 16
# Of the values that a step's drift is read from.
_MOST_READ = 1 << 22


class PodWeights:
    """Make it while all pods hold the same weights.

    A shared copy of those may be `lent` until the first update, so that no worker needs its own.
    """

    def __init__(self, mapped: Mapped, may_share: bool, lent: Copy | None = None) -> None:
        self._mapped, self._packing = mapped, (packing := mapped.packing)
        self._group: MachineGroup | None = None
        # `_before` has the own weights before the last update, so that it can be taken back.
        # Only shared weights use `_spare`. `_latest` has the agreed ones while they are averaged.
        self._copies = [Copy(packing) for _ in range(5)]
        # The copy that is the model's own memory, if any is.
        self._held: Copy | None = None
        if not may_share and (copies := mapped.hold_own()):
            self._held, _ = self._shown, self.own = copies
        self._shards: dict[tuple[Copy, Copy], list[Shard]] = {}
        self._windows: list[Window] = []
        if lent:
            self.own, self._shown = self._borrow(lent), self._borrow(lent)
            self.holds_own = self._may_be_written = self.is_updated = self.averages = False
        else:
            self.start_over()

    def _borrow(self, lent: Copy) -> Copy:
        assert lent.source
        self._windows.append(window := Window(lent.values.nbytes))
        window.show(*lent.source)
        copy = Copy(self._packing, window.bytes.view(np.float32)[: self._packing.size])
        copy.source = lent.source
        return copy

    @property
    def _copies(self) -> list[Copy]:
        return [self.own, self._shown, self._before, self._spare, self._latest]

    @_copies.setter
    def _copies(self, copies: list[Copy]) -> None:
        self.own, self._shown, self._before, self._spare, self._latest = copies

    @property
    def agreed(self) -> Copy:
        return self._latest if self.averages else self._shown

    def start_over(self, latest: Mapping[Tensor, Tensor] = {}) -> None:
        """From what the model holds, which is the average of any `latest` weights."""
        self._make_private()
        self._read(self._shown)
        self._read(self.own)
        self.holds_own = self._may_be_written = self.is_updated = False
        self.averages = bool(latest)
        if latest:
            self._fill(self._latest, latest)

    def share(self, group: MachineGroup | None, written: int) -> None:
        """All of the machine's workers must hold the same weights, unless their scripts have just
        `written` to those, and left this hash."""
        if group and group is self._group:
            return
        self._check_model()
        new = group.allocate_copies(len(self._copies)) if group else []
        in_use = self.own, self._shown, self.agreed, self.committed
        for target, source in zip(new, self._copies, strict=False):
            if group and source in in_use:
                group.copy_shard(target, source)
        if group and new and group.gather(f"share weights {written}"):
            self._group, self._held, self._shards, self._windows = group, None, {}, []
            self._copies = new
        else:
            self.stop_sharing()

    def take_over(self, group: MachineGroup) -> None:
        """As a generation starts. The memory of the last serves on, if it can."""
        place = repr((places(self._copies), self.averages, self.is_updated)).encode()
        if group.takes_over(self._group.ranks if self._group else (), place):
            self._group = group

    def share_all_or_none(self, group: MachineGroup | None) -> None:
        """Before phases that no `share` precedes, as only some workers may have started over."""
        if group and not group.agree("shared", group is self._group):
            self._make_private()

    def stop_sharing(self) -> None:
        """Each of the machine's workers then holds an optimizer and a gradient of its own too."""
        if self._group:
            self._group.leave()
        self._make_private()

    def _make_private(self) -> None:
        while self._windows:
            self._windows.pop().keep()
        for copy in self._copies:
            if self._group and copy.source:
                copy.source[0].make_private()
            copy.source = None
        self._group = None

    @property
    def are_the_models(self) -> bool:
        """Or else nothing that a script writes reaches the own weights before `keep_writes`."""
        return self._held is not None

    @property
    def spread(self) -> hashes.Spread:
        """For a hash of these weights, or of a model that has just been given them."""
        return self._group.spread if self._group else cores.each

    def shards(self, own: Copy, agreed: Copy | None = None) -> list[Shard]:
        """As the coder takes them."""
        self._check_model()
        pair = own, agreed or self.agreed
        if pair not in self._shards:
            self._shards[pair] = lay_out(*(each.flat for each in pair))
        return self._shards[pair]

    def own_digest(self) -> int:
        return hashes.digest([self.own.values.view(np.uint8).data], self.spread)

    @np.errstate(all="ignore")
    def read_drift(self, gradients: Gradients, step: int) -> tuple[float, float]:
        """The pod's summed gradient times its distance, and that distance's square over the
        weights'. A large model's chunks take turns."""
        own, agreed, shared = self.own.values, self.agreed.values, gradients.shared
        turns, rise, spread = math.ceil(len(gradients.local) / _MOST_READ), 0.0, 0.0
        turn = random.Random(step).randrange(turns) if turns > 1 else 0
        for at, there, size in self._chunks[turn::turns]:
            part = shared.take(np.arange(at, at + size)) if shared else gradients.total[at:][:size]
            distance = own[there : there + size] - (weights := agreed[there : there + size])
            rise += float(part @ distance)
            if square := float(distance @ distance):
                spread += size * square / max(float(weights @ weights), square)
        return turns * rise, turns * spread / len(gradients.local)

    @cached_property
    def _chunks(self) -> list[tuple[int, int, int]]:
        """Where each starts in a gradient and in a `Copy`, and its size."""
        sizes = self._packing.sizes.tolist()
        tensors = zip(accumulate([0, *sizes]), self._packing.starts.tolist(), sizes, strict=False)
        return [
            (at + done, there + done, min(size - done, _CHUNK))
            for at, there, size in tensors
            for done in range(0, size, _CHUNK)
        ]

    def held_whole(self) -> Tensor:
        """What the model holds, laid out as a `Copy`."""
        (copy := Copy(self._packing)).read_parameters()
        return torch.from_numpy(copy.values)

    def hidden(self) -> list[Tensor]:
        """All that the model does not hold whole between steps."""
        self._check_model()
        pairs = zip(self._packing.parameters, self._shown.shaped, strict=True)
        rounded = [shown for parameter, shown in pairs if parameter.dtype != torch.float32]
        return [*self.committed.shaped, *rounded]

    @property
    def committed(self) -> Copy:
        """The own weights, without the update of a step that has not landed."""
        self._check_model()
        return self._before if self.is_updated else self.own

    def use_own(self) -> None:
        if not self.holds_own:
            self.holds_own = self._may_be_written = True
            self._show(self.own)

    def show_agreed(self) -> None:
        self.holds_own = self._may_be_written = False
        self._show(self._shown)

    def keep_writes(self) -> None:
        """Whatever the script has done to the own weights in a step that makes no update."""
        if not self._may_be_written:
            return
        self._may_be_written, group = False, self._group
        is_same = self._mapped.unwritten() is self.own
        if group and not group.agree("unwritten", is_same) and group.is_active:
            is_same = False
        if not is_same:
            self.own = self._follow(self.own, self.own)

    def begin_update(self) -> None:
        self._before = self._follow(self.own, self._before)

    def take_update(self, stretch: float) -> None:
        """After the optimizer's step, which is to count as `stretch` times as long."""
        self._phase("commit", bool)  # The step has read what is now the spare.
        self.own = self._follow(self._before, self.own, stretch)
        self._may_be_written, self.is_updated = False, True

    def update_in_shards(self, step_into: Callable[[Copy], bool]) -> bool:
        """In place of those two and the step between. If False, nothing has changed."""
        if not (self._group and step_into(self._spare)):
            return False
        self._before, self.own, self._spare = self.own, self._spare, self._before
        self._may_be_written, self.is_updated = False, True
        return True

    def step_in_shards(self, step_into: Callable[[Copy], bool]) -> bool:
        """In place of only the step between, so the model then holds its outcome."""
        if not (self._group and step_into(self._spare)):
            return False
        self.own, self._spare = self._spare, self.own
        self._show(self.own)
        return True

    def drop_distances(self, tensors: Collection[int]) -> None:
        """Once all that share the weights have read them."""

        def drop(_: object = None) -> None:
            for index in tensors:
                np.copyto(self.own.flat[index], self.agreed.flat[index])

        if not (self._phase("read", bool) and self._phase("drop", drop)):
            drop()

    def take_update_back(self) -> None:
        """While the model holds the agreed weights."""
        self._check_model()
        if self.is_updated and self._group:
            self.own, self._before = self._before, self.own
        elif self.is_updated:
            np.copyto(self.own.values, self._before.values)
        self.is_updated = False

    def outer_update(self, moves: Sequence[Move]) -> None:
        """They change both sets in place, in turn. The pod's update can no longer be taken back."""
        # `_before` is free only once all workers have come this far.
        own, agreed = self._before, self._spare

        def copy(group: MachineGroup) -> None:
            group.copy_shard(own, self.own)
            group.copy_shard(agreed, self.agreed)

        def move_held(move: Move, group: MachineGroup) -> None:
            move([shard for shard in self.shards(own, agreed) if group.holds(shard.number)])

        if (
            self._phase("commit", bool)
            and self._phase("copy", copy)
            and all(self._phase("move", partial(move_held, move)) for move in moves)
        ):
            self.own, self._before = own, self.own
            self._agree_on_spare()
        else:
            for move in moves:
                move(self.shards(self.own))

    def move_agreed(self, move: Callable[[int, Floats, Floats], None], shards: int) -> None:
        """`move` takes a shard's number, the agreed weights, and where the moved ones are to go."""

        def move_held(group: MachineGroup) -> None:
            held = [*filter(group.holds, range(shards))]
            group.make_ready(self._spare.values)
            cores.each(lambda shard: move(shard, self.agreed.values, self._spare.values), held)

        self._check_model()
        if self._phase("commit", bool) and self._phase("move", move_held):
            self._agree_on_spare()
        else:
            agreed = self.agreed.values
            cores.each(lambda shard: move(shard, agreed, agreed), range(shards))

    def _agree_on_spare(self) -> None:
        if self.averages:
            self._latest, self._spare = self._spare, self._latest
        else:
            self._shown, self._spare = self._spare, self._shown

    def average(self, gain: float, saved: Mapping[Tensor, Tensor]) -> None:
        """After a landing, moves the average so far toward the agreed weights. At 1 there is none.

        A new average starts from the `saved` one, or else at those.
        """
        if gain == 1 and self.averages:
            self._shown = self._derive(self._shown, self._latest, self._latest, 0)
        elif gain < 1 and not self.averages:
            old = Copy(self._packing)
            if saved:  # First, as it may be what was `set_aside`.
                self._fill(old, saved)
            self._latest = self._derive(self._latest, self._shown, self._shown, 0)
            if saved:
                self._shown = self._derive(self._shown, old, self._latest, gain)
        elif 0 < gain < 1:
            self._shown = self._derive(self._shown, self._shown, self._latest, gain)
        self.averages = gain < 1

    @property
    def is_average_new(self) -> bool:
        return self.averages and np.array_equal(self._shown.values, self._latest.values)

    def set_aside(self) -> list[Tensor]:
        """While there is no average: a copy of the agreed weights, which lasts until one begins."""
        self._latest = self._derive(self._latest, self._shown, self._shown, 0)
        return self._latest.shaped

    def begin_average(self) -> None:
        """After a landing, makes the average equal to the agreed weights, to the bit."""
        if self.averages:
            self._shown = self._derive(self._shown, self._latest, self._latest, 0)
        else:
            self._latest = self._derive(self._latest, self._shown, self._shown, 0)
        self.averages = True

    def adopt_agreed(self) -> None:
        """Drops what is left of the pseudo-gradient, and any update."""
        self._check_model()
        self.is_updated, own = False, self._before
        if self._phase("commit", bool) and self._phase(
            "adopt", lambda group: group.copy_shard(own, self.agreed)
        ):
            self.own, self._before = own, self.own
        else:
            np.copyto(self.own.values, self.agreed.values)

    def _show(self, copy: Copy) -> None:
        self._check_model()
        if not self._held:
            self._mapped.show(copy)
        elif copy is not self._held:
            self._mapped.exchange(copy)
            self.own, self._shown = self._shown, self.own

    def _read(self, copy: Copy) -> Copy:
        self._check_model()
        if copy is not self._held:
            copy.read_parameters(is_spare=copy is self._before)
        return copy

    def _check_model(self) -> None:
        """A script that has moved a parameter may do anything with the memory that it had."""
        if self._held and not self._mapped.is_in_place:
            self._held.renew()
            self._held.read_parameters()
            self._held, self._shards = None, {}

    def _phase(self, name: str, work: Callable[[MachineGroup], object]) -> bool:
        """False if this worker must do all of it, and from now on in its own memory."""
        if self._group and self._group.is_active:
            work(self._group)
            if self._group.gather(name):
                return True
        self.stop_sharing()
        return False

    def _fill(self, copy: Copy, values: Mapping[Tensor, Tensor]) -> None:
        copy_tensors(copy.shaped, [values.get(it, it.data) for it in self._packing.parameters])

    def _derive(self, target: Copy, start: Copy, end: Copy, gain: float) -> Copy:
        """What is to replace `target`: so much of the way from `start` to `end`."""
        spare, starts = self._spare, self._packing.starts.tolist()

        def blend(out: Copy, spans: Iterable[tuple[int, int]]) -> None:
            chunks = [
                slice(at, min(at + _CHUNK, b)) for a, b in spans for at in range(a, b, _CHUNK)
            ]
            arrays = start.values, end.values, out.values
            cores.each(lambda chunk: _blend(gain, *(each[chunk] for each in arrays)), chunks)

        def blend_shard(group: MachineGroup) -> None:
            blend(spare, ((starts[n] + first, starts[n] + stop) for n, first, stop in group.shard))

        # A worker whose last wait has failed goes on from what is the others' spare by now.
        if self._phase("commit", bool) and self._phase("average", blend_shard):
            self._spare = target
            return spare
        blend(target, [(0, self._packing.size)])
        return target

    def _follow(self, start: Copy, end: Copy, stretch: float = 1.0) -> Copy:
        """What is to replace `end`, by how the model has moved from `start`."""
        parameters, spare = self._packing.parameters, self._spare

        def follow_shard(group: MachineGroup) -> None:
            for index, *edges in group.shard:
                whole = parameters[index].data, start.shaped[index], spare.shaped[index]
                held, old, new = (each.reshape(-1)[slice(*edges)] for each in whole)
                _follow(held, old, new, stretch)

        if self._phase("follow", follow_shard):
            self._spare = end
            return spare
        if stretch == 1 and self._packing.addresses() is not None:
            return self._read(end)
        self._check_model()
        with torch.no_grad():
            for held, old, new in zip(parameters, start.shaped, end.shaped, strict=True):
                _follow(held, old, new, stretch)
        return end


@np.errstate(all="ignore")
def _blend(gain: float, start: Floats, end: Floats, out: Floats) -> None:
    """Unlike `torch.lerp`, these round alike on all processors."""
    if not gain:
        return np.copyto(out, start)
    step = start - end
    step *= np.float32(gain)
    np.subtract(start, step, out=out)


def _follow(held: Tensor, old: Tensor, new: Tensor, stretch: float) -> None:
    if held.dtype != torch.float32:
        # By the difference, or each outer update would be rounded to the parameter's type.
        torch.add(old, held.float().sub_(old.to(held.dtype)), alpha=stretch, out=new)
    elif stretch == 1:
        new.copy_(held)
    else:
        torch.lerp(old, held, stretch, out=new)


def have_extremes(parameters: Sequence[Tensor]) -> bool:
    """Such as a mask of -1e9. The error in coding its decay would swamp the rest of its block."""
    ranges = (each.data.aminmax() for each in parameters if each.numel())
    return not all(abs(float(end)) <= _LARGEST for ends in ranges for end in ends)
