"""Saves and restarts a large Adam job through cotune's public interface, beside plain files.

    python benchmarks/large_checkpoint.py [--weights-gb 0.5] [--parts save periodic signal]

Each part has a private cluster under TMPDIR, deleted after it.
It needs 15 times the weights on disk, and about 9 times the weights in memory for each worker.

    save      `job.stop()`: from the last commit until the loop ends, which is when the
              checkpoint is acknowledged. A launch with empty stashes must then have that state.
    periodic  `checkpoint_every`: the steps' lost time, and the time from the snapshot's step to
              its acknowledgement.
    signal    SIGTERM to every worker, and SIGKILL 30 s later. Then a launch with empty stashes,
              as on other machines, which shows whether the step reached replicated storage.

The reference is one thread's write and fsync of as many random bytes, around each part.
The last line has the ratios. It exits 1 if a restart has another state or loses steps.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import time
import zlib
from collections import Counter
from pathlib import Path

import psutil

TENSOR = 2_000_000  # Values.
WARM_STEPS = 6
PATIENCE_S = 500


def work(case):
    import torch
    from torch.utils.data import DataLoader, TensorDataset

    from cotune.torch import Job

    def note(what, **facts):
        with open(Path(case["out"], f"{os.environ['RANK']}.notes"), "a") as file:
            print(json.dumps({"what": what, "at": time.time(), **facts}), file=file)

    def fingerprint():  # Of every 257th value of the weights and both moments.
        tensors = [
            t
            for p in model
            for t in (p, *(optimizer.state.get(p, {}).get(k) for k in ("exp_avg", "exp_avg_sq")))
        ]
        return zlib.crc32(
            b"".join(t.detach()[::257].numpy().tobytes() for t in tensors if t is not None)
        )

    torch.set_num_threads(1)
    torch.manual_seed(0)
    model = torch.nn.ParameterList(torch.rand(TENSOR).sub_(0.5) for _ in range(case["tensors"]))
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4, fused=True)
    loader = DataLoader(TensorDataset(1 + torch.rand(100_000) / 10), batch_size=1)
    note("built")
    job = Job(model, optimizer, loader, epochs=1, pin=(32, 1), checkpoint_every=case["every"])
    first = True
    for step in job.steps():
        if first:
            note("ready")
            note("loaded", state=fingerprint())
            first = False
        for (scale,) in step:  # A dense gradient that costs little, so the moments do not compress.
            step.backward(sum(p.dot(p) for p in model) * scale[0] / TENSOR, count=1)
        if (result := step.commit()).applied:
            note("step", step=result.step)
            if result.step + 1 == case["stop_at"]:
                job.stop()
    note("ended")
    note("saved", state=fingerprint())
    time.sleep(0.3)  # So that its last CPU time is seen.


def lines(path):
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []


class Cluster:
    def __init__(self, folder, options):
        self.folder, self.options, self.workers, self.launches = folder, options, [], 0
        self.environment = {k: v for k, v in os.environ.items() if not k.startswith("COTUNE_")}
        self.environment |= {"COTUNE_CLUSTER": str(folder / "cluster"), "OMP_NUM_THREADS": "1"}
        self.up, self.used, self.samples, self.watched = None, {}, [], {}

    def command(self, *arguments):
        return [sys.executable, "-m", "cotune", *map(str, arguments)]

    def start(self):
        with open(self.folder / "up.log", "a") as log:
            self.up = subprocess.Popen(
                self.command("up"), env=self.environment, stdout=log, stderr=log
            )
        ask, began = self.command("ticket", "large", "--out", self.folder / "ticket"), time.time()
        while subprocess.run(ask, env=self.environment, capture_output=True).returncode:
            if self.up.poll() is not None or time.time() - began > 120:
                sys.exit((self.folder / "up.log").read_text()[-3000:])
            time.sleep(0.5)
        for process in psutil.Process(self.up.pid).children(recursive=True):
            with contextlib.suppress(psutil.Error):
                is_store = any(word.startswith("store") for word in process.cmdline())
                is_ours = process.name().startswith(("python", "cotune"))
                self.watched[process] = (
                    ("store nodes" if is_store else "controllers") if is_ours else process.name()
                )

    def stop(self):
        self.kill_workers()
        if self.up:
            subprocess.run(self.command("down"), env=self.environment, capture_output=True)
            self.up.terminate()
            self.up.wait()

    def kill_workers(self):
        for worker in self.workers:
            worker.kill()
            worker.wait()

    def launch(self, every=3600, stop_at=None):
        """Each launch and pod has a stash of its own, as if it were on a new machine."""
        self.kill_workers()
        self.launches += 1
        self.out = out = self.folder / f"launch-{self.launches}"
        out.mkdir()
        count = self.options.workers
        case = {
            "out": str(out),
            "tensors": self.options.tensors,
            "every": every,
            "stop_at": stop_at,
        }
        shared = self.environment | {
            "CASE": json.dumps(case),
            "COTUNE_TICKET": str(self.folder / "ticket"),
            "TMPDIR": str(out),
            "COTUNE_HISTORY": str(out / "history"),
            "WORLD_SIZE": str(count),
            "MASTER_ADDR": "127.0.0.1",
            "MASTER_PORT": free_port(),
            "COTUNE_PORT": free_port(),
        }
        self.workers, self.launched = [], time.time()
        with open(out / "log", "w") as log:
            for rank in range(count):
                pod = 2 * rank // count
                own = {
                    "RANK": str(rank),
                    "COTUNE_POD": str(pod),
                    "COTUNE_STASH": str(out / f"stash-{pod}"),
                }
                self.workers.append(
                    subprocess.Popen(
                        [sys.executable, __file__], env=shared | own, stdout=log, stderr=log
                    )
                )
                self.watched[psutil.Process(self.workers[-1].pid)] = "workers"

    def notes(self, what):
        return [note for note in lines(self.out / "0.notes") if note["what"] == what]

    def acknowledged(self):
        events = (event for path in (self.out / "history").glob("*.jsonl") for event in lines(path))
        return [event for event in events if event.get("event") == "CheckpointAcknowledged"]

    def gone(self):
        return all(worker.poll() is not None for worker in self.workers)

    def until(self, condition):
        began = time.time()
        while True:
            was_gone, found = self.gone(), condition()
            self.sample()
            if found:
                return found
            if was_gone or time.time() - began > PATIENCE_S:
                sys.exit("the job ended or hung:\n" + (self.out / "log").read_text()[-3000:])
            time.sleep(0.1)

    def sample(self):
        sizes = [0]
        for process, kind in self.watched.items():
            with contextlib.suppress(psutil.Error):
                self.used[process] = sum(process.cpu_times()[:2])
                sizes += [process.memory_info().rss / 1e9] * (kind == "workers")
        if sum(sizes) > self.options.memory_gb:
            sys.exit(f"the workers hold {sum(sizes):.1f} GB, over --memory-gb")
        totals = Counter()
        for process, seconds in self.used.items():
            totals[self.watched[process]] += seconds
        self.samples.append((time.time(), totals, max(sizes)))

    def cost(self, began, ended):
        """Seconds, CPU seconds by kind of process, and the largest worker's memory."""
        first, last = (
            min(self.samples, key=lambda sample: abs(sample[0] - at)) for at in (began, ended)
        )
        peak = max(size for at, _, size in self.samples if first[0] <= at <= last[0])
        cpu = {kind: round(seconds, 1) for kind, seconds in (last[1] - first[1]).items()}
        return {"s": round(ended - began, 2), "cpu_s": cpu, "worker_gb": round(peak, 2)}

    def opening(self):
        """From `Job(...)` to the first step's start; and from the launch to that step's end."""
        step = self.until(lambda: self.notes("step"))[0]
        cost = self.cost(self.notes("built")[0]["at"], self.notes("ready")[0]["at"])
        return cost | {
            "launch_to_first_step_s": round(step["at"] - self.launched, 2),
            "first_step": step["step"],
        }


