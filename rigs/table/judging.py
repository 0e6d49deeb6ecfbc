"""Compares a cell's launches with one unbroken run of the stock library."""

import json
import signal
from collections.abc import Mapping
from copy import deepcopy
from itertools import chain, zip_longest
from numbers import Real
from types import SimpleNamespace

import numpy as np
import torch
from safetensors.torch import load_file
from torch.utils.data import default_collate

from rigs.table.drivers.ddp import update
from rigs.table.plans import USUAL

# Sums in another order differ by 1e-7 a step.
_ROUNDING = 2e-5
# Lightning's `SIGTERMException` exits with 0.
_SIGNALLED = -signal.SIGTERM, 0


def judge(cell, runs, twin):
    """Gives a line for each thing that is wrong."""
    last, recipe = runs[-1], cell.recipe
    if failed := bad_ends(twin):
        yield f"rig: the stock run failed with {failed[0]}"
    elif failed := bad_ends(last):
        words = recipe.refusals.get(cell.interface)
        if words and len(runs) > 1 and words in str(failed[0]):
            ours, stocks = _files(last.files), _files(twin.files)
            # What follows the loop is written by a shorter run too, and is then its own.
            kept = [name for name in ours if name.startswith("epoch")]
            yield from chain(*(_unlike(f"files: {it}", ours[it], stocks[it]) for it in kept))
        else:
            yield f"outcomes: launch {len(runs) - 1} ended with {failed[0]}"
    else:
        yield from _vacuous(recipe, runs)
        yield from _outcomes(recipe, runs)
        steps, stocks = [step for ran in runs for step in _steps(ran)], _steps(twin)
        yield from _rows(steps, stocks, max(USUAL.rows, last.launch.size.rows))
        yield from _rates(steps, stocks, last.launch.size.rows)
        if cell.kind == "rebatch":
            twin = _replay(recipe, steps, last.folder / "replayed")
        for rank in range(len(last.ends)):
            stocks = twin.final(min(rank, USUAL.workers - 1))
            yield from _unlike(f"weights: rank {rank}", last.final(rank), stocks)
        yield from _unlike("files:", _files(last.files), _files(twin.files))


def bad_ends(ran):
    """A signal in a run's last moments may find it over."""
    allowed = None, *(_SIGNALLED if ran.launch.is_signalled else ())
    return [end for end in ran.ends if end not in allowed]


def _vacuous(recipe, runs):
    for ran in runs:
        planned = [fault.kind for fault in ran.launch.faults]
        if any(struck != planned for struck in ran.noted("fault")):
            yield f"rig: {planned} were planned, but {ran.noted('fault')} struck"
        if any(it.count("aborted") < planned.count("abort") for it in ran.noted("redone")):
            yield f"rig: {planned} struck, but these steps were done again: {ran.noted('redone')}"
    if runs[0].launch.mirrors is not None and not any(all(it.noted("replica")) for it in runs):
        yield "rig: no step was mirrored"
    is_due = recipe.shares_update and sum(len(_steps(it)) for it in runs if len(it.ends) > 1) > 3
    if is_due and not any(all(ran.noted("shared")) for ran in runs):
        yield "rig: no update was shared"


def _outcomes(recipe, runs):
    for number, ran in enumerate(runs):
        expected = [[recipe.outcome] * (end is None) for end in ran.ends]
        if (outcomes := ran.noted("outcome")) != expected:
            yield f"outcomes: launch {number} has {outcomes}"
        if ran.launch.is_signalled and None in ran.ends and _steps(runs[number + 1]):
            yield f"outcomes: launch {number} ended well, though it had steps to go"


def _steps(ran):
    """Each has all ranks' rows, and each rank's rates."""
    return [
        SimpleNamespace(
            rows=sorted(row for it in ranks for row in it["rows"]),
            rates=np.array([it["rates"] for it in ranks]),
        )
        for ranks in ([*filter(None, each)] for each in zip_longest(*ran.noted("step")))
    ]


