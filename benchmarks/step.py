"""A training step's time by part, and a worker's peak memory, beside compute alone and stock DDP.

    python benchmarks/step.py alone ddp 32 0.125 --workers 4
    python benchmarks/step.py ddp 32 0.5:split --model resnet --workers 2 --steps 200 --turn 10
    python benchmarks/step.py alone 0.125 0.125@../old/src --hosts a b c d --machine 0 --repeats 3

A contender is `alone`, `ddp`, `pod` (DDP within each pod), `diloco:PERIOD`, `powersgd:RANK`, a
rung, `default` (no option) or `joint` (which may stream). The last two need `--cluster`. `ddp16`,
`pod16` and `diloco16:PERIOD` sum with the fp16 hook, `0.5:split` streams, and `@FOLDER` takes
cotune from another version's source.
With `--hosts`, run the same command on each machine, with its own `--machine`; the first prints.
`--tenant` fills part of a spine that you have limited yourself.

At the default size a worker's step takes 20 to 40 core-seconds, and a job's last one sends 55 MB
over the spine. `--verbose` shows the progress.
"""

import argparse
import json
import os
import re
import secrets
import signal
import socket
import subprocess
import sys
import tempfile
import time
from base64 import b64encode
from datetime import timedelta
from itertools import chain, count, cycle, product
from pathlib import Path
from statistics import harmonic_mean
from threading import Thread

from torch.distributed import TCPStore

DATAGRAM_BYTES, PAUSE_S = 8192, 0.005
# A tenant that slept after each datagram would fall behind, and take much of a worker's core.
LEAST_SLEEP_S = 0.001
NAMED = re.compile(r"alone|default|joint|(ddp|pod)(16)?|(diloco(16)?|powersgd):\d+")
OF_THE_WORST = "step_s", "forward_s", "backward_s", "peak_mb"
TUNED = {"default", "joint"}
TRAINERS = "transformers", "lightning", "accelerate"
SIZES = ("width", "layers", "vocabulary", "tokens")
TASK = ("loop", "model", *SIZES, "steps", "warm_up", "turn", "pods", "verbose", "slow")


def be_a_tenant(options):
    """Each machine sends its share to the one that faces it in the next pod, and never yields."""
    machines = len(options.hosts)
    per_pod = machines // options.pods
    facing = socket.gethostbyname(options.hosts[(options.machine + per_pod) % machines])
    gap_s, began = 8 * DATAGRAM_BYTES * per_pod / (options.tenant * 1e6), time.monotonic()
    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        sock.bind((options.hosts[options.machine], options.port))
        for sent in count():
            if (early_s := began + sent * gap_s - time.monotonic()) > 0:
                time.sleep(max(early_s, LEAST_SLEEP_S))
            sock.sendto(bytes(DATAGRAM_BYTES), (facing, options.port))


