"""What a rank has added up for the epoch's metrics, which Lightning's checkpoint leaves out.

A scheduler or an early stop may go by them.
"""

import logging
import math
import zlib
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from dataclasses import fields
from itertools import accumulate
from typing import Any

from lightning.pytorch.trainer.connectors.logger_connector import result
from torchmetrics import Metric
from torchmetrics.utilities.data import dim_zero_cat

from cotune.core.errors import InputError
from cotune.lightning.incomplete_metrics import (
    is_incomplete,
    mark_incomplete,
    passing_over,
    unmonitored,
)
from cotune.lightning.rank_sums import COUNT, Sharing, Sums, copy_of, counts, sums_of
from cotune.lightning.replica_sums import ReplicaSums
from cotune.lightning.step_outputs import StepOutputs, fitting
from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.trees import fingerprint
from cotune.torch.tools import swapped

# Of a rank's own part of a checkpoint, which is one message. A metric may keep every prediction.
_ROOM_BYTES = 128 * 1024
# Every rank's backup crosses the spine twice a step. Deflated, it may take the first, or as much
# as makes all of them 5% of a gradient at one bit.
_BACKUP_BYTES, _BYTES_A_VALUE = 4096, 0.05 / 8 / 2
# A rank that dies while the job mirrors may be some steps behind the lead.
_MOST_BEHIND = 4
_OPTIONS = [each.name for each in fields(result._Metadata) if each.name != "_sync"]

_log = logging.getLogger(__name__)


