"""What a session asks of its data, and the plainest kind: data that the script reads by itself."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from copy import deepcopy
from itertools import islice
from typing import Any, Generic, NamedTuple, Protocol, TypeVar, runtime_checkable

import msgspec

from cotune.core.errors import InputError
from cotune.torch.checkpoint.own_state import Stateful
from cotune.torch.dealing import Deal
from cotune.torch.finds import Finds, Found
from cotune.torch.generators import Generators, Seeding, States, helpers_of, mix, parts_of
from cotune.torch.likeness import Comparison, Likeness
from cotune.torch.search import ROOM_BYTES, Walk

Batch = TypeVar("Batch")
Part = TypeVar("Part")

RESPLIT = "Give the data a method resplit_state(states), which returns this rank's new state"
_decode_draws = msgspec.msgpack.Decoder(tuple[Likeness, Found]).decode


class Worker(NamedTuple):
    """The one for which data is opened."""

    rank: int
    workers: int
    seed: int | None = None
    # Objects that may hold generators to save; and those that the script has asked to be saved.
    holders: Sequence[object] = ()
    named: Sequence[object] = ()

    def generators(
        self, parts: Mapping[str, object], watched: Mapping[str, object]
    ) -> tuple[Generators, Finds]:
        """Seeds them, if the script has asked for that. The `watched` parts may make more."""
        generators = Generators(parts)
        holders = {f"other {number}": it for number, it in enumerate(self.holders)}
        for name, holder in holders.items():
            generators.add(helpers_of(holder, name))
        # Checkpoints know those by these names, so a wider search comes second.
        generators.add(of_data := Walk(dict(islice(parts.items(), 1))).generators, ROOM_BYTES)
        finds = Finds(generators, {**watched, **holders}, self.named, of_data.values())
        if self.seed is not None:
            generators.restore(Generators({}).from_seed(self.seed % 2**32))
        return generators, finds


class Source(ABC, Generic[Batch]):
    """One worker's micro-batches and random numbers. A step is `seek`, `take` and `step_done`.

    The defaults are those of data that has no epochs, and that no other worker could read.
    """

    # Any worker can load any batch.
    elastic = False
    # Nothing can stand in for a rank's own state of the last step, as it has no `backup`.
    is_irreplaceable = False
    # If set, `state_dict` gives the state before the step under way, until `step_done`.
    keeps_marks = False
    # Equal on all workers if they hold the data that they should.
    fingerprint = 0
    # Names the one order that all ranks are taken to stride through; else 0.
    order = 0
    batch_size: int | None = None
    workers: int
    # Of the step that is sought next.
    deal: Deal
    _rank: int
    _generators: Generators
    finds: Finds
    comparison: Comparison
    # How the names of those begin that draw the order.
    _of_order: tuple[str, ...] = ()

    @abstractmethod
    def seek(self, epoch: int, position: int) -> int:
        """Call it before each step. Returns the position, which format 1 kept in batches."""

    @abstractmethod
    def take(self) -> tuple[Batch, int]:
        """The next micro-batch, and how many samples it holds. Call it only if there is `more`."""

    @abstractmethod
    def step_done(self) -> None: ...

    @abstractmethod
    def rewind(self) -> None:
        """The next `seek` goes back to before the step under way."""

    @abstractmethod
    def state_dict(self) -> Mapping[str, Any]: ...

    def freeze(self) -> Callable[[], Mapping[str, Any]]:
        """Gives the present `state_dict` later. It may put off the work, as few calls come."""
        state = deepcopy(self.state_dict())
        return lambda: state

    @abstractmethod
    def load_state_dict(self, state: Mapping[str, Any] | None, /) -> None: ...

    @property
    def per_epoch(self) -> int | None:
        """The micro-batches that a worker takes in an epoch, if that is known."""
        return None

    @property
    def unshared(self) -> str:
        """Why another rank could not make this one's micro-batches again, if so."""
        if not self.elastic:
            return "each rank reads its own part of the data, and by no stock DistributedSampler"
        return "the dataset or collate function has a state" * self.is_irreplaceable

    @property
    def has_state(self) -> bool:
        """Whether it saves more than generators that a script may change between steps."""
        return self.is_irreplaceable

    @property
    def more(self) -> bool:
        return True

    def may_have(self, count: int) -> bool:
        """So many more micro-batches. Unlike `more`, it loads no batch."""
        return True

    @property
    def next_samples(self) -> int | None:
        """Those of the next micro-batch, if `more` has shown them."""
        return None

    @property
    def is_used_up(self) -> bool:
        """Whether this worker has read to the end of an order that all of them draw."""
        return False

    def keep_pace(self, position: int, micro_batches: int) -> None:
        """On a worker that has none of a step's, as reading the order may move its generators."""
        return

    @property
    def disagreement(self) -> str:
        """What it means if the workers' fingerprints differ."""
        return "the workers hold different data"

    def span(self, accumulation: float) -> int:
        """How far a step moves the position."""
        return round(accumulation * self.workers) * (self.batch_size or 1)

    def unsaved(self, named: Mapping[str, Part]) -> dict[str, Part]:
        """The script's objects, without any that this saves itself."""
        return dict(named)

    def resized(self, own: Any, everyone: Iterable[Any]) -> Any:
        """The state to load, if another number of workers saved theirs. `everyone` is by rank."""
        return own

    def finished(self, own: Any, other: Any) -> Any:
        """The state to load, if only the script of the rank that saved `other` ended its step."""
        return own

    def with_draws(self, state: Any, drawn: States) -> Any:
        """A `state_dict`, with the generators as they were when they had `drawn` so much."""
        return state

    def drawing_on(self, epoch: int, position: int) -> AbstractContextManager[None]:
        """In here the script draws on from a checkpoint, as it would have after that step."""
        return nullcontext()

    def drawn(self) -> States:
        return self._generators.capture()

    def states(self) -> States:
        """All that the next micro-batches' random numbers follow from, but for their order."""
        return {n: it for n, it in self.drawn().items() if not n.startswith(self._of_order)}

    def first_states(self) -> States:
        """Those that `states` lacked until a loader's process had given its first batch."""
        return {}

    def set_states(self, states: States) -> None:
        self._generators.restore(states)

    def stand_in(self, rank: int) -> None:
        """In a twin: from the next `seek` on, it takes that rank's micro-batches."""
        self._rank = rank

    @property
    def suits_twins(self) -> bool:
        """A copy of this process could make any rank's micro-batches."""
        return not self.unshared

    def backup(self, anew: bool) -> Mapping[str, Any] | None:
        """With it a replacement could go on with this rank's data. None if the last still does."""
        return None

    def offer(self) -> States:
        """What all workers need to open the next epoch alike."""
        return {}

    def offer_doubted(self) -> int | None:
        """A digest of data that the script may have left unsplit."""
        return None

    def adopt(self, opening: States) -> None:
        return

    def compare_doubted(self, leads: int | None) -> None:
        return

    def assign(self, deal: Deal) -> None:
        """Call it before `seek`."""
        self.deal = deal

    def turns(self, epoch: int, position: int) -> Iterator[tuple[int, int]]:
        """For each of this worker's micro-batches from there on: whose it is, and its seed."""
        deal, size = self.deal, self.batch_size or 1
        turns = deal.turns(self._rank)
        return ((rank, mix(deal.seed, epoch, position + n * size)) for n, rank in turns)

    def seeding(self, seed: int, purpose: str) -> Seeding:
        """Of all generators but those that draw the order."""
        return self._generators.seeding(mix(seed, purpose), without=self._of_order)

    def start(self, epochs: int | None, evenly: bool) -> None:
        """Refuses data that could not be resumed over so many epochs, or be shared `evenly`."""
        self.finds.start()
        self.comparison.start()

    def close(self) -> None:
        return


