"""A large step with an almost free backward pass, beside stock DDP and the memory's roofline.

    python benchmarks/large_step.py ddp 16 2 0.35:split
    python benchmarks/large_step.py ddp 16 16@../old/src --tensors 30000 --repeats 3
    python benchmarks/large_step.py ddp 16 --loop lightning
    python benchmarks/large_step.py 16 32:mirror --parts --millions 375 --workers 8 --kill 3 8

A contender is `alone`, `ddp`, `ddp16` (with the bf16 hook), a pin's bits, or `joint` (default
options, which needs `--cluster`). `16:packed` packs however fast the link is. `@FOLDER` takes
cotune from another version's source. Only the exchange, clipping and a fused AdamW take time. The
default needs 18 GB.

On several hosts, run one command on each, with `--hosts` and its own `--place`. Each prints its
own workers' figures. Times are medians over steps: `wall_s` of the slowest worker, and `cpu_s` the
workers' mean. A page that n workers share counts as 1/n in `peak_mb`. It fails if the weights did
not move, or differ between the workers that are left. Without `--cluster`, `--kill` must leave more
than half of them. To bring a fault of your own, name machine -1, and wait for the line that says
that the timed steps have ended.

`roofline_s` is the longest of the limits that memory, processors, a host's link and the spine set,
at their measured speeds. With `--parts`, the first host also prints where the step's time goes.
`--tenant` fills part of a spine that you have limited yourself.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from datetime import timedelta
from itertools import count, pairwise
from math import inf
from pathlib import Path
from statistics import fmean, median
from threading import Thread

import large_step_limits as limits
import large_step_parts as parts
import large_step_timeline as timeline
from step import be_a_tenant, new_ticket
from torch.distributed import DistStoreError, TCPStore

from cotune.core.configuration import SAFE_BITS

# For all alike: freed gradients stay in the heap, or page faults would be most of a backward pass.
MALLOC = {"MALLOC_TRIM_THRESHOLD_": 1 << 34, "MALLOC_MMAP_THRESHOLD_": 1 << 25}
STOCK_BITS = {"alone": 32, "ddp": 32, "ddp16": 16}
WAYS = {"mirror": "mirrored"} | dict.fromkeys(["on-time", "split", "late"], "streamed")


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
            "LOCAL_RANK": place,
            "LOCAL_WORLD_SIZE": options.workers,
            "GROUP_RANK": options.place,
            "TORCHELASTIC_RUN_ID": port,
            "MASTER_ADDR": options.hosts[0],
            "MASTER_PORT": port,
            "OMP_NUM_THREADS": 1,
            "COTUNE_PORT": port + 1,
            "COTUNE_POD": rank * options.pods // workers,
            "COTUNE_MACHINE": self.machine,
            "COTUNE_TICKET": folder / "ticket",
            "COTUNE_STASH": folder,
            "COTUNE_DISABLE": int(name == "ddp"),
        }
        variables |= {"PYTHONPATH": source} if source else {}
        task = {"contender": name, "millions": options.millions, "tensors": options.tensors}
        task |= {
            "last_step": options.warm_up + options.steps,
            "loop": options.loop,
            "parts": options.parts,
        }
        self._path, cores = folder / f"{rank}.jsonl", sorted(os.sched_getaffinity(0))
        with self._path.open("w") as out:
            self.process = subprocess.Popen(
                [sys.executable, Path(__file__).with_name("large_step_rank.py"), json.dumps(task)],
                env=os.environ | {key: str(value) for key, value in variables.items()},
                stdout=out,
            )
        if len(cores) >= options.workers:
            os.sched_setaffinity(self.process.pid, [cores[place]])

    def marks(self, first=0, last=inf):
        lines = self._path.read_text().split("\n")[:-1]
        marks = (json.loads(line) for line in lines if line.startswith('{"step"'))
        return [mark for mark in marks if first <= mark["step"] <= last]

    def last(self):
        return (self.marks() or [{"step": 0}])[-1]

    def spent(self, key, first, last):
        """In each step after `first`, up to `last`."""
        marks = [mark[key] for mark in self.marks(first, last)]
        return [after - before for before, after in pairwise(marks)]

    def peak_mb(self):
        """The kernel keeps only the resident set's peak, so take off what others share now."""
        lines = Path(f"/proc/{self.process.pid}/smaps_rollup").read_text().splitlines()[1:]
        sizes = {line.split(":")[0]: int(line.split()[1]) * 1.024e-3 for line in lines}
        return self.last()["peak_mb"] - sizes["Rss"] + sizes["Pss"]

    def kill(self):
        self.process.kill()
        self.process.wait()


