"""Live: one wide job with a large model, pinned to each kind of step in turn, under faults.

    python benchmarks/large_switches.py run OUT --cluster FOLDER --hosts A B C D --place I
    python benchmarks/large_switches.py judge OUT_OF_A OUT_OF_B OUT_OF_C OUT_OF_D

`run` goes on each host, and starts a worker again if it dies. Run it again on a host that has lost
power. The first host pins the job, so leave that one up. Gradients are large_step.py's noise.

`judge` fails unless every worker ends with one hash of the weights, each kind has run, twins'
predictions were used, and the history keeps the promises. It also replays some weights in plain
PyTorch. Their distance from that, over their whole move, may be 1% until the job first streams or
codes, and 15% at the end.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from itertools import groupby, pairwise
from pathlib import Path
from statistics import median
from threading import Thread

import torch
from large_step_rank import SLACK, Made, Model
from step import be_a_tenant
from xxhash import xxh3_64_intdigest

from cotune.history.check import check
from cotune.history.events import RoundApplied
from cotune.history.files import read_history
from cotune.torch import Job

PINS = {
    "summed": ["--bits", "16"],
    "coded": ["--bits", "4"],
    "twinned": ["--bits", "32", "--landing", "twin"],
    "rested": ["--bits", "32", "--landing", "rest"],
    "mirrored": ["--bits", "32", "--landing", "mirror"],
    "streamed": ["--bits", "0.35", "--landing", "split"],
}
# A launch mirrors only on somebody's word, and twins only while there is none.
TERMS = {"mirrored": "mirror=true", "twinned": "--reset"}
# With these, it goes from each kind to each other, but for coded sums.
TURNS = (
    *("summed", "twinned", "mirrored", "rested", "summed", "mirrored", "summed", "rested"),
    *("twinned", "rested", "mirrored", "twinned", "summed", "streamed", "twinned", "streamed"),
    *("mirrored", "streamed", "rested", "streamed", "summed", "coded", "twinned", "coded"),
)
JOB, RATE, PROBED, RESTART_S = "large-switches", 1e-4, 64, 10
MOST_EXACT_ERROR, MOST_FINAL_ERROR = 0.01, 0.15


class Batched(Model):
    """The batches of a step share half of their gradient."""

    def parts(self, batch, workers, number, size):
        picks = (self.signal, batch // workers), (self.noise, batch)
        starts = ((it, (pick * 7919 + number * 131) % (SLACK // 16) * 16) for it, pick in picks)
        return [values[at : at + size] for values, at in starts]

    def forward(self, batch, workers):
        loss = torch.ones(())
        for number, weight in enumerate(self._listed):
            loss = Made.apply(weight, loss, *self.parts(int(batch[0]), workers, number, self.size))
        return loss

    def probed(self):
        return torch.stack([weight.detach()[0, :PROBED] for weight in self.weights])


def kind_of(setting):
    exact = {"twin": "twinned", "mirror": "mirrored", "rest": "rested"}
    summed = "coded" if setting.bits < 16 else "summed"
    return "streamed" if setting.streams else exact.get(setting.landing, summed)


def work(options):
    def note(**facts):
        with Path(options.out, f"rank-{rank}.jsonl").open("a") as file:
            print(json.dumps({"at": time.time()} | facts), file=file)

    torch.set_num_threads(1)
    rank, workers = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
    model = Batched(options.millions, 0)
    optimizer = torch.optim.AdamW(model.parameters(), RATE, fused=True)
    terms = {"rest": True, "tolerance": 0.02, "iid_data": True, "checkpoint_every": options.every}
    data = torch.utils.data.DataLoader(range(1 << 20), 1)
    job = Job(model, optimizer, data, max_steps=options.turn * len(TURNS), **terms)
    for step in job.steps():
        for batch in step:
            time.sleep(options.pass_s)
            step.backward(model(batch, workers), count=1)
        if (result := step.commit()).applied:
            probed = None if rank else model.probed().tolist()
            note(step=result.step, kind=kind_of(result.setting), probed=probed)
    hashes = (xxh3_64_intdigest(weight.detach().numpy()) for weight in model.weights)
    note(hash=sum(hashes), workers=workers, probed=None if rank else model.probed().tolist())


def notes(path):
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []


def last_step(options):
    own = notes(options.out / f"rank-{options.place * options.workers}.jsonl")
    return max((it.get("step", 0) for it in own), default=0)


def cotune(options, *arguments):
    command = sys.executable, "-m", "cotune", *arguments, "--cluster", options.cluster
    return subprocess.run(command, capture_output=True)


def pin_in_turn(options):
    for turn, kind in enumerate(TURNS):
        while last_step(options) < turn * options.turn - 1:
            time.sleep(0.2)
        orders = [("terms", JOB, TERMS[kind])] if kind in TERMS else []
        for order in *orders, ("pin", JOB, *PINS[kind]):
            while (answer := cotune(options, *order)).returncode:
                print(f"not yet {kind}: {answer.stderr.decode().strip()}", flush=True)
                time.sleep(1)


def start(options, place):
    rank, workers = options.place * options.workers + place, len(options.hosts) * options.workers
    variables = {
        "RANK": rank,
        "WORLD_SIZE": workers,
        "MASTER_ADDR": options.hosts[0],
        "COTUNE_PORT": options.port + 1,
        "COTUNE_POD": rank * options.pods // workers,
        "COTUNE_MACHINE": options.place,
        "COTUNE_TICKET": options.out / "ticket",
        "COTUNE_HISTORY": options.out / "history",
        "OMP_NUM_THREADS": 1,
    }
    command = sys.executable, __file__, "work", *sys.argv[2:]
    return subprocess.Popen(command, env=os.environ | {k: str(it) for k, it in variables.items()})


def run(options):
    options.out.mkdir(parents=True, exist_ok=True)
    while not (options.out / "ticket").exists():
        time.sleep(cotune(options, "ticket", JOB, "--out", options.out / "ticket").returncode)
    for is_wanted, task in (options.tenant, be_a_tenant), (not options.place, pin_in_turn):
        if is_wanted:
            Thread(target=task, args=(options,), daemon=True).start()
    kills = sorted(step for place, step in options.kill if place == options.place)
    workers = [start(options, place) for place in range(options.workers)]
    while None in (codes := [worker.poll() for worker in workers]) or min(codes) < 0:
        if min(code or 0 for code in codes) < 0:
            time.sleep(RESTART_S)
            killed = (place for place, it in enumerate(workers) if (it.poll() or 0) < 0)
            for place in killed:
                workers[place] = start(options, place)
        if kills and last_step(options) >= kills[0]:
            print(f"killing all here after step {kills.pop(0)}", flush=True)
            for worker in workers:
                worker.kill()
        time.sleep(0.5)
    return any(codes)


def replayed(tensors, workers, steps):
    """The probed weights as plain PyTorch leaves them, before the first step and after each."""
    model = Batched(0, 0)
    weights = model.probed().repeat(tensors, 1).requires_grad_()
    optimizer, after = torch.optim.AdamW([weights], RATE), [weights.detach().clone()]
    for step in range(steps):
        batches = range(step * workers, (step + 1) * workers)
        parts = [
            [sum(model.parts(it, workers, n, PROBED)) for it in batches] for n in range(tensors)
        ]
        weights.grad = torch.stack([torch.stack(its).mean(0) for its in parts])
        optimizer.step()
        after.append(weights.detach().clone())
    return after


def judge(options):
    folders = options.out, *options.others
    ranks = {path.stem: notes(path) for it in folders for path in it.glob("rank-*.jsonl")}
    *steps, end = ranks["rank-0"]
    plain = replayed(len(end["probed"]), end["workers"], steps[-1]["step"])

    def error(note, step):
        move = (plain[step] - plain[0]).norm()
        return float((torch.tensor(note["probed"]) - plain[step]).norm() / move)

    for kind, pairs in groupby(pairwise(steps), lambda pair: pair[1]["kind"]):
        pairs = list(pairs)
        seconds, (first, last) = [b["at"] - a["at"] for a, b in pairs], (pairs[0][1], pairs[-1][1])
        print(
            f"steps {first['step']} to {last['step']}, {kind}: {median(seconds):.1f} s a step,"
            f" {max(seconds):.1f} at most; {error(last, last['step']):.2%} from plain PyTorch"
        )
    first_lossy = min(it["step"] for it in steps if it["kind"] in ("streamed", "coded"))
    exact = [error(it, it["step"]) for it in steps if it["step"] < first_lossy]
    hashes = [its[-1].get("hash") for its in ranks.values()]
    events = sorted(
        (it for at in folders for it in read_history(at / "history")), key=lambda it: it.at
    )
    verdict = check(events)
    found = {
        "equal_workers": hashes.count(end["hash"]),
        "kinds_not_run": sorted(PINS.keys() - {it["kind"] for it in steps}),
        "predictions_used": sum(
            len(it.gradients[1:]) for it in events if isinstance(it, RoundApplied)
        ),
        "exact_error": max(exact),
        "final_error": error(end, steps[-1]["step"]),
        "rounds_compared": verdict.evidence["one-version"],
        "violations": [*map(str, verdict.violations)],
    }
    print(json.dumps(found))
    is_near = max(exact) < MOST_EXACT_ERROR and found["final_error"] < MOST_FINAL_ERROR
    is_whole = found["equal_workers"] == end["workers"]
    has_all = found["predictions_used"] and not found["kinds_not_run"]
    return not (is_near and is_whole and has_all and not verdict.violations)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add, commands = parser.add_argument, {"run": run, "judge": judge, "work": work}
    add("command", choices=commands)
    add("out", type=Path)
    add("others", type=Path, nargs="*", help="to judge")
    add("--cluster", help="a running cluster's folder")
    add("--hosts", nargs="+", default=["127.0.0.1"], help="all of them, pod by pod")
    add("--place", type=int, default=0, help="this host's among them")
    add("--workers", type=int, default=8, help="on each host")
    add("--pods", type=int, default=2)
    add("--millions", type=float, default=100, help="of values")
    add("--turn", type=int, default=8, help="steps for each pin")
    add("--pass-s", type=float, default=0, help="of sleep, so that a small model awaits its pins")
    add("--every", type=float, default=3600, help="seconds between checkpoints")
    add("--kill", type=int, nargs=2, action="append", default=[], metavar=("HOST", "AFTER_STEP"))
    add("--tenant", type=float, default=0, help="Mb/s of UDP that each pod sends to the next")
    add("--port", type=int, default=16_000, help="also the next")
    options = parser.parse_args()
    options.machine = options.place  # As `be_a_tenant` calls it.
    return commands[options.command](options)


if __name__ == "__main__":
    sys.exit(main())
