"""Keeps one host's processes running, as systemd or torchrun would, and strikes them on time."""

import contextlib
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from functools import partial
from pathlib import Path
from threading import Lock, Thread

from benchmarks.audit import plan as plans
from benchmarks.audit.plan import (
    CONTROLLERS,
    JOBS,
    PODS,
    STORES,
    Fault,
    Plan,
    log,
    now,
    sleep_until,
)

FIRST_GROUP, FIRST_LEAD_PORT = 52_000, 7500
COUNT_EVERY_S = 0.25
# No larger file system is filled, as it may be the machine's own.
LARGEST_FILLED = 10e9
CUTS = {
    "cut": range(plans.HOSTS),
    "deafen": range(plans.HOSTS),
    "orphan": CONTROLLERS,
    "split": PODS,
    "reject": PODS,
}
FIREWALL = """table inet audit
delete table inet audit
table inet audit {
    set deaf { type ipv4_addr; }
    set mute { type ipv4_addr; }
    set refused { type ipv4_addr; }
    chain arriving {
        type filter hook input priority 0; ip saddr @deaf drop;
        ip saddr @refused meta l4proto tcp reject with tcp reset;
    }
    chain leaving { type filter hook postrouting priority 0; ip daddr @mute drop; }
    # After the drop, since TCP retries at once what its own host refuses to send.
    chain counting { type filter hook postrouting priority 1; }
}"""


def nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def in_background(work, *arguments) -> Thread:
    thread = Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def _send(how: int, processes: list) -> None:
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process.pid, how)


class Host:
    def __init__(self, plan: Plan, number: int, folder: Path, out: Path):
        self.plan, self.number, self.folder, self.out = plan, number, folder, out
        self.note = partial(log, out, f"host-{number}", host=number)
        self._cutting = Lock()
        threading.excepthook = self._note_mishap
        nft(FIREWALL)

    def _note_mishap(self, raised) -> None:
        """A thread that dies would otherwise only leave faults or evidence out."""
        threading.__excepthook__(raised)
        self.note("mishap", text=repr(raised.exc_value))

    def command(self, *words: object) -> list[str]:
        return [sys.executable, "-m", "cotune", *map(str, words), "--cluster", str(self.folder)]

    def cotune(self, *words: object) -> subprocess.CompletedProcess:
        return subprocess.run(self.command(*words), capture_output=True, text=True)

    def suffer(self) -> None:
        booted = now()
        for number, fault in enumerate(self.plan.faults()):
            if fault.at > booted:
                sleep_until(fault.at)
                if self.number in fault.hosts or (fault.leader and self.leads()):
                    in_background(self.strike, fault, partial(self._struck, number, fault))

    def leads(self) -> bool:
        return False

    def strike(self, fault: Fault, struck) -> None:
        """Cuts this host off; for `deafen`, one way."""
        hosts = CUTS[fault.action]
        others = ",".join(self.plan.addresses[host] for host in hosts if host != self.number)
        sets = {"deafen": ["deaf"], "reject": ["refused"]}.get(fault.action, ["deaf", "mute"])
        with self._cutting:
            nft("\n".join(f"add element inet audit {name} {{ {others} }}" for name in sets))
            struck(fault.action)
            time.sleep(fault.seconds)
            nft("\n".join(f"flush set inet audit {name}" for name in sets))

    def _struck(self, number: int, fault: Fault, action: str) -> None:
        facts = {"seconds": fault.seconds, "worker": fault.worker, "leader": self.leads()}
        self.note("fault", number=number, action=action, **facts)