def wait_for(workers, step, options):
    deadline = time.monotonic() + options.timeout
    while any(worker.last()["step"] < step for worker in workers):
        if time.monotonic() > deadline or any(it.process.poll() is not None for it in workers):
            raise SystemExit("a worker failed or hung")
        time.sleep(0.2)


def outlast_fault(workers, options):
    """Kills a machine's workers in the middle of a step, and returns the others."""
    print("the timed steps have ended", flush=True)
    victim, step = options.kill
    if doomed := [worker for worker in workers if worker.machine == victim]:
        time.sleep(median(doomed[0].spent("wall_s", 1, step)) / 2)
    for worker in doomed:
        worker.process.kill()
    return [worker for worker in workers if worker not in doomed]


def figures(workers, options):
    steady = min(options.kill[1], last := options.warm_up + options.steps)
    keys = "wall_s", "cpu_s", "kernel_s", *(parts.PARTS if options.parts else ())
    row = {
        key: (max if key == "wall_s" else fmean)(
            median(worker.spent(key, options.warm_up, steady)) for worker in workers
        )
        for key in keys
    }
    if steady < last:
        after = [worker.spent("wall_s", steady, last) for worker in workers]
        row["longest_step_s"] = max(map(max, after))
        row["last_steps_s"] = max(median(its[-3:]) for its in after)
    return row | {"peak_mb": max(worker.peak_mb() for worker in workers)}


def from_all_hosts(options, store, name, own):
    """Their lists, end to end. Waits a while for each, as one may have been destroyed."""
    store.set(f"{name}/{options.place}", json.dumps(own))
    found = []
    for host in range(len(options.hosts)):
        try:
            store.wait([f"{name}/{host}"], timedelta(seconds=30 if own else 3600))
            found += json.loads(store.get(f"{name}/{host}"))
        except DistStoreError:
            print(f"{options.hosts[host]} gave no answer", file=sys.stderr)
    return found


def launch(options, contender, store, port):
    """This host's figures, and all hosts' marks of the timed steps. None if its workers died."""
    if options.place == 0:
        store.set(f"{port}/ticket", new_ticket(options.cluster))
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "ticket").write_bytes(store.get(f"{port}/ticket"))
        places, last = range(options.workers), options.warm_up + options.steps
        started = [Worker(options, contender, place, port, Path(folder)) for place in places]
        try:
            wait_for(started, steady := min(options.kill[1], last), options)
            own = [it.marks(options.warm_up, steady) for it in started]
            marks = from_all_hosts(options, store, f"{port}/marks", own)
            workers = outlast_fault(started, options) if steady < last else started
            wait_for(workers, last, options)
            row = figures(workers, options) if workers else None
            sums = from_all_hosts(options, store, port, [it.last()["sum"] for it in workers])
            has_moved = all(worker.last()["moved"] for worker in workers)
        finally:
            for worker in started:
                worker.process.send_signal(signal.SIGSTOP)  # So that none logs the others' end.
            for worker in started:
                worker.kill()
    if not has_moved or (contender != "alone" and len(set(sums)) > 1):
        raise SystemExit(f"{contender}: the weights did not move, or differ by rank")
    return row and (row | {"equal_workers": len(sums)}, marks)


def measure_speeds(options, store):
    """Bytes a second, at best: of a core's memory, to a host of this pod, and over the spine."""
    hosts, place, port = options.hosts, options.place, options.port - 1

    def mean_of_hosts(name, own):
        return fmean(from_all_hosts(options, store, name, [own]))

    cores = min(options.workers, len(os.sched_getaffinity(0)))
    speeds = {"memory": mean_of_hosts("memory", limits.memory_speed(cores))}
    if len(hosts) < options.pods or len(hosts) == 1:
        return speeds
    limits.serve_probes(hosts[place], port)
    each = len(hosts) // options.pods
    peers = {"pod": place - place % each + (place + 1) % each, "spine": (place + each) % len(hosts)}
    for link, peer in peers.items():
        for connections in sorted({1, 2, 4, cores}) if peer != place else ():
            mean_of_hosts(f"before {link} {connections}", 0)
            speed, of_core = limits.link_speed(hosts[peer], port, link == "spine", connections)
            found = {link: speed * (each if link == "spine" else 1), f"{link} core": of_core}
            for name, own in found.items():
                speeds[name] = max(speeds.get(name, 0), mean_of_hosts(f"{name} {connections}", own))
    return speeds