class Tallies:
    def __init__(self, trainer: Any) -> None:
        self._trainer, self._results = trainer, trainer.fit_loop.epoch_loop._results
        # As they were before the step or validation under way, which a relaunch would repeat.
        self._noted: dict[str, Any] | None = None
        self._metrics: dict[str, Metric] = {}
        self._restored: set[str] = set()
        self.outputs = StepOutputs(trainer)
        self._has_begun = False
        # The open epoch's logged figures lack some rank's sums.
        self._lacks_a_rank = False
        # The last epoch's figures lacked any.
        self._had_gap = False
        # The counts of updates at each `back_up` for the last step; and what other ranks hold.
        self._marks: list[dict[str, int]] = []
        self._backups: dict[int, bytes] = {}
        # By metric that no backup has room for, its count of updates as it outgrew that.
        self._outgrown: dict[str, int] = {}
        self._replicas = ReplicaSums(self._results)
        # By step: the counts as it began, and what its replicas have added, by rank.
        self._last_steps: dict[int, Any] = {}

    @contextmanager
    def running(self) -> Iterator[None]:
        """Lightning clears its own until training begins."""
        self._metrics, self._has_begun = self._find_metrics(), True
        self._trainer.fit_loop.job.count_in(self._metrics.values())
        self.outputs.watch()
        if self._trainer.fit_loop.open_epoch is not None:
            self.outputs.restore((self._noted or {}).get("outputs"))
        self.take_back()
        if self._trainer.fit_loop.trainer_state.was_restored:
            for metric in self._metrics.values():  # Its figure is made of all ranks' sums.
                here = is_incomplete(metric._update_count)
                if self._trainer.strategy.reduce_boolean_decision(here, all=False):
                    mark_incomplete(metric)
            self._lacks_a_rank = self._trainer.strategy.reduce_boolean_decision(
                self._lacks_a_rank, all=False
            )

        results, replaced = self._results, {}
        stock_log, stock_update = results.log, results.update_metrics

        def log(hook: str, name: str, *others: Any, **options: Any) -> None:
            # Lightning would refuse options other than those of the launch before.
            if (key := f"{hook}.{name}") in self._restored:
                self._restored.remove(key)
                replaced[key] = results.pop(key)
            stock_log(hook, name, *others, **options)

        def update(key: str, *others: Any) -> None:
            old, new = replaced.pop(key, None), results[key]
            if old is not None and _kind(old) == _kind(new):
                _fill(new, sums_of(old))
            stock_update(key, *others)

        def end_epoch() -> None:
            has_gap = any(is_incomplete(each._update_count) for each in self._metrics.values())
            has_gap |= self._lacks_a_rank
            hooks = self.outputs.ending(loop.job.boundary.late_work.is_waived)
            with passing_over(self._trainer) if has_gap else nullcontext(), hooks:
                stock_end()
            self.outputs.end_epoch()
            self._lacks_a_rank, self._had_gap = False, has_gap
            self.back_up()

        loop = self._trainer.fit_loop
        stock_end, ending = loop.on_advance_end, swapped(loop, on_advance_end=end_epoch)
        with swapped(results, log=log, update_metrics=update), ending, self.outputs.explained():
            yield

    def _find_metrics(self) -> dict[str, Metric]:
        modules = self._trainer.lightning_module.named_modules()
        return {name: each for name, each in modules if isinstance(each, Metric)}

    def back_up(self, commits: bool = False) -> None:
        """In case this rank dies. Until a commit ends, either step may be the one to be saved."""
        job = self._trainer.fit_loop.job
        if job.workers == 1 or not job.ticket:
            return
        now, step = self._now(is_whole=False), job.progress.step
        if commits and self._marks:
            added = {rank: _fitting(it, _BACKUP_BYTES) for rank, it in self._replicas.now().items()}
            recent = {n: it for n, it in self._last_steps.items() if 0 <= step - n < _MOST_BEHIND}
            self._last_steps = recent | {step + 1: [self._marks[-1], added]}
        marks = self._marks = [*self._marks * (not commits), counts(now)]
        is_news = step + commits not in self._backups or marks[-2:-1] != marks[-1:]
        if is_news and (marks[-1] or self._backups):
            kept = {step: self._backups[step]} if step in self._backups else {}
            values = sum(it.numel() for it in job.gradients.parameters)
            room = min(max(_BACKUP_BYTES, _BYTES_A_VALUE * values / job.workers), _ROOM_BYTES)
            latest = self._for_backup(now, room) | {"mark": len(marks) - 1, "marks": []}
            self._backups = kept | {step + commits: _deflated(latest)}
            job.back_up({"tallies": self._backups})

    def _for_backup(self, now: Sums, room: float) -> Sums:
        """One that has outgrown the room is not tried again until it is reset."""
        updates = counts(now)
        self._outgrown = {n: at for n, at in self._outgrown.items() if updates.get(n, 0) >= at}
        tried = now["metrics"].keys() - self._outgrown.keys()
        metrics = {name: _in_one_piece(self._metrics[name], now["metrics"][name]) for name in tried}
        kept = _fitting(now | {"metrics": metrics, "left out": [*self._outgrown]})
        if len(_deflated(kept["metrics"])) > room:
            kept = _fitting(kept, room, lambda sums: len(_deflated(sums)))
        self._outgrown = {name: updates[name] for name in kept["left out"]} | self._outgrown
        return kept

    def of_all(self, given: Any, of_rank: Callable[[int], Any], had: int, at: Any) -> Any:
        """This rank's share of what `had` ranks saved `at` that progress."""
        sharing = Sharing(self._find_metrics(), self._trainer.global_rank, self._trainer.world_size)

        def saved_by(rank: int) -> Any:
            saved = of_rank(rank) or {}
            if isinstance(backup := saved.get(at.step), bytes):
                return _inflated(backup)
            if (since := _latest_backup(saved, at.step)) is not None:
                live = (it for it in map(of_rank, range(had)) if it and it.get("marks"))
                its: Sums = max(live, key=lambda it: _has_mirrored(it, rank), default={})
                if since + 1 in its.get("last steps", ()):
                    return sharing.caught_up(_inflated(saved[since]), rank, since, its)
            return saved if "logged" in saved else None

        return given and sharing.own(given, saved_by, had, goes_on=at.position > 0)

    def note(self) -> None:
        self.back_up()
        self._noted = self._now()
        self._replicas.clear()

    def replica(self, rank: int, batch: Any) -> AbstractContextManager[None]:
        return self._replicas.counting(rank, batch, self._metrics)

    def go_on(self) -> None:
        self._noted = None

    @contextmanager
    def over_validation(self) -> Iterator[None]:
        if not self._noted:
            self.back_up()
        before, self._noted = self._noted, self._noted or self._now()
        with unmonitored(self._trainer) if self._had_gap else nullcontext():
            yield
        self._noted = before
        if not before:
            self.back_up()

    @contextmanager
    def uncounted(self) -> Iterator[None]:
        """Around a pass that another rank counts."""
        sums, outputs = {n: sums_of(it) for n, it in self._metrics.items()}, self.outputs.now()
        with swapped(self._results, log=lambda *_, **__: None):
            yield
        self.outputs.take_back(outputs)
        for name, metric in self._metrics.items():
            _fill(metric, sums[name])

    def take_back_step(self) -> None:
        if self._noted:
            self.outputs.take_back(self._noted["outputs"])
        self.take_back()

    def take_back(self) -> None:
        """To what was noted or loaded."""
        if not (noted := self._noted):
            return
        self._noted, self._marks = None, noted.get("marks", [])
        self._last_steps = noted.get("last steps", {})
        self._had_gap = noted.get("had a gap", False)
        self._results.reset()
        if noted["logged"]:  # Or it would take the next batch for the first, and clear them.
            self._trainer._logger_connector._first_loop_iter = True
        for name, metric in self._metrics.items():
            if name in noted["metrics"]:
                _fill(metric, noted["metrics"][name])
            elif name in noted.get("left out", ()):
                mark_incomplete(metric)
        for key, (options, syncs, sums) in noted["logged"].items():
            if sums or options["metric_attribute"] in self._metrics:
                self._restore(key, options, syncs, sums)
        loop, epoch = self._trainer.fit_loop, noted.get("epoch")
        if loop.open_epoch is None and epoch is not None and epoch < loop.job.progress.epoch:
            self._drop_ended_epoch()
        else:
            self._lacks_a_rank = noted.get("lacks a rank", False)

    def _drop_ended_epoch(self) -> None:
        """The checkpoint is of a rank that had ended it, so this one's hooks never will."""
        self._results.reset()
        for metric in self._metrics.values():
            if metric._update_count:
                mark_incomplete(metric)

    def state_dict(self) -> dict[str, Any]:
        state = _fitting(self._noted or self._now())
        return state | ({"outputs": fitting(state["outputs"])} if state.get("outputs") else {})

    def load_state_dict(self, saved: Any) -> None:
        if saved and saved["left out"] and not self._has_begun:
            words = "%s could not be saved, so it gives NaN until it is reset"
            _log.warning(words, ", ".join(saved["left out"]))
        self._noted = saved and saved | {"marks": [], "last steps": {}}
        if self._has_begun:
            self.outputs.go_back((saved or {}).get("outputs") or {})
            self.take_back()

    def _now(self, is_whole: bool = True) -> Sums:
        """Unless it `is_whole`, without the metrics that are as they were made."""
        logged = {}
        for key, item in self._results.items():
            if item.meta.on_epoch and not item.has_reset:
                options = {name: getattr(item.meta, name) for name in _OPTIONS}
                options["reduce_fx"] = item.meta.reduce_fx.__name__
                syncs = [item.meta.sync.should, item.meta.sync.rank_zero_only]
                logged[key] = [options, syncs, sums_of(item) if item.is_tensor else None]
        metrics = {
            n: sums_of(it) for n, it in self._metrics.items() if is_whole or it._update_count
        }
        sums = {"logged": logged, "metrics": metrics, "lacks a rank": self._lacks_a_rank}
        sums |= {"last steps": self._last_steps} if is_whole else {}
        return sums | {
            "epoch": self._trainer.fit_loop.open_epoch,
            "marks": self._marks,
            "had a gap": self._had_gap,
            "outputs": self.outputs.now() if is_whole else None,
        }

    def _restore(self, key: str, options: Any, syncs: list[bool], sums: Any) -> None:
        if key not in self._results:
            meta = result._Metadata(**options)
            meta.sync = result._Sync(self._trainer.strategy.reduce, *syncs)  # type: ignore[arg-type]
            self._results[key] = result._ResultMetric(meta, is_tensor=bool(sums))
            self._restored.add(key)
        item = self._results[key]
        item.has_reset = False
        if sums:
            _fill(item, sums)
        else:
            item.value, item._update_count = self._metrics[options["metric_attribute"]], 1