class NodeHost(Host):
    def run(self) -> None:
        self._kind = "controller" if self.number in CONTROLLERS else "store"
        name = f"{self._kind}-{self.number % len(CONTROLLERS)}"
        self._name, self._log = name, self.out / f"{name}.log"
        self._disk = self.folder / "nodes" / name / "disk"
        self._old_disk = self.folder / f"old-{name}"
        self._filler = self.folder / "filler"
        self._filler.unlink(missing_ok=True)
        self._busy = Lock()
        if self.number == 0 and now() < self.plan.start:
            self.cotune("up", "--first", "--detach").check_returncode()
            self.cotune("down").check_returncode()
        self._start()
        in_background(self._copy_disk)
        in_background(self.suffer)
        while now() < self.plan.at(1) + plans.PATIENCE_S + plans.READ_BACK_S:
            time.sleep(1)
            with self._busy:
                if (status := self._process.poll()) is not None:
                    self.note("crash", text=f"{self._name} ended by itself, with status {status}")
                    self._start()
        self._process.terminate()

    def leads(self) -> bool:
        text = self._log.read_bytes()[self._log_start :]
        return text.rfind(b'"elected"') > text.rfind(b'"term_ended"')

    def strike(self, fault: Fault, struck) -> None:
        action = fault.action
        if action in CUTS:
            return super().strike(fault, struck)
        if action == "fill":
            return self._fill(fault, struck)
        if action == "wipe after":
            sleep_until(fault.at + fault.seconds - 1)
            fault = fault._replace(seconds=1.0)
        elif action in ("wipe", "roll back") and not self._may_lose_disk(fault):
            action = "kill"
        with self._busy:
            struck(action)
            self._signal(signal.SIGSTOP if action == "pause" else signal.SIGKILL)
            time.sleep(fault.seconds)
            if action == "pause":
                return self._signal(signal.SIGCONT)
            self._process.wait()
            if action != "kill":
                self._disk.mkdir(parents=True, exist_ok=True)
                lost = self._disk.rename(self.folder / f"lost-{self._name}")
                if action == "roll back":
                    self._old_disk.rename(self._disk)
                shutil.rmtree(self._old_disk, ignore_errors=True)
                lost.rename(self._old_disk)
            self._start()

    def _fill(self, fault: Fault, struck) -> None:
        if shutil.disk_usage(self.folder).total > LARGEST_FILLED:
            return
        struck(fault.action)
        with self._filler.open("wb") as filler:
            while now() < fault.at + fault.seconds:
                for size in 2**28, 2**22, 2**12:
                    with contextlib.suppress(OSError):
                        while True:
                            os.posix_fallocate(filler.fileno(), filler.seek(0, os.SEEK_END), size)
                time.sleep(0.1)
        self._filler.unlink()

    def _may_lose_disk(self, fault: Fault) -> bool:
        while now() < fault.at + plans.DISK_PATIENCE_S / 2:
            nodes = json.loads(self.cotune("status", "--json").stdout)["cluster"]["nodes"]
            kin = [node for node in nodes if node["node"].startswith(self._kind)]
            if all(node["state"] == "serving" and not node["detail"] for node in kin):
                return now() < fault.at + plans.DISK_PATIENCE_S and self._old_disk.exists()
        return False

    def _copy_disk(self) -> None:
        sleep_until(self.plan.start + plans.WARM_UP_S)
        with self._busy:
            if self._disk.exists() and not self._old_disk.exists():
                self._signal(signal.SIGSTOP)
                subprocess.run(["cp", "-a", self._disk, self._old_disk], check=False)
                self._signal(signal.SIGCONT)
                # Or a loss of power after a roll back would take what the node believes is synced.
                subprocess.run(["find", self._old_disk, "-exec", "sync", "{}", "+"], check=False)

    def _start(self) -> None:
        with self._log.open("ab") as output:
            self._log_start = output.tell()
            command = self.command("node", self._name)
            self._process = subprocess.Popen(command, stderr=output, process_group=0)

    def _signal(self, how: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process.pid, how)


