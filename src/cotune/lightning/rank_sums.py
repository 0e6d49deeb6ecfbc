"""Shares a checkpoint's sums among the ranks of a launch, so that each old rank's count once.

A rank that died left a backup. One that a resize has dropped is added to one that stays.
"""

import math
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import torch
from torchmetrics import Metric

from cotune.lightning.incomplete_metrics import itemwise_lists

# As `Tallies` saves them.
Sums = dict[str, Any]

_JOINS: dict[str, Callable[[Any, Any], Any]] = {
    "sum": torch.add,
    "max": torch.maximum,
    "min": torch.minimum,
}
_NOTHING = {"max": -math.inf, "min": math.inf}
COUNT = "_update_count"


def counts(sums: Sums) -> dict[str, int]:
    """Of updates, by the name of each that has had any."""
    each = {key: its for key, (*_, its) in sums["logged"].items()} | sums["metrics"]
    return {name: int(its[COUNT]) for name, its in each.items() if its and its[COUNT]}


def sums_of(metric: Metric) -> Sums:
    return {name: copy_of(getattr(metric, name)) for name in (*metric._defaults, COUNT)}


def copy_of(value: Any) -> Any:
    if isinstance(value, torch.Tensor):
        return value.detach().clone()
    return list(value) if isinstance(value, list) else value


class Sharing:
    def __init__(self, metrics: Mapping[str, Metric], rank: int, workers: int) -> None:
        self._metrics, self._rank, self._workers = metrics, rank, workers

    def own(self, given: Sums, of_rank: Callable[[int], Any], had: int, goes_on: bool) -> Sums:
        """`given` are a live rank's of the `had` ones. The epoch `goes_on` if batches are left."""
        if self._rank >= had:
            return _resized(self._empty(given, goes_on))
        ranks = range(self._rank, had, self._workers)
        own, *others = (self._level(of_rank(rank), given) for rank in ranks)
        for other in others:
            own = self._joined(own, other, is_even=not had % self._workers)
        return own if had == self._workers else _resized(own)

    def caught_up(self, sums: Sums, rank: int, since: int, live: Sums) -> Sums:
        """That rank's backup of an earlier step, as of the last commit of one that is `live`.

        All ranks run the same hooks, so sums that have had other updates than its own are lost.
        """
        for began, replicas in (it for step, it in live["last steps"].items() if step > since):
            for kind in "logged", "metrics":  # The others have been reset since.
                sums[kind] = {name: it for name, it in sums[kind].items() if name in began}
            added = replicas.get(rank, {"logged": {}, "metrics": {}})
            keys = live["logged"].keys() & added["logged"].keys()
            logged = {key: [*live["logged"][key][:2], added["logged"][key]] for key in keys}
            sums = self._joined(sums, added | {"logged": logged, "left out": []}, is_even=False)
            sums["logged"] = logged | sums["logged"]
        lost = {name for name, _ in live["marks"][0].items() - counts(sums).items()}
        return self._without(sums | {"logged": live["logged"] | sums["logged"]}, lost) | {"mark": 0}

    def _level(self, sums: Sums | None, live: Sums) -> Sums:
        """As of the moment at which `live` were saved. All ranks run the same hooks."""
        now = counts(live)
        if not sums:
            return self._without(live, now)
        if "mark" not in sums:
            is_level = sums.get("epoch") == live.get("epoch")
            return sums if is_level else self._without(live, now)
        then = next(iter(live.get("marks", ())[sums["mark"] :]), None)
        if then is None:  # It had come further than the others, so these hooks will come again.
            then = counts(sums)
        later = {name for name, _ in then.items() ^ now.items()}
        level = live | {"left out": sums["left out"], "lacks a rank": sums["lacks a rank"]}
        for kind in "logged", "metrics":
            level[kind] = {name: it for name, it in sums[kind].items() if name not in later}
            level[kind] |= {name: it for name, it in live[kind].items() if name in later}
        return self._without(level, later & now.keys())

    def _without(self, sums: Sums, lost: Iterable[str]) -> Sums:
        """Those that are taken over all ranks give NaN. Any other stays as `sums` have it."""
        sums = sums | {"logged": dict(sums["logged"]), "metrics": dict(sums["metrics"])}
        for name in lost:
            if (item := sums["logged"].get(name)) and _is_synced(item):
                sums["logged"][name] = [*item[:2], item[2] | {"value": item[2]["value"] * math.nan}]
                sums["lacks a rank"] = True
            elif self._syncs(name):
                sums["metrics"].pop(name, None)
                sums["left out"] = [*sums["left out"], name]
        return sums

    def _joined(self, one: Sums, other: Sums, is_even: bool) -> Sums:
        logged, metrics, lost = dict(one["logged"]), dict(one["metrics"]), [*other["left out"]]
        for key, item in other["logged"].items():
            if _is_synced(item) and key in logged:
                join = _JOINS.get(item[0]["reduce_fx"], torch.add)
                own, its = logged[key][2], item[2]
                both = {name: join(own[name], its[name]) for name in its.keys() - {COUNT}}
                logged[key] = [*item[:2], both | {COUNT: own[COUNT] + its[COUNT]}]
        for name in filter(self._syncs, counts(other)):
            its, own = other["metrics"][name], metrics.get(name)
            if both := _join(self._metrics[name], own, its, is_even) if own else its:
                metrics[name] = both
            else:
                lost.append(name)
        lacks = one.get("lacks a rank") or other.get("lacks a rank")
        joined = one | {"logged": logged, "metrics": metrics, "lacks a rank": bool(lacks)}
        return self._without(joined, [*lost, *one["left out"]])

    def _empty(self, given: Sums, goes_on: bool) -> Sums:
        """For a new rank. With no batch left, a figure that is one rank's must stay another's."""
        logged, metrics = dict(given["logged"]), dict(given["metrics"])
        for key, (options, syncs, sums) in given["logged"].items():
            if sums and (goes_on or _is_synced(logged[key])):
                nothing = _NOTHING.get(options["reduce_fx"], 0)
                empty = {it: torch.full_like(sums[it], nothing) for it in sums.keys() - {COUNT}}
                logged[key] = [options, syncs, sums | empty]
        lost = []
        for name in metrics.keys() & self._metrics.keys():
            lists = (metrics[name][key] for key in itemwise_lists(self._metrics[name]))
            if any(getattr(it, "ndim", 1) == 0 for each in lists for it in each):
                lost.append(name)  # No number stands for none.
            if goes_on or self._syncs(name):
                defaults, sums = self._metrics[name]._defaults.items(), metrics[name]
                metrics[name] = sums | {key: _like(sums[key], it) for key, it in defaults}
        return self._without(given | {"logged": logged, "metrics": metrics}, lost)

    def _syncs(self, name: str) -> bool:
        return name in self._metrics and self._metrics[name].sync_on_compute