class Sizes:
    """Of the workers' micro-batches. These never change."""

    # The usual size, if the lead may order others; else 0.
    resizable = 0
    # By rank, in the step under way. Empty if all have the usual one.
    sizes: tuple[int, ...] = ()
    compute_s = 0.0

    @property
    def objects(self) -> bool:
        """This worker cannot vouch for the sizes that the lead has ordered."""
        return False

    @property
    def load(self) -> float:
        return 1.0

    def begin(self, ordered: tuple[int, ...], step: int) -> None:
        pass

    def conclude(self, objections: float, epoch_ends: bool) -> None:
        pass

    def forget(self) -> None:
        pass


class Identity:
    """Tells whether a launch has the checkpoint's data. Of the script's own, nothing is known."""

    size, is_whole = "", False

    def state_dict(self) -> dict[str, Any]:
        """From any thread."""
        return {}

    def differences(self, saved: Mapping[str, Any]) -> Iterator[str]:
        if "data" in saved:
            yield "its data came from a loader, and now the script reads its own"

    def refuse_doubt(self, saved: Mapping[str, Any]) -> None:
        pass


class Opened(NamedTuple, Generic[Batch]):
    source: Source[Batch]
    sizes: Sizes
    identity: Identity
    # As the loader states it.
    batch_size: int | None = None
    # All workers share one stock shuffle.
    is_iid: bool = False


@runtime_checkable
class Data(Protocol[Batch]):
    def open_for(self, worker: Worker) -> Opened[Batch]: ...