def rooflines(options, contender, speeds):
    name, _, way = contender.partition("@")[0].partition(":")
    bits = SAFE_BITS if name == "joint" else STOCK_BITS.get(name) or float(name)
    kind = WAYS.get(way, "coded" if bits < 16 else "plain")
    sizes = options.workers, options.machine_size, options.pods, len(options.hosts)
    return limits.rooflines(options.millions * 1e6, kind, bits, speeds, *sizes)


def show(options, contender, row, marks, speeds):
    shown = (f"{key} {value:.4g}" for key, value in row.items() if key not in parts.PARTS)
    print(f"{contender}: {', '.join(shown)}", flush=True)
    if not options.parts:
        return
    sizes = options.machine_size, len(options.hosts) * options.workers // options.pods
    byte_ms = options.millions * 1e9 / speeds["memory"]
    shown = (
        f"{part} {1e3 * row[part]:.0f} ({byte_ms * parts.part_bytes(part, *sizes):.0f})"
        for part in parts.PARTS
        if row[part]
    )
    rest = row["cpu_s"] - sum(map(row.get, parts.PARTS))
    print(f"  processor ms (of its bytes): {', '.join(shown)}, the rest {1e3 * rest:.0f}")
    if options.place == 0:
        print(*timeline.table(marks, options.workers), sep="\n")
        size, speed = timeline.gateways_speed(marks, options.pods)
        print(f"  a pod sends {size / 1e6:.1f} MB a step")
        if speed and "spine" in speeds:
            print(f"  at {speed / 1e9:.3g} GB/s, or {speed / speeds['spine']:.2f} of sealed TCP")
    print(f"  wall over roofline: {row['wall_s'] / row['roofline_s']:.2f}", flush=True)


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
    add("--steps", type=int, default=7, help="those after the warm-up")
    add("--warm-up", type=int, default=3, help="steps; a streamed step takes 8 to settle down")
    add("--kill", type=int, nargs=2, default=(-1, 1 << 30), metavar=("MACHINE", "AFTER_STEP"))
    add("--loop", choices=["job", "session", "transformers", "lightning"], default="job")
    add("--parts", action="store_true", help="time each, beside its bytes at the memory's speed")
    add("--tenant", type=float, default=0, help="Mb/s of UDP that each pod sends to the next")
    add("--repeats", type=int, default=1)
    add("--cluster", help="a running cluster's folder, on the first host, to issue the tickets")
    add("--hosts", nargs="+", default=["127.0.0.1"], help="all of them, pod by pod")
    add("--place", type=int, default=0, help="this host's among them")
    add("--port", type=int, default=16_000, help="also the one before, and two for each run")
    add("--timeout", type=float, default=550, help="seconds for each run")
    options = parser.parse_args()
    in_pod = len(options.hosts) * options.workers // options.pods
    options.machine = options.place  # As `be_a_tenant` calls it.
    options.machine_size = options.machine_size or min(options.workers, in_pod)
    if options.kill[1] <= options.warm_up:
        parser.error(f"kill after step {options.warm_up + 1} or later, so that some step is timed")
    return options


def main():
    options = parse_options()
    hosts, is_first = options.hosts, options.place == 0
    store = TCPStore(hosts[0], options.port, len(hosts), is_first, timedelta(hours=1))
    if options.tenant:
        Thread(target=be_a_tenant, args=(options,), daemon=True).start()
    speeds = measure_speeds(options, store)
    print("GB/s:", ", ".join(f"{way} {it / 1e9:.3g}" for way, it in speeds.items()), flush=True)
    rows, ports = {contender: [] for contender in options.contenders}, count(options.port + 1, 2)
    for contender in options.contenders * options.repeats:
        if found := launch(options, contender, store, next(ports)):
            rows[contender].append(row := found[0] | rooflines(options, contender, speeds))
            show(options, contender, row, found[1], speeds)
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