def _rows(steps, stocks, batch):
    ours, stocks = _joined(steps, batch), _joined(stocks, batch)
    for number, (one, other) in enumerate(zip_longest(ours, stocks)):
        if one != other:
            yield f"rows: batch {number} has {one}, and stock's {other}"
            return


def _joined(steps, batch):
    """The rows of steps that together make at most that batch."""
    joined = [[]]
    for step in steps:
        if len(joined[-1]) + len(step.rows) > batch:
            joined.append([])
        joined[-1] = sorted(joined[-1] + step.rows)
    return joined


def _rates(steps, stocks, batch):
    """Those at the same sample. A step that begins inside one of stock's may be on to the next."""
    by_sample = [step.rates[0] for step in stocks for _ in step.rows]
    sample = 0
    for step in steps:
        near = by_sample[sample : sample + 1]
        if batch < USUAL.rows and sample % USUAL.rows and near:
            before, after = by_sample[sample - USUAL.rows], by_sample[sample + batch :][:1]
            near += [*after, 2 * near[0] - before]  # Its course may turn, or end, at the next.
        if near:
            low, high = np.min(near, 0) - 1e-9, np.max(near, 0) + 1e-9
            if not ((low <= step.rates) & (step.rates <= high)).all():
                yield f"rates: {step.rates.tolist()} at sample {sample}, not {near[0].tolist()}"
                return
        sample += len(step.rows)


def _replay(recipe, steps, folder):
    """No stock library changes its batch, so plain PyTorch takes these rows at these rates."""
    folder.mkdir()
    recipe, sample = recipe(SimpleNamespace(rank=0, at=str), USUAL, folder), 0
    dataset = recipe.dataset()
    for step in steps:
        for group, (rate, momentum) in zip(
            recipe.optimizer.param_groups, step.rates[0], strict=True
        ):
            group |= {"lr": float(rate)} | ({"momentum": float(momentum)} if momentum else {})
        batch = default_collate([dataset[row] for row in step.rows])
        recipe.loss(batch["inputs"], batch["labels"]).backward()
        update(recipe)
        recipe.optimizer.zero_grad()
        if (sample := sample + len(step.rows)) % recipe.rows == 0:
            recipe.after_epoch(sample // recipe.rows - 1)
    final = deepcopy(recipe.final())
    recipe.finish()
    return SimpleNamespace(final=lambda _: final, files=folder)


def _files(folder):
    paths = (path for path in sorted(folder.rglob("*")) if path.is_file())
    # An export's shards have no stock twin, and Hugging Face has a file of generators by rank.
    paths = (path for path in paths if path.suffix not in (".shard", ".pth"))
    return {str(path.relative_to(folder)): _read(path) for path in paths}


def _read(path):
    match path.suffix:
        case ".safetensors":
            return load_file(path)
        case ".pt":
            return torch.load(path, weights_only=False)
        case ".ckpt":
            saved = torch.load(path, weights_only=False)
            return {it: saved[it] for it in ("state_dict", "optimizer_states", "global_step")}
        case ".json":
            saved = json.loads(path.read_text())
            return {it: saved.get(it) for it in ("global_step", "epoch")}


def _unlike(name, ours, stocks):
    """The first difference."""
    if isinstance(ours, list | tuple) and isinstance(stocks, list | tuple):
        ours, stocks = dict(enumerate(ours)), dict(enumerate(stocks))
    if isinstance(ours, Mapping) and isinstance(stocks, Mapping):
        if ours.keys() != stocks.keys():
            return [f"{name} only one run has {ours.keys() ^ stocks.keys()}"]
        return [line for it in ours for line in _unlike(f"{name} {it}", ours[it], stocks[it])][:1]
    if isinstance(ours, torch.Tensor | Real) and isinstance(stocks, torch.Tensor | Real):
        one, other = (torch.as_tensor(it).detach().double() for it in (ours, stocks))
        if one.shape == other.shape:
            is_close = torch.allclose(one, other, 0, _ROUNDING)
            return [] if is_close else [f"{name} is {(one - other).abs().max():.1e} from stock's"]
    elif ours == stocks:
        return []
    return [f"{name} is {ours}, and stock's {stocks}"]
