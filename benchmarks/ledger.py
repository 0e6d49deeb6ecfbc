"""The ledger alone, on real etcd members on loopback.

python -m benchmarks.ledger failover     from losing the leader to the next saved write
python -m benchmarks.ledger calm         failovers with no fault, beside busy processes
python -m benchmarks.ledger load         commits a second, and etcd's disk and memory over time
"""

import argparse
import asyncio
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))

from cotune.core.transactions import Outcome, Transaction
from cotune.storage.ledger import Ledger
from rigs.cluster import Rig, eventually
from rigs.scribe import saved_writes

JOBS = 400
VALUE_BYTES = 512
SAMPLES = 6


async def failover(rig, options):
    times = {"kill": [], "pause": []}
    for fault in list(times) * options.trials:
        await rig.start()
        await asyncio.sleep(3)
        leader = saved_writes(rig.cluster.folder)[-1]["replica"]
        lost_at = time.time()
        getattr(rig[leader], fault)()

        async def successor(leader=leader, lost_at=lost_at):
            writes = saved_writes(rig.cluster.folder)
            return [w for w in writes if w["at"] > lost_at and w["replica"] != leader]

        times[fault].append((await eventually(successor))[0]["at"] - lost_at)
        if fault == "pause":
            rig[leader].resume()
    return {
        f"{fault}_s": {"median": round(statistics.median(each), 2), "worst": round(max(each), 2)}
        for fault, each in times.items()
    }


async def calm(rig, options):
    await rig.start()
    await asyncio.sleep(3)
    began = time.time()
    await asyncio.sleep(options.seconds)
    writes = [write for write in saved_writes(rig.cluster.folder) if write["at"] > began]
    return {
        "failovers": len({write["term"] for write in writes}) - 1,
        "longest_gap_s": round(max(b["at"] - a["at"] for a, b in itertools.pairwise(writes)), 2),
    }


async def load(rig, options):
    await rig.start()
    ledger = Ledger(rig.cluster.ledger)
    term = await ledger.campaign(0)
    result = {
        "one_writer": await _commit(term, writers=1, seconds=5),
        f"{JOBS}_writers": await _commit(term, JOBS, seconds=5),
        "each_job_once_a_second": [],
    }
    for _ in range(SAMPLES):
        speed = await _commit(term, JOBS, options.seconds / SAMPLES, every=1.0)
        result["each_job_once_a_second"].append(speed | _footprint(rig[1]))
    term.resign()
    await ledger.close()
    return result


async def _commit(term, writers, seconds, every=0.0):
    latencies, deadline = [], time.monotonic() + seconds

    async def write(number):
        await asyncio.sleep(every * number / writers)
        while (began := time.monotonic()) < deadline:
            transaction = Transaction(0, {}, {f"job/{number}": os.urandom(VALUE_BYTES)})
            assert await term.commit(transaction) == Outcome.SAVED, await term.ended()
            latencies.append(time.monotonic() - began)
            await asyncio.sleep(began + every - time.monotonic())

    await asyncio.gather(*map(write, range(writers)))
    percentiles = statistics.quantiles(latencies, n=100)
    return {
        "per_s": round(len(latencies) / seconds),
        "median_ms": round(percentiles[49] * 1000, 1),
        "p99_ms": round(percentiles[98] * 1000, 1),
    }


def _footprint(process):
    disk = sum(path.stat().st_size for path in process.disk.rglob("*"))
    return {"disk_mb": disk // 10**6, "etcd_mb": process.family[1].memory_info().rss // 10**6}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=["failover", "calm", "load"])
    parser.add_argument("--replicas", type=int, choices=[3, 5], default=3)
    parser.add_argument("--trials", type=int, default=10)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--busy", type=int, default=0, help="processes that spin meanwhile")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    spin = [sys.executable, "-c", "while True: pass"]
    # Each in its own session, like the nodes, since Linux shares the CPU between sessions first.
    spinners = [subprocess.Popen(spin, start_new_session=True) for _ in range(options.busy)]
    try:
        with (
            tempfile.TemporaryDirectory(prefix="cotune-ledger-") as folder,
            Rig(Path(folder), "controller", options.replicas, options.measure != "load") as rig,
        ):
            measure = {"failover": failover, "calm": calm, "load": load}[options.measure]
            result = asyncio.run(measure(rig, options))
    finally:
        for spinner in spinners:
            spinner.kill()
    print(json.dumps(result, indent=None if options.json else 2))


if __name__ == "__main__":
    main()
