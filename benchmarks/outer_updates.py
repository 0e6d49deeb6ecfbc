"""Does another outer update reach a target in fewer batches, at equal bits? Pods are emulated.

    python benchmarks/outer_updates.py runs/outer.jsonl vit lion-lm --ways split stride diloco

Each run is the mid-curve race on two pods, and notes the held-out loss of the agreed weights and of
the pods' mean. The file keeps the runs. The ways are:

    split, on-time   the product's landings
    stride           on time, with 16 steps' bits at every 16th
    diloco           that, with an outer Nesterov step: a rate of 0.7 and a momentum of 0.6
    bold             on time, by the bounded coder's factors and entropy coding
"""

import cotune.cli  # noqa: F401  # isort: skip (one BLAS thread)

import argparse
import json
import multiprocessing
import os
from contextlib import nullcontext
from itertools import product
from pathlib import Path
from unittest.mock import patch

import numpy as np
import torch
from races.suite import recipe, stored

from cotune.codecs.ladder import coder
from cotune.codecs.spec import CodecSpec, Form
from cotune.codecs.streaming import Piece, Stream
from cotune.core.configuration import Setting
from cotune.lab.workloads.catalogue import find
from cotune.lab.workloads.emulation import EmulatedJob

STRIDE, OUTER_RATE, OUTER_MOMENTUM = 16, 0.7, 0.6
# Times the batches that exact training needs.
PATIENCE = 2


class Strided(Setting, frozen=True):
    def parts(self, bits=None, step=0, rate_share=1.0):
        return (0.0 if step % STRIDE else STRIDE * self.bits), 0.0


class BoldStream(Stream):
    """The pseudo-gradient is its own residual, so the coder keeps none."""

    shapes, bits, sent = (), 0.0, 0

    def __init__(self, own, agreed, pod):
        super().__init__(own, agreed, pod)
        self._coder = coder(CodecSpec(Form.BOLD, bits=self.bits), self.shapes, pod)

    def code(self, shard, gradient, on_time_bits, late_bits, seed, *_):
        if shard:
            return [Piece(self._pod, shard, False, b"")]
        weights = self._shards[0]
        self._coder.scale_residuals(0.0)
        distance = np.concatenate(weights.own) - np.concatenate(weights.agreed)
        payload = bytes(self._coder.encode(distance, seed))
        BoldStream.sent += len(payload)
        return [Piece(self._pod, 0, False, payload)]

    def land(self, due, leaving, shares, each, through):
        weights = self._shards[0]
        *cuts, size = np.cumsum([each.size for each in weights.own])
        for piece in (piece for piece in due if not piece.shard):
            self._coder.finish([piece.payload], move := np.empty(size, np.float32))
            for own, agreed, part in zip(
                weights.own, weights.agreed, np.split(move, cuts), strict=True
            ):
                own += (shares[piece.pod] - (piece.pod == self._pod)) * part
                agreed += shares[piece.pod] * part
        self._coder.commit()


def sets_of(job):
    return [pod.streamed._weights for pod in job.pods]


def outer_step(job, start, velocity):
    """Adds to every set of weights what DiLoCo's step adds to the mean that has just landed."""
    change = sets_of(job)[0].agreed.values - start
    velocity[:] = OUTER_MOMENTUM * velocity + change
    more = OUTER_RATE * (change + OUTER_MOMENTUM * velocity) - change
    for pod, weights in zip(job.pods, sets_of(job), strict=True):
        weights.own.values[:] += more
        weights.agreed.values[:] += more
        weights.show_agreed()
        pod.streamed._digest = pod.learner.state.digest()
    start[:] = weights.agreed.values


def loss_of_mean(job, workload):
    weights, kept = sets_of(job)[0], sets_of(job)[0].agreed.values.copy()
    weights.agreed.values[:] = np.mean([each.own.values for each in sets_of(job)], axis=0)
    weights.show_agreed()
    loss = workload.held_out_loss(job.model)
    weights.agreed.values[:] = kept
    weights.show_agreed()
    return loss


def code_or_pass(stream, shard, gradient, on_time, late, *rest, code=Stream.code):
    """Between crossings it only keeps its books."""
    return code(stream, shard, gradient, on_time, late, *rest) or [
        Piece(stream._pod, shard, False, b"")
    ]


def land_any(stream, due, *rest, land=Stream.land):
    land(stream, [piece for piece in due if piece.payload], *rest)


def train(run):
    seed, bits, model, way = run
    torch.set_num_threads(1)
    workload = find(model).steady()
    if goal := stored(model, "goals").get("mid-curve"):
        workload = recipe(model, "mid-curve", PATIENCE * goal["batches"])
    kind = Strided if way in ("stride", "diloco") else Setting
    job = EmulatedJob(
        workload, kind(bits, 1, landing="split" if way == "split" else "on-time"), seed
    )
    BoldStream.shapes, BoldStream.bits, BoldStream.sent, curve = job.shapes, bits, 0, []
    with (
        patch("cotune.torch.streaming.streamed.Stream", BoldStream)
        if way == "bold"
        else nullcontext()
    ):
        start = [pod.streamed._started() for pod in job.pods][-1].agreed.values.copy()
    velocity = np.zeros_like(start)
    with patch.multiple(Stream, code=code_or_pass, land=land_any):
        while job.steps < workload.budget and not (curve and curve[-1][1] <= workload.target_loss):
            for _ in range(STRIDE):
                job.step()
            if way == "diloco":
                outer_step(job, start, velocity)
            curve.append(
                (job.steps, workload.held_out_loss(job.model), loss_of_mean(job, workload))
            )
    sent = 4 * BoldStream.sent / job.steps / len(start) or bits
    return {"run": [*run], "target": workload.target_loss, "sent": sent, "curve": curve}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("file", type=Path)
    parser.add_argument("models", nargs="*")
    parser.add_argument("--ways", nargs="+", default=["split"])
    parser.add_argument("--bits", nargs="+", type=float, default=[0.0625])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    options = parser.parse_args()
    options.file.touch()
    rows = [*map(json.loads, options.file.read_text().splitlines())]
    runs = product(options.seeds, options.bits, options.models, options.ways)
    runs = [run for run in runs if list(run) not in (row["run"] for row in rows)]
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool, options.file.open("a") as file:
        for row in pool.imap_unordered(train, runs):
            print(json.dumps(row), file=file, flush=True)
            rows.append(row)
    print(
        "seed bits model way: bits sent; batches until the agreed weights, and the mean, are there"
    )
    for row in sorted(rows, key=lambda row: row["run"]):
        met = [next((at[0] for at in row["curve"] if at[n] <= row["target"]), None) for n in (1, 2)]
        print(*row["run"], f"{row['sent']:.3f}", *met)


if __name__ == "__main__":
    main()
