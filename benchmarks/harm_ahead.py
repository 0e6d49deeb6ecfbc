"""Deviations of rungs that a job is not running: its exact sum is coded on the side for 48 steps.

python benchmarks/harm_ahead.py NAME[:ACCUMULATION]
"""

import json
import sys
from dataclasses import replace

import numpy as np
from harm import FEWEST_STEPS, OPENING, RUNGS, USUAL_BUDGET

from cotune.collective.core.shadow import Shadow
from cotune.core.configuration import FULL_BITS, Setting
from cotune.lab.workloads.catalogue import find
from cotune.lab.workloads.emulation import EmulatedJob, EmulatedSpine

model, _, times = sys.argv[1].partition(":")
workload, accumulation = find(model), int(times or 1)
steps = workload.budget or USUAL_BUDGET
steps = max(FEWEST_STEPS, 2 * steps // accumulation) if accumulation > 1 else steps
job = EmulatedJob(
    replace(workload, budget=steps * accumulation), Setting(FULL_BITS, accumulation), 0
)
for _ in range(int(OPENING * steps)):
    job.step()
learner = job.pods[0].learner
picks, decoded = learner.meter._coordinates, learner.gradients.total.copy()
sides = {bits: (EmulatedSpine(job.shapes), Shadow(), []) for bits in RUNGS}
for _ in range(48):
    job.step()
    total = learner.gradients.total
    for bits, (spine, shadow, read) in sides.items():
        spine.add([total / 2, total / 2], bits, job.steps, decoded)
        read.append(shadow.deviation(total[picks], decoded[picks], 1.0))
means = {bits: np.mean([x for x in read if x is not None]) for bits, (*_, read) in sides.items()}
print(json.dumps({"name": sys.argv[1], "deviations": means}))
