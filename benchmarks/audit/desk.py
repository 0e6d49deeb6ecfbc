"""The operator's host: it gives commands, and reads the ledger from each etcd member directly."""

import base64
import json
import random
import shutil
import subprocess
import time
import zlib

import msgspec
import safetensors.numpy

from benchmarks.audit.host import Host, in_background
from benchmarks.audit.plan import (
    CONTROLLERS,
    JOBS,
    KINDS,
    PATIENCE_S,
    PINS,
    REVOKED,
    REVOKED_AT,
    now,
    sleep_until,
)
from benchmarks.audit.samples import model_in
from cotune.cluster import find_cluster
from cotune.cluster.programs import etcd_programs

ETCD_PORT = 7403
READ_EVERY_S = 0.5
LAST_READS_S = 2.0
# Long enough for a version to be saved under it.
PIN_HELD_S = 5.0
# A fork that was cut short stays `forking`.
ENDED = "reached", "finished", "missed", "cancelled", "forked", "forking"


class Desk(Host):
    def run(self) -> None:
        self._tls = []
        certificates = find_cluster(self.folder).certificates()
        for flag, content in zip(("cacert", "cert", "key"), certificates, strict=True):
            (self.folder / flag).write_text(content)
            self._tls.append(f"--{flag}={self.folder / flag}")
        for member in CONTROLLERS:
            in_background(self._read_ledger, member)
        sleep_until(self.plan.start)
        threads = [in_background(work) for work in (self._steer, self._copy_out, self._revoke)]
        for thread in threads + [in_background(self._switch_kinds, job) for job in KINDS]:
            thread.join()
        self._read_back()
        time.sleep(LAST_READS_S)

    def _read_ledger(self, member: int) -> None:
        endpoint = f"--endpoints=https://{self.plan.addresses[member]}:{ETCD_PORT}"
        hasty = "--dial-timeout=1s", "--command-timeout=1s"
        tool = shutil.which("etcdctl") or etcd_programs("3.4").snapshot_tool
        command = [tool, endpoint, *self._tls, *hasty, "get", "--prefix", "data/entry/"]
        known = set()
        while True:
            began = now()
            answer = subprocess.run([*command, "--write-out=json"], capture_output=True)
            if answer.returncode == 0:
                items = [item["value"] for item in json.loads(answer.stdout).get("kvs", [])]
                entries = {item: decode(base64.b64decode(item)) for item in items}
                heads = {e["configuration"]["job"]: e["number"] for e in entries.values()}
                new = [entry for item, entry in entries.items() if item not in known]
                self.note("read", began=began, member=member, heads=heads, new=new)
                known = set(items)
            time.sleep(READ_EVERY_S)

    def _steer(self) -> None:
        draw = random.Random(self.plan.seed)
        while now() < self.plan.at(1):
            job = draw.choice(sorted(PINS))
            pin = pin_order(job, *draw.choice(PINS[job]), accumulation=draw.choice([1, 2, 4]))
            orders = [pin] * 6 + [(("unpin", job), job, None)] * 2
            orders += [(("freeze",), "frozen", True)] + [(("unfreeze",), "frozen", False)] * 3
            words, what, value = draw.choice(orders)
            if self._ask(*words, sets=what, to=value) and words[0] == "pin":
                time.sleep(PIN_HELD_S)
            self._ask("status")

    def _switch_kinds(self, job: str) -> None:
        draw = random.Random(f"{job} {self.plan.seed}")
        while now() < self.plan.at(1):
            words, _, value = pin_order(job, *draw.choice(KINDS[job]), accumulation=1)
            self._ask(*words, sets=job, to=value)
            time.sleep(PIN_HELD_S)

    def _revoke(self) -> None:
        sleep_until(self.plan.at(REVOKED_AT))
        while now() < self.plan.at(1):
            done = self.cotune("revoke", REVOKED)
            self.note("revoke", job=REVOKED, done=not done.returncode, error=done.stderr[-2000:])
            if not done.returncode:
                return

    def _copy_out(self) -> None:
        draw = random.Random(self.plan.seed)
        while now() < self.plan.at(1):
            job = draw.choice([job for job in JOBS if self.plan.at(job.begins) < now()]).name
            self._export(job, job)
            if draw.random() < 0.3:
                name = f"{job}-fork-{time.time_ns()}"
                self._ask("fork", job, "--name", name, "--out", self.folder / name)
            time.sleep(2)

    def _read_back(self) -> None:
        """Once the jobs have ended, every kept checkpoint must be there, and each fork's."""
        jobs = []
        while now() < self.plan.at(1) + PATIENCE_S:
            jobs = ((self._ask("status") or {}).get("fleet") or {}).get("jobs", [])
            if jobs and all(job["state"] in ENDED for job in jobs):
                break
            time.sleep(2)
        for job in jobs:
            name, source = job["name"], job["name"].partition("-")[0]
            self.note("state", job=name, state=job["state"])
            reads = [in_background(self._export, name, source, s) for s in job["checkpoints"]]
            for thread in reads:
                thread.join()

    def _export(self, name: str, source: str, step: int | None = None) -> None:
        folder = self.folder / f"export-{name}-{time.time_ns()}"
        began, which = now(), () if step is None else ("--step", step)
        if answer := self._ask("export", name, folder, *which, must=step is not None):
            weights = safetensors.numpy.load_file(folder / "model.safetensors")["weight"]
            facts = {"began": began, "newest": step is None, "step": answer["round"]}
            shards = map(safetensors.numpy.load_file, folder.glob("*.shard"))
            latest = next((shard["latest.0"] for shard in shards if "latest.0" in shard), weights)
            facts |= model_in(weights, latest)
            shutil.rmtree(folder)
            self.note("export", name=name, job=source, **facts)

    def _ask(self, *words: object, **facts: object) -> dict | None:
        began, done = now(), self.cotune(*words, "--json")
        answer = json.loads(done.stdout) if done.returncode == 0 else None
        said = {"words": list(map(str, words)), "answer": answer, "error": done.stderr[-2000:]}
        self.note("command", began=began, **said, **facts)
        return answer


def pin_order(job: str, bits: float, landing: str, accumulation: int) -> tuple[tuple, str, list]:
    """The command's words, what it sets, and to what."""
    words = "pin", job, "--bits", bits, "--accumulation", accumulation
    return (
        (*words, *(("--landing", landing) if landing else ())),
        job,
        [bits, accumulation, landing],
    )


def decode(value: bytes) -> dict:
    if value.startswith(b"z"):
        value = zlib.decompress(value[1:])
    return msgspec.msgpack.decode(value[1:])