def save(cluster):
    cluster.launch(stop_at=WARM_STEPS)
    cold = cluster.opening()
    state = cluster.until(lambda: cluster.notes("saved"))[0]["state"]
    steps = cluster.notes("step")
    found = {
        "cold_start": cold,
        "step": cluster.cost(steps[-3]["at"], steps[-2]["at"]),
        "save": cluster.cost(steps[-1]["at"], cluster.notes("ended")[0]["at"]),
    }
    cluster.until(cluster.gone)
    cluster.launch()
    found["restart"] = cluster.opening()
    is_next = found["restart"]["first_step"] == steps[-1]["step"] + 1
    return found | {"same_state": is_next and cluster.notes("loaded")[0]["state"] == state}


def periodic(cluster):
    cluster.launch(every=cluster.options.every)
    saved = cluster.until(cluster.acknowledged)[0]
    at = {note["step"]: note["at"] for note in cluster.notes("step")}
    took = {
        step: at[step] - at[step - 1] for step in at if step - 1 in at and at[step] <= saved["at"]
    }
    before = [seconds for step, seconds in took.items() if step < saved["step"]]
    if not before:
        sys.exit("the snapshot came before any whole step; raise --every")
    usual, during = (
        statistics.median(before),
        [s for step, s in took.items() if step >= saved["step"]],
    )
    return {
        "periodic": cluster.cost(at[saved["step"]], saved["at"])
        | {
            "usual_step_s": round(usual, 2),
            "stall_s": round(max(during[:2]) - usual, 2),
            "lost_until_acknowledged_s": round(sum(during) - usual * len(during), 2),
        }
    }