def _is_synced(logged: Any) -> bool:
    _, (should, is_rank_zeros), sums = logged
    return bool(sums and should and not is_rank_zeros)


def _join(metric: Metric, one: Any, other: Any, is_even: bool) -> Any:
    """None if its reduction needs each rank's state apart, as a mean of means does."""
    both = {COUNT: one[COUNT] + other[COUNT]}
    for name, reduction in metric._reductions.items():
        kind = getattr(reduction, "__name__", "").removeprefix("dim_zero_")
        if isinstance(one[name], list) and (
            kind == "cat" or (is_even and name in itemwise_lists(metric))
        ):
            both[name] = one[name] + other[name]
        elif kind in _JOINS:
            both[name] = _JOINS[kind](one[name], other[name])
        else:
            return None
    return both


def _like(state: Any, default: Any) -> Any:
    """An empty list would not gather with the others' tensors, whose type it cannot know."""
    if not isinstance(state, list):
        return default
    return [(it if getattr(it, "ndim", 1) else it[None])[:0] for it in state]


def _resized(sums: Sums) -> Sums:
    """Lightning rounds the ranks' mean count down, which does harm once their counts differ."""
    name, logged = "cumulated_batch_size", dict(sums["logged"])
    for key, (options, syncs, its) in sums["logged"].items():
        if its and name in its:
            logged[key] = [options, syncs, its | {name: its[name].to(its["value"].dtype)}]
    return sums | {"logged": logged}
