"""A large step with an almost free backward pass, beside stock DDP and the memory's roofline.

    python benchmarks/large_step.py ddp 16 3.3 0.35:split
    python benchmarks/large_step.py ddp 16 16@../old/src --tensors 30000 --repeats 3
    python benchmarks/large_step.py 3.3 --millions 375 --workers 8 --steps 20 --kill 3 12

A contender is `alone`, `ddp`, `ddp16` (with the bf16 hook), a pin's bits, or `joint` (default
options, which needs `--cluster`). `@FOLDER` takes cotune from another version's source. Only the
exchange, clipping and a fused AdamW take time. The default needs 18 GB.

On several hosts, run one command on each, with `--hosts` and its own `--place`. Each prints its
own workers' figures. Times are medians over steps: `wall_s` of the slowest worker, and `cpu_s` the
workers' mean. A page that n workers share counts as 1/n in `peak_mb`. It fails if the weights did
not move, or differ between the workers that are left. Without `--cluster`, `--kill` must leave more
than half of them.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from itertools import count, pairwise
from pathlib import Path
from statistics import fmean, median

import numpy as np
from step import new_ticket
from torch.distributed import DistStoreError, TCPStore

from cotune.codecs.kernels import add_up

WARM_UP = 3
# For all alike: freed gradients stay in the heap, or page faults would be most of a backward pass.
MALLOC = {"MALLOC_TRIM_THRESHOLD_": 1 << 34, "MALLOC_MMAP_THRESHOLD_": 1 << 25}
# Bytes that must pass through memory for each value: on every worker, to make its gradient and
# halve it; and once on each machine, to sum, exchange, clip, update and hash, uncoded or coded.
EACH_BYTES, UNCODED_BYTES, CODED_BYTES = 12, 52, 80


def bandwidth(threads):
    """Bytes a second that each of so many cores reads and writes, when all add at once."""

    def add(arrays):
        began = time.thread_time()
        for _ in range(3):
            add_up([arrays[0].data, arrays[1].data], arrays[0])
        return 9 * arrays[0].nbytes / (time.thread_time() - began)

    arrays = [np.ones((2, 1 << 26), np.float32) for _ in range(threads)]
    with ThreadPoolExecutor(threads) as pool:
        return fmean(pool.map(add, arrays))


class Worker:
    def __init__(self, options, contender, place, port, folder):
        name, _, source = contender.partition("@")
        rank, workers = (
            options.place * options.workers + place,
            len(options.hosts) * options.workers,
        )
        self.machine = rank // options.machine_size
        variables = MALLOC | {
            "RANK": rank,
            "WORLD_SIZE": workers,
            "MASTER_ADDR": options.hosts[0],
            "MASTER_PORT": port,
            "OMP_NUM_THREADS": 1,
            "COTUNE_PORT": port + 1,
            "COTUNE_POD": rank * options.pods // workers,
            "COTUNE_MACHINE": self.machine,
            "COTUNE_TICKET": folder / "ticket",
            "COTUNE_STASH": folder,
        }
        variables |= {"PYTHONPATH": source} if source else {}
        task = {"contender": name, "millions": options.millions, "tensors": options.tensors}
        task["last_step"] = WARM_UP + options.steps
        self._path, cores = folder / f"{rank}.jsonl", sorted(os.sched_getaffinity(0))
        with self._path.open("w") as out:
            self.process = subprocess.Popen(
                [sys.executable, Path(__file__).with_name("large_step_rank.py"), json.dumps(task)],
                env=os.environ | {key: str(value) for key, value in variables.items()},
                stdout=out,
            )
        if len(cores) >= options.workers:
            os.sched_setaffinity(self.process.pid, [cores[place]])

    def marks(self):
        return [json.loads(line) for line in self._path.read_text().split("\n")[:-1]]

    def last(self):
        return (self.marks() or [{"step": 0}])[-1]

    def spent(self, key, first, last):
        """In each step after `first`, up to `last`."""
        marks = [mark[key] for mark in self.marks() if first <= mark["step"] <= last]
        return [after - before for before, after in pairwise(marks)]

    def peak_mb(self):
        """The kernel keeps only the resident set's peak, so take off what others share now."""
        lines = Path(f"/proc/{self.process.pid}/smaps_rollup").read_text().splitlines()[1:]
        sizes = {line.split(":")[0]: int(line.split()[1]) * 1.024e-3 for line in lines}
        return self.last()["peak_mb"] - sizes["Rss"] + sizes["Pss"]

    def kill(self):
        self.process.kill()
        self.process.wait()


def wait_for(workers, options):
    """Returns those that are left once they have taken the last step."""
    (victim, fatal_step), deadline = options.kill, time.monotonic() + options.timeout
    while not all("sum" in worker.last() for worker in workers):
        doomed = [worker for worker in workers if worker.machine == victim]
        if doomed and doomed[0].last()["step"] >= fatal_step:
            time.sleep(median(doomed[0].spent("wall_s", 1, fatal_step)) / 2)
            for worker in doomed:
                worker.process.kill()
            workers = [worker for worker in workers if worker not in doomed]
        if time.monotonic() > deadline or any(it.process.poll() is not None for it in workers):
            raise SystemExit("a worker failed or hung")
        time.sleep(0.1)
    return workers