def far_hosts(options):
    """The addresses of the machines beyond this one's spine."""
    pods = [place * options.pods // len(options.hosts) for place in range(len(options.hosts))]
    placed = zip(options.hosts, pods, strict=True)
    return [socket.gethostbyname(host) for host, pod in placed if pod != pods[options.machine]]


def new_ticket(cluster):
    job = f"step-{secrets.token_hex(4)}"
    if cluster:
        command = sys.executable, "-m", "cotune", "ticket", job, "--cluster", cluster
        return subprocess.check_output(command)
    return json.dumps({"job": job, "key": b64encode(secrets.token_bytes(32)).decode()})


def start_rank(options, rank, contender, seed, port, folder):
    name, _, source = contender.partition("@")
    workers = options.workers * len(options.hosts)
    threads = options.threads or max(1, len(os.sched_getaffinity(0)) // options.workers)
    variables = {
        "RANK": rank,
        "LOCAL_RANK": rank % options.workers,
        "GROUP_RANK": options.machine,
        "WORLD_SIZE": workers,
        "LOCAL_WORLD_SIZE": options.workers,
        "MASTER_ADDR": options.hosts[0],
        "MASTER_PORT": port,
        "OMP_NUM_THREADS": threads,
        "COTUNE_PORT": port + 1,
        "COTUNE_POD": rank * options.pods // workers,
        "COTUNE_TICKET": folder / f"{port}.json",
        "COTUNE_DISABLE": int(name == "ddp"),
        "COTUNE_HISTORY": folder / f"{port}-{rank}",
    } | ({"PYTHONPATH": source} if source else {})
    task = {"contender": name, "seed": seed, "far_hosts": far_hosts(options)}
    task["same_heap"] = options.same_heap and name not in TUNED and not name[0].isdigit()
    task |= {key: getattr(options, key) for key in TASK}
    return subprocess.Popen(
        [sys.executable, Path(__file__).with_name("step_rank.py"), json.dumps(task)],
        env=os.environ | {key: str(value) for key, value in variables.items()},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )


def watch(group, slow):
    """Pauses `slow` for half of the time. Ends all if one fails, or they would wait for an hour."""
    for number in cycle([signal.SIGSTOP, signal.SIGCONT]):
        codes = [process.poll() for process in group]
        if any(codes) or None not in codes:
            break
        if slow:
            slow.send_signal(number)
        time.sleep(PAUSE_S if slow else 1.0)
    for process in group:
        process.kill()


def report_of(process):
    """Empty at the end of its turn, and None if it has failed."""
    reports = (line for line in process.stdout if line.startswith(b"report "))
    return json.loads(next(reports, b"report null").removeprefix(b"report "))


def take_turns(groups):
    """Each group of processes trains while the others wait. Gives their last reports."""
    reports = {port: list(map(report_of, group)) for port, group in groups.items()}
    while waiting := [port for port in groups if {} in reports[port] and None not in reports[port]]:
        for port in waiting:
            for process in groups[port]:
                process.stdin.write(b"\n")
            reports[port] = list(map(report_of, groups[port]))
    for process in chain.from_iterable(groups.values()):
        process.communicate()
    return reports


def measure(options, folder):
    """Contenders take turns. Parts and losses are rank 0's; time and memory, the worst rank's.

    `spine_mb` is what a pod receives in a step. `shared_out_s` is a step at the sum of the workers'
    own speeds.
    """
    machines, leads = len(options.hosts), options.machine == 0
    store = TCPStore(options.hosts[0], options.port, machines, leads, timedelta(hours=1))
    seeds = range(options.seed, options.seed + options.repeats)
    mine = range(options.machine * options.workers, (options.machine + 1) * options.workers)
    ports, names = count(options.port + 1, 2), options.contenders
    for seed, together in product(seeds, [names] if options.turn else [[each] for each in names]):
        by_port = {port: contender for contender, port in zip(together, ports, strict=False)}
        for port in by_port:
            if leads:
                store.set(f"{port}/ticket", new_ticket(options.cluster))
            (folder / f"{port}.json").write_bytes(store.get(f"{port}/ticket"))
        groups = {
            port: [start_rank(options, rank, contender, seed, port, folder) for rank in mine]
            for port, contender in by_port.items()
        }
        for group in groups.values():
            slow = group[-1] if options.slow and options.machine == machines - 1 else None
            Thread(target=watch, args=(group, slow), daemon=True).start()
        for port, reports in take_turns(groups).items():
            store.set(f"{port}/{options.machine}", json.dumps(reports))
            ranks = [each for n in range(machines) for each in json.loads(store.get(f"{port}/{n}"))]
            if None in ranks:
                raise SystemExit(f"{by_port[port]} failed on rank {ranks.index(None)}")
            worst = {name: max(each[name] for each in ranks) for name in OF_THE_WORST}
            spine = {"spine_mb": sum(each["spine_mb"] for each in ranks) / options.pods}
            row = {"contender": by_port[port], "seed": seed, **ranks[0], **worst, **spine}
            if row["contender"] == "alone":
                row["shared_out_s"] = harmonic_mean(each["own_s"] for each in ranks)
            yield row
    store.set(f"done/{options.machine}", "")
    if leads:
        store.wait([f"done/{machine}" for machine in range(machines)])


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("contenders", nargs="+")
    add("--hosts", nargs="+", default=["127.0.0.1"], help="every machine, pod by pod")
    add("--machine", type=int, default=0, help="this one's place among them")
    add("--port", type=int, default=15_000, help="it and two more for each run are used")
    add("--workers", type=int, default=1, help="on each machine")
    add("--threads", type=int, help="for each worker; by default, its share of the cores")
    add("--pods", type=int, default=2)
    add("--tenant", type=float, default=0, help="Mb/s of UDP that each pod sends to the next")
    add("--slow", action="store_true", help="the last worker runs at half speed, and may resize")
    add("--same-heap", action="store_true", help="others too keep theirs, and in huge pages")
    add("--loop", choices=["plain", "session", *TRAINERS], default="plain")
    add("--model", default="gpt", help="or a workload; or a number of tensors, of 1M values in all")
    add("--width", type=int, default=768)
    add("--layers", type=int, default=12)
    add("--vocabulary", type=int, default=32_768)
    add("--tokens", type=int, default=2048, help="for each worker and step")
    add("--steps", type=int, default=8, help="those that are timed")
    add("--warm-up", type=int, default=2, help="steps before them")
    add("--turn", type=int, help="steps for which each contender runs; by default, all of them")
    add("--repeats", type=int, default=1)
    add("--seed", type=int, default=0)
    add("--cluster", help="a running cluster's folder, on the first machine, to issue the tickets")
    add("--verbose", action="store_true", help="each rank prints each step")
    add("--json", action="store_true")
    options = parser.parse_args()
    names = {each.partition("@")[0] for each in options.contenders if not each[0].isdigit()}
    if unknown := [name for name in names if not NAMED.fullmatch(name)]:
        parser.error(f"{unknown[0]} is not a contender")
    if options.loop in TRAINERS and names - {"ddp"} - TUNED:
        parser.error("under a trainer, a contender is `ddp`, a rung, `default` or `joint`")
    if names & TUNED and not options.cluster:
        parser.error("`default` and `joint` need --cluster")
    if options.tenant:
        Thread(target=be_a_tenant, args=(options,), daemon=True).start()
    rows = []
    with tempfile.TemporaryDirectory() as folder:
        for row in measure(options, Path(folder)):
            rows.append(row)
            if options.machine == 0 and not options.json:
                shown = (f"{k} {v:.4g}" if type(v) is float else f"{k} {v}" for k, v in row.items())
                print(", ".join(shown), flush=True)
    if options.machine == 0 and options.json:
        print(json.dumps({"rows": rows}))


if __name__ == "__main__":
    main()