def preempt(cluster):
    cluster.launch()
    cluster.until(lambda: len(cluster.notes("step")) >= WARM_STEPS)
    began = time.time()
    for worker in cluster.workers:
        worker.send_signal(signal.SIGTERM)
    cluster.until(lambda: cluster.gone() or time.time() - began > 30)
    found, last = cluster.cost(began, time.time()), cluster.notes("step")[-1]["step"]
    cluster.kill_workers()
    found["acknowledged_s"] = next(
        (round(event["at"] - began, 2) for event in cluster.acknowledged()), None
    )
    found["stashed_gb"] = round(
        sum(p.stat().st_size for p in cluster.out.glob("stash-*/**/*")) / 1e9, 2
    )
    print((cluster.out / "log").read_text()[-1500:], file=sys.stderr)
    for stash in cluster.out.glob("stash-*"):
        shutil.rmtree(stash)
    cluster.launch()
    restart = cluster.opening()
    return {
        "signal": found,
        "restart_after_signal": restart,
        "steps_lost": max(0, last + 1 - restart["first_step"]),
    }


def plain(size):
    """Seconds to write and fsync so many bytes, its CPU seconds, and seconds to read them."""
    block = memoryview(os.urandom(1 << 24))
    with tempfile.TemporaryFile(buffering=0) as file:
        began, cpu, left = time.time(), time.process_time(), size
        while left:
            left -= file.write(block[:left])
        os.fsync(file.fileno())
        wrote, cpu = time.time() - began, time.process_time() - cpu
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        file.seek(0)
        began, room = time.time(), bytearray(1 << 24)
        while file.readinto(room):
            pass
        return wrote, cpu, time.time() - began


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return str(probe.getsockname()[1])


def main():
    parts = {"save": save, "periodic": periodic, "signal": preempt}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--weights-gb", type=float, default=0.5)
    parser.add_argument("--workers", type=int, default=2, help="in two pods")
    parser.add_argument("--parts", nargs="+", choices=parts, default=list(parts))
    parser.add_argument(
        "--every", type=float, default=20, help="`checkpoint_every`, for the periodic part"
    )
    parser.add_argument(
        "--memory-gb", type=float, default=27, help="give up if the workers hold more"
    )
    options = parser.parse_args()
    options.tensors = max(1, round(options.weights_gb * 1e9 / 4 / TENSOR))
    size = 3 * 4 * TENSOR * options.tensors
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    found, references = {}, [plain(size)]
    for name in options.parts:
        with tempfile.TemporaryDirectory() as folder:
            cluster = Cluster(Path(folder), options)
            try:
                cluster.start()
                news = parts[name](cluster)
            finally:
                cluster.stop()
        for key, value in news.items():
            print(f"{key}: {json.dumps(value)}", flush=True)
        found |= news
        references.append(plain(size))
    write_s, write_cpu_s, read_s = map(statistics.median, zip(*references, strict=True))
    print(
        f"plain: {size / 1e9:.2f} GB;"
        f" write and fsync {[round(each[0], 2) for each in references]} s,"
        f" with {write_cpu_s:.2f} CPU s; read {read_s:.2f} s"
    )
    ratios = {}
    if "save" in found:
        ratios["save_over_write"] = found["save"]["s"] / write_s
        ratios["save_cpu_s_per_gb"] = (
            sum(
                seconds
                for kind, seconds in found["save"]["cpu_s"].items()
                if kind not in ("controllers", "etcd")
            )
            / size
            * 1e9
        )
        ratios["restore_over_write"] = found["restart"]["s"] / write_s
        ratios["restart_over_cold_start"] = (
            found["restart"]["launch_to_first_step_s"]
            / found["cold_start"]["launch_to_first_step_s"]
        )
        ratios["peak_memory_over_step"] = (
            max(found[k]["worker_gb"] for k in ("save", "restart")) / found["step"]["worker_gb"]
        )
    if "periodic" in found:
        ratios["stall_over_write"] = found["periodic"]["stall_s"] / write_s
        ratios["acknowledged_over_write"] = found["periodic"]["s"] / write_s
    if "signal" in found:
        ratios["signal_over_write"] = found["signal"]["s"] / write_s
    verdicts = {key: found[key] for key in ("same_state", "steps_lost") if key in found}
    print(json.dumps(verdicts | {key: round(value, 2) for key, value in ratios.items()}))
    return int(not found.get("same_state", True) or found.get("steps_lost", 0) > 0)


if __name__ == "__main__":
    sys.exit(work(json.loads(os.environ["CASE"])) if "CASE" in os.environ else main())
