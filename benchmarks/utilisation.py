"""How much of the free capacity a live fleet used, while most of its jobs were running.

    cotune run scenarios/live/tenants-udp.toml --policy fixed:2:2 --out DIR
    python benchmarks/utilisation.py DIR

Time in which no job had bytes to send counts against it, so the figure is a lower bound.
`senders` is the mean number of jobs that had.
"""

import argparse
import json
from collections import defaultdict
from pathlib import Path

import numpy as np

from cotune.history.events import LinkCounted, RunStarted, StepMeasured, TargetReached
from cotune.history.files import read_history


def measure(folder):
    events = defaultdict(list)
    for event in read_history(folder):
        events[type(event)].append(event)
    (started,) = events[RunStarted]
    first_steps = {event.measurement.job: event.at for event in reversed(events[StepMeasured])}
    start, end = max(first_steps.values()), np.median([each.at for each in events[TargetReached]])
    counts = defaultdict(list)
    for count in events[LinkCounted]:
        if start <= count.at <= end:
            row = count.at, count.fleet_bytes, count.tenants_offered
            counts[count.pod, count.direction].append(row)
    used = []
    for (pod, _), rows in counts.items():
        link = next(link for link in started.fleet.links if link.pod == pod)
        seconds, fleet, offered = np.diff(rows, axis=0).T
        free = np.maximum(
            link.capacity * seconds - offered, link.min_share * link.capacity * seconds
        )
        used.append(fleet.sum() / free.sum())
    steps = [event.measurement for event in events[StepMeasured] if start <= event.at <= end]
    busy_s = sum(max((each.busy_s for each in step.transfers), default=0) for step in steps)
    return {
        "seconds": end - start,
        "senders": busy_s / (end - start),
        "free_capacity_used_worst_link": min(used),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("history", type=Path)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    print(json.dumps(measure(options.history), indent=None if options.json else 2))