class OwnData(Source[None]):
    """The script draws each batch: from its random generators alone, or from a `reader`."""

    is_irreplaceable = True

    def __init__(self, reader: Stateful | None, worker: Worker) -> None:
        is_loader = hasattr(reader, "__iter__") and not hasattr(reader, "__next__")
        if is_loader and hasattr(reader, "load_state_dict"):
            raise InputError(
                f"a {type(reader).__name__} has __iter__ but no __next__, so it is a loader: pass "
                "Resumable(loader). Or give it __next__, to draw its batches yourself"
            )
        if is_loader or not (reader is None or hasattr(reader, "load_state_dict")):
            raise InputError(
                f"a session cannot resume a {type(reader).__name__} by itself: pass "
                "Resumable(loader), or a reader of your own with state_dict and load_state_dict"
            )
        self._reader, self._place, self.workers = reader, [*worker[:2]], worker.workers
        self._generators, self.finds = worker.generators(parts_of(reader, "data"), {})
        self._rank, self.comparison = worker.rank, Comparison(self._generators, worker.workers)
        # What a checkpoint gave waits for the first step, as the script may draw until then.
        self._loaded: Mapping[str, Any] | None = None
        self._mark: Mapping[str, Any] | None = None

    def seek(self, epoch: int, position: int) -> int:
        self.drawing_on(epoch, position)
        if self.keeps_marks and not self._mark:
            self._mark = self._present(may_wait=True)
        return position

    @property
    def unshared(self) -> str:
        return "" if self._reader is None else "no other rank has the state of this one's reader"

    def take(self) -> tuple[None, int]:
        return None, 1

    def step_done(self) -> None:
        self._mark = None
        self.finds.search.refresh(may_wait=True)

    def rewind(self) -> None:
        self._loaded = self._loaded or self._mark

    def unsaved(self, named: Mapping[str, Part]) -> dict[str, Part]:
        return {name: part for name, part in named.items() if part is not self._reader}

    def state_dict(self) -> Mapping[str, Any]:
        return self._loaded or self._mark or self._present(may_wait=False)

    def _present(self, may_wait: bool) -> Mapping[str, Any]:
        self.finds.search.refresh(may_wait=may_wait)
        reader = None if self._reader is None else deepcopy(self._reader.state_dict())
        state = {"place": self._place, "generators": self._generators.capture(), "reader": reader}
        return state | {
            "draws": msgspec.msgpack.encode((self.comparison.likeness, self.finds.saved()))
        }

    def load_state_dict(self, state: Mapping[str, Any] | None, /) -> None:
        if state and (state["reader"] is None) != (self._reader is None):
            raise InputError("the checkpoint is of other data: only one of the two has a reader")
        rank, workers = state["place"] if state else self._place
        if self._reader is not None and workers == self.workers and rank != self._place[0]:
            raise InputError(
                f"the checkpoint lacks rank {self._place[0]}'s reader. If it is an export, copy "
                "the rank-*.shard files from all machines"
            )
        self._loaded = state

    def resized(self, own: Any, everyone: Iterable[Any]) -> Any:
        if self._reader is None or own["reader"] is None:
            return own
        workers = own["place"][1]
        if not hasattr(self._reader, "resplit_state"):
            raise InputError(
                f"the checkpoint has the readers of {workers} workers, not {self.workers}. "
                f"{RESPLIT}, or begin a new `stage`"
            )
        return {**own, "reader": self._reader.resplit_state([it["reader"] for it in everyone])}

    def drawing_on(self, epoch: int, position: int) -> AbstractContextManager[None]:
        if saved := self._loaded:
            is_redone, self._loaded, self._mark = saved is self._mark, None, None
            self._take_up(saved, position, is_redone)
        return nullcontext()

    def _take_up(self, saved: Mapping[str, Any], position: int, is_redone: bool) -> None:
        states, packed, finds = saved["generators"], saved.get("draws"), self.finds
        likeness, found = _decode_draws(packed) if packed else (Likeness(), Found())
        label = mix(self._place, position)
        finds.search.make(found.late)
        finds.search.renew(unmade := finds.search.unmade(found.late), label)
        if saved["place"][0] != self._place[0]:  # A new rank must not draw another's batches.
            starts = self.comparison.likeness.starts
            alike = (n for n in likeness.verdicts if likeness.is_alike(n, starts, False))
            shared = {name: states[name] for name in alike if name in states}
            states = self._generators.branches(states, label) | shared
            finds.strays.borrow(found.strays, label)
        elif not is_redone:
            finds.require_whole(unmade, [found.strays])
            finds.strays.restore(found.strays)
        self.comparison.take_verdicts(likeness)
        # A state that the reader has split anew outranks the generators that it held before.
        if is_resplit := saved["place"][1] != self.workers:
            self._generators.restore(states)
        if self._reader is not None:
            self._reader.load_state_dict(deepcopy(saved["reader"]))
        if not is_resplit:
            self._generators.restore(states)