class PodHost(Host):
    def run(self) -> None:
        self._pod, self._workers, self._busy = PODS.index(self.number), {}, {}
        self._started = {}
        self.note("boot")
        # Forking from a server that has imported torch saves seconds at each restart.
        self._context = multiprocessing.get_context("forkserver")
        self._context.set_forkserver_preload(["torch._dynamo", "benchmarks.audit.client"])
        self._context.Process().start()
        in_background(self._count_bytes)
        in_background(self.suffer)
        for thread in [in_background(self._launch, job) for job in JOBS if self._pod in job.pods]:
            thread.join(self.plan.at(1) + plans.PATIENCE_S - now())
        for process in multiprocessing.active_children():
            process.join(plans.CALM_S)

    def strike(self, fault: Fault, struck) -> None:
        if fault.action in CUTS:
            return super().strike(fault, struck)
        name, rank = fault.worker
        for worker in list(self._workers):
            if worker[0] == name and rank in (None, worker[1]):
                in_background(self._strike_worker, worker, fault, struck)

    def _strike_worker(self, worker: tuple[str, int], fault: Fault, struck) -> None:
        how = {"kill": signal.SIGKILL, "term": signal.SIGTERM}.get(fault.action, signal.SIGSTOP)
        with self._busy[worker]:
            # A spare may still wait beside the process that it was to replace.
            processes = [each for each in self._started[worker] if each.is_alive()]
            if not processes:
                return
            _send(how, processes)
            struck(fault.action)
            for process in processes:
                facts = {"process": process.pid, "action": fault.action, "seconds": fault.seconds}
                self.note("signal", job=worker[0], rank=worker[1], **facts)
            if fault.action == "replace":
                self._start(*worker, beside=processes)
            time.sleep(fault.seconds)
            if how == signal.SIGSTOP:
                _send(signal.SIGCONT, processes)

    def _launch(self, job: plans.JobPlan) -> None:
        # A ticket needs every store, so those that must not be late are issued before any fault.
        is_revoked, ticket = job.name == plans.REVOKED, self.folder / job.name
        if job.begins and not is_revoked:
            sleep_until(self.plan.at(job.begins))
        while not ticket.exists():
            if is_revoked and now() > self.plan.at(plans.REVOKED_AT):
                return
            if (done := self.cotune("ticket", job.name, "--out", ticket)).returncode:
                self.note("no ticket", job=job.name, error=done.stderr[-2000:])
                time.sleep(1)
        sleep_until(self.plan.at(job.begins))
        ranks = [rank for rank, pod in enumerate(job.pods) if pod == self._pod]
        for thread in [in_background(self._keep, job, rank) for rank in ranks]:
            thread.join()

    def _keep(self, job: plans.JobPlan, rank: int) -> None:
        """Starts one rank again whenever it has ended badly, as systemd would."""
        worker, copy = (job.name, rank), self._copy_of(job)
        own_log = self.out / f"{job.name}-{rank}.jsonl"
        if own_log.exists() and '"kind": "finish"' in own_log.read_text():
            return  # It had ended before this host lost power.
        busy = self._busy[worker] = Lock()
        self._start(*worker)
        while (status := self._workers[worker].exitcode) != 0:
            if job.name == plans.REVOKED and now() > self.plan.at(job.ends):
                return
            with busy:
                has_ended = status is not None and not self._workers[worker].is_alive()
                if has_ended or copy != self._copy_of(job):
                    copy = self._copy_of(job)
                    self._start(*worker)
                    time.sleep(status == 1)
            time.sleep(0.1)

    def _copy_of(self, job: plans.JobPlan) -> int:
        return int(now() > self.plan.at(job.copied))

    def _start(self, name: str, rank: int, beside=()) -> None:
        from benchmarks.audit.client import work

        index = [job.name for job in JOBS].index(name)
        job = JOBS[index]
        environment = {
            "RANK": str(rank),
            "WORLD_SIZE": str(len(job.pods)),
            "MASTER_ADDR": self.plan.addresses[PODS[job.pods[0]]],
            "COTUNE_PORT": str(FIRST_LEAD_PORT + index + len(JOBS) * self._copy_of(job)),
            "COTUNE_POD": str(self._pod),
            "COTUNE_STASH": str(self.folder / "stash"),
            "COTUNE_TICKET": str(self.folder / name),
        }
        arguments = job, rank, self.plan, FIRST_GROUP + index, self.out, environment
        process = self._context.Process(target=work, args=arguments, daemon=True)
        process.start()
        self._started[name, rank] = [*beside, process]
        self._workers[name, rank] = process
        self.note("launch", job=name, rank=rank, process=process.pid, copy=self._copy_of(job))

    def _count_bytes(self) -> None:
        across = [host for host in PODS if host != self.number] + list(STORES if self._pod else ())
        addresses = ",".join(self.plan.addresses[host] for host in across)
        for group, job in enumerate(JOBS, FIRST_GROUP):
            rule = f'ip daddr {{ {addresses} }} meta skgid {group} counter name "n_{job.name}"'
            nft(f"add counter inet audit n_{job.name}\nadd rule inet audit counting {rule}")
        while True:
            began = now()
            listing = subprocess.check_output(["nft", "-j", "list counters table inet audit"])
            counters = [item["counter"] for item in json.loads(listing)["nftables"][1:]]
            sent = {counter["name"].removeprefix("n_"): counter["bytes"] for counter in counters}
            self.note("bytes", began=began, pod=self._pod, sent=sent)
            time.sleep(COUNT_EVERY_S)
