"""Whole runs of a workload through every stage of the exchange, with all workers in one process.

    python benchmarks/pod_lab.py NAME BITS PODS WORKERS_IN_EACH SEED

It prints the held-out loss at the end, and the decoded sums' energy over the true sums'.
"""

import json
import sys

import numpy as np

from cotune.codecs.chunks import split
from cotune.codecs.stages import Stages
from cotune.core.configuration import Setting
from cotune.lab.workloads import emulation
from cotune.lab.workloads.catalogue import SET_ASIDE, find

BUDGETS = {"deep-lm": 600, "wide-lm": 400, "glyphs": 1000}


class Pods:
    def __init__(self, shapes, bits, pods, size):
        self.chunks, self.size, self.energies = split(shapes), size, []
        ranks = range(pods * size)
        self.stages = [[Stages(bits, each, n // size, n) for n in ranks] for each in self.chunks]

    def add(self, gradients, bits, step, out):
        for chunk, stages in zip(self.chunks, self.stages, strict=True):
            span, payloads = slice(chunk.start, chunk.stop), []
            owners = range(0, len(stages), self.size)
            for owner in owners:
                others = range(owner + 1, owner + self.size)
                partials = [stages[n].partial(gradients[n][span], step) for n in others]
                total = stages[owner].add(gradients[owner][span], partials, out[span].copy())
                payloads.append(stages[owner].across.encode(total, step))
            for owner in owners:
                stages[owner].across.finish(payloads, out[span])
            for each in stages:
                each.commit()
        if step % 8 == 0:
            self.energies.append(
                np.square(out, dtype=float).sum() / np.square(sum(gradients)).sum()
            )

    def scale_residuals(self, share):
        for stages in self.stages if share < 1 else ():
            for each in stages:
                each.across.scale_residuals(share)


def main(name, bits, pods, size, seed):
    assert name not in SET_ASIDE
    workload = find(name)
    job = emulation.EmulatedJob(workload, Setting(bits, 1), seed, pods=pods * size)
    job.spine = Pods(job.shapes, bits, pods, size)
    for _ in range(workload.budget or BUDGETS[name]):
        job.step()
    energy = np.quantile(job.spine.energies, [0.5, 0.95])
    return {"loss": workload.held_out_loss(job.model), "energy": energy.tolist()}


if __name__ == "__main__":
    name, bits, *counts = sys.argv[1:]
    print(*sys.argv[1:], json.dumps(main(name, float(bits), *map(int, counts))))