def _kind(item: Any) -> object:
    return item.is_tensor, item.meta.on_epoch, item.meta.reduce_fx


def _fill(metric: Metric, sums: dict[str, Any]) -> None:
    for name, value in sums.items():
        setattr(metric, name, copy_of(value))
    metric._computed = None


def _deflated(sums: object) -> bytes:
    return zlib.compress(snapshots.pack({"sums": sums}), level=1)


def _latest_backup(saved: dict[Any, Any], before: int) -> int | None:
    return max((step for step in saved if isinstance(step, int) and step < before), default=None)


def _has_mirrored(sums: Sums, rank: int) -> bool:
    return any(rank in replicas for _, replicas in sums.get("last steps", {}).values())


def _inflated(backup: bytes) -> Any:
    return snapshots.unpack([zlib.decompress(backup)])[0]["sums"]


def _in_one_piece(metric: Metric, sums: dict[str, Any]) -> dict[str, Any]:
    """As the ranks would gather it. Packing a tensor for each batch so far would be slow."""
    lists = (name for name, it in metric._reductions.items() if it is dim_zero_cat)
    with suppress(RuntimeError, ValueError):
        return sums | {it: [dim_zero_cat(sums[it])] for it in lists if type(sums[it]) is list}
    return sums


def _fitting(state: Sums, room: float = _ROOM_BYTES, size_of: Any = None) -> Sums:
    kept, sizes = {}, {name: (size_of or _size)(sums) for name, sums in state["metrics"].items()}
    names = sorted(sizes, key=sizes.__getitem__)
    for name, size in zip(names, accumulate(map(sizes.__getitem__, names)), strict=True):
        if size <= room:
            kept[name] = state["metrics"][name]
    left_out = {*state["metrics"], *state.get("left out", ())} - kept.keys()
    return state | {"metrics": kept, "left out": sorted(left_out)}


def _size(sums: dict[str, Any]) -> float:
    held = (it for each in sums.values() for it in (each if isinstance(each, list) else [each]))
    so_far = accumulate(getattr(it, "nbytes", 0) for it in held)
    if is_incomplete(sums[COUNT]) or any(size > _ROOM_BYTES for size in so_far):
        return math.inf
    try:
        return fingerprint(sums, "metric").size
    except InputError:  # No checkpoint can hold what it keeps.
        return math.inf