def figures(workers, options):
    steady = min(options.kill[1], last := WARM_UP + options.steps)
    row = {
        key: over(median(worker.spent(key, WARM_UP, steady)) for worker in workers)
        for key, over in (("wall_s", max), ("cpu_s", fmean), ("kernel_s", fmean))
    }
    if steady < last:
        after = [worker.spent("wall_s", steady, last) for worker in workers]
        row |= {"longest_step_s": max(map(max, after)), "wall_after_s": max(map(median, after))}
    return row | {"peak_mb": max(worker.peak_mb() for worker in workers)}


def sums_of_all(options, store, port, sums):
    """Waits a while for each host. One may have been destroyed."""
    store.set(f"{port}/{options.place}", json.dumps(sums))
    for host in range(len(options.hosts)):
        try:
            store.wait([f"{port}/{host}"], timedelta(seconds=60 if sums else 3600))
            sums = sums + json.loads(store.get(f"{port}/{host}"))
        except DistStoreError:
            print(f"{options.hosts[host]} gave no answer", file=sys.stderr)
    return set(sums)


def launch(options, contender, store, port):
    """This host's figures; none if all its workers were killed."""
    if options.place == 0:
        store.set(f"{port}/ticket", new_ticket(options.cluster))
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "ticket").write_bytes(store.get(f"{port}/ticket"))
        places = range(options.workers)
        started = [Worker(options, contender, place, port, Path(folder)) for place in places]
        try:
            workers = wait_for(started, options)
            row = figures(workers, options) if workers else None
            sums = sums_of_all(options, store, port, [worker.last()["sum"] for worker in workers])
            has_moved = all(worker.last()["moved"] for worker in workers)
        finally:
            for worker in started:
                worker.process.send_signal(signal.SIGSTOP)  # So that none logs the others' end.
            for worker in started:
                worker.kill()
    if not has_moved or (contender != "alone" and len(sums) > 1):
        raise SystemExit(f"{contender}: the weights did not move, or differ by rank")
    return row


def roofline_s(options, contender, speed):
    """Processor time for each worker."""
    is_coded = contender.partition("@")[0] not in ("alone", "ddp", "ddp16", "32", "16")
    shared = (CODED_BYTES if is_coded else UNCODED_BYTES) / options.machine_size
    return options.millions * 1e6 * (EACH_BYTES + shared) / speed


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("contenders", nargs="+")
    add("--workers", type=int, default=6, help="on each host")
    add("--pods", type=int, default=2)
    add("--machine-size", type=int, help="workers that share memory; by default, all that can")
    add("--millions", type=float, default=100, help="of values")
    add("--tensors", type=int, default=0, help="by default, each has 2M values")
    add("--steps", type=int, default=7, help=f"those that are timed, after {WARM_UP} more")
    add("--kill", type=int, nargs=2, default=(-1, 1 << 30), metavar=("MACHINE", "AFTER_STEP"))
    add("--repeats", type=int, default=1)
    add("--cluster", help="a running cluster's folder, on the first host, to issue the tickets")
    add("--hosts", nargs="+", default=["127.0.0.1"], help="all of them, pod by pod")
    add("--place", type=int, default=0, help="this host's among them")
    add("--port", type=int, default=16_000, help="it and two more for each run are used")
    add("--timeout", type=float, default=550, help="seconds for each run")
    options = parser.parse_args()
    in_pod = len(options.hosts) * options.workers // options.pods
    options.machine_size = options.machine_size or min(options.workers, in_pod)
    if options.kill[1] <= WARM_UP:
        parser.error(f"kill after step {WARM_UP + 1} or later, so that some step is timed")
    return options


def main():
    options = parse_options()
    hosts, is_first = options.hosts, options.place == 0
    store = TCPStore(hosts[0], options.port, len(hosts), is_first, timedelta(hours=1))
    speed = bandwidth(min(options.workers, len(os.sched_getaffinity(0))))
    print(f"each core moves {speed / 1e9:.1f} GB/s", flush=True)
    rows, ports = {contender: [] for contender in options.contenders}, count(options.port + 1, 2)
    for contender in options.contenders * options.repeats:
        if row := launch(options, contender, store, next(ports)):
            rows[contender].append(
                row := row | {"roofline_s": roofline_s(options, contender, speed)}
            )
            shown = ", ".join(f"{key} {value:.4g}" for key, value in row.items())
            print(f"{contender}: {shown}", flush=True)
    ratios = {
        f"{name}_{key}_over_ddp": round(
            median(row[key] for row in its) / median(row[key] for row in rows["ddp"]), 2
        )
        for name, its in rows.items()
        if its and name != "ddp" and "ddp" in rows
        for key in ("wall_s", "cpu_s", "peak_mb")
    }
    print(json.dumps(ratios))
    time.sleep(3 * (is_first and len(hosts) > 1))  # The others may still be reading its store.


if __name__ == "__main__":
    main()
