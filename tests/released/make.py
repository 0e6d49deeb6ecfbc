"""Packs what a release writes. Run it with that release's Python, in its checkout:

python make.py format-1.tar.xz    # 0.1.0
python make.py format-2.tar.xz    # 0.2.0
python make.py release-0.3.0.tar.xz
python make.py release-0.4.0.tar.xz
python make.py release-0.5.0.tar.xz
python make.py release-0.5.1.tar.xz
"""

import json
import os
import shutil
import socket
import subprocess
import sys
import tarfile
import time
from pathlib import Path

FOLDER = Path("/tmp/cotune-release")
TRAIN = Path(__file__).with_name("train.py")
SCRIPTS_0_4 = Path(__file__).with_name("scripts_0_4.py")
# Nodes write these afresh when they start. Garage keeps the old ports in `peer_list`, and the old
# folder's path in `data_layout`.
LEFT_OUT = ("*.log", "*.log.*", "*.pem", "*.sock", "*.pid", "garage.toml", "lock.mdb")
LEFT_OUT += ("peer_list", "data_layout", "reserve")
SIMULATED_EVENTS = 2500

ENVIRONMENT = os.environ | {"COTUNE_CLUSTER": str(FOLDER / "cluster"), "OMP_NUM_THREADS": "1"}
ROOT = str(Path(__file__).resolve().parents[2])


def cotune(*arguments):
    command = [sys.executable, "-m", "cotune", *map(str, arguments)]
    subprocess.run(command, env=ENVIRONMENT, check=True)


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return str(probe.getsockname()[1])


def start(job, *arguments, script=TRAIN, pods="01", **variables):
    """Two workers."""
    ticket = FOLDER / "tickets" / job
    ticket.parent.mkdir(exist_ok=True)
    cotune("ticket", job, "--out", ticket)
    shared = ENVIRONMENT | {
        "WORLD_SIZE": "2",
        "MASTER_ADDR": "127.0.0.1",
        "MASTER_PORT": free_port(),
        "COTUNE_PORT": free_port(),
        "COTUNE_TICKET": str(ticket),
        "COTUNE_HISTORY": str(FOLDER / "live-history"),
        "COTUNE_STASH": str(FOLDER / "stash"),
        **variables,
    }
    command = [sys.executable, script, json.dumps(arguments)]
    return [
        subprocess.Popen(command, env=shared | {"RANK": r, "COTUNE_POD": p}, stdout=subprocess.PIPE)
        for r, p in zip("01", pods, strict=True)
    ]


def launch(job, *arguments):
    """Returns what rank 0 printed."""
    lead, other = start(job, *arguments)
    printed = lead.communicate()[0]
    other.kill()
    other.wait()
    return printed


def anonymous(member):
    if any(Path(member.name).match(pattern) for pattern in LEFT_OUT):
        return None
    return member.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)


def more_of_format_2():
    """Jobs under settings that 0.1.0 lacked, and backups that know little of the job "long"."""
    often = {"epochs": 3, "checkpoint_every": 0.5}
    launch("low-rank", often | {"pin": [0.25, 1]}, 13)
    launch("local", often | {"pin": [8, 1, 2]}, 5)
    pin = ["pin", "steered", "--accumulation", "1", "--bits"]
    pins = [[2, *pin, "0.25"], [16, *pin, "8", "--local-steps", "2"]]
    launch("steered", {"epochs": 4, "family": "toys", "checkpoint_every": 600}, None, pins)
    for job in ("low-rank", "local"):
        cotune("export", job, FOLDER / f"export-{job}")
    cotune("backup", FOLDER / "before.backup")
    backup = [[10, "backup", str(FOLDER / "midway.backup")]]
    (FOLDER / "long.json").write_bytes(launch("long", often | {"pin": [32, 1]}, None, backup))


def release_0_3():
    """A stopped job; a name that is used twice, with backups of its first job; and a stash."""
    from cotune.cluster.files import lock_holder

    often = {"epochs": 3, "pin": [32, 1], "checkpoint_every": 0.5}
    cotune("up", "--detach")
    try:
        launch("stopped", often, 13)
        cotune("export", "stopped", FOLDER / "export")
        launch("reused", {"epochs": 4, "pin": [32, 1]})
        cotune("backup", FOLDER / "before.backup")
        cotune("delete", "reused")
        cotune("backup", FOLDER / "deleting.backup")
        time.sleep(5)  # The store is emptied in the background.
        cotune("fork", "stopped", "--name", "reused", "--out", FOLDER / "tickets" / "reused")
        (FOLDER / "reused.json").write_bytes(launch("reused", {"epochs": 3, "pin": [32, 1]}))
        workers = start("stashed", often | {"checkpoint_every": 600}, None, [[7, "down"]])
        while lock_holder(FOLDER / "cluster" / "up.pid"):
            time.sleep(0.1)
        for worker in workers:
            worker.terminate()
        for worker in workers:
            worker.wait()
    finally:
        cotune("down")
    shutil.rmtree(FOLDER / "live-history")


def preempted(script, jobs, exports, in_one_pod=(), over=()):
    """Jobs that were stopped in mid-epoch, and how each rank ends when the release resumes."""

    def printed(job, *arguments, **variables):
        pods = "00" if arguments[0] in in_one_pod else "01"
        workers = start(job, *arguments, script=script, pods=pods, PYTHONPATH=ROOT, **variables)
        return [worker.communicate()[0] for worker in workers]

    def results(*arguments, **variables):
        return [json.loads(text.splitlines()[-1]) for text in printed(*arguments, **variables)]

    stopped = FOLDER.with_name("cotune-release-stopped")
    cotune("up", "--detach")
    try:
        stashed = [job for job in jobs if job.endswith("stashed")]
        for job in (job for job in jobs if job not in stashed):
            printed(job, job, 17, COTUNE_GRACE="10")
        if "cancelled" in jobs:
            cotune("cancel", "cancelled")
        for name, job in exports.items():
            cotune("export", job, FOLDER / name)
        cotune("backup", FOLDER / "stopped.backup")
        for job in stashed:  # Each takes the cluster down.
            cotune("down")
            cotune("up", "--detach")
            printed(job, job, 17, COTUNE_GRACE="10")
        cotune("down")
        shutil.copytree(FOLDER, stopped, ignore=shutil.ignore_patterns("*.sock"))
        cotune("up", "--detach")
        ends = {job: results(job, job) for job in jobs if job not in over}
        for name, job in exports.items():
            ends[name] = results(name, job, COTUNE_RESUME=str(FOLDER / name))
    finally:
        cotune("down")
    shutil.rmtree(FOLDER)
    stopped.rename(FOLDER)
    (FOLDER / "ends.json").write_text(json.dumps(ends))
    shutil.copytree("examples", FOLDER / "examples", ignore=shutil.ignore_patterns("__pycache__"))


def release_0_4():
    jobs = "stateful", "sampled", "streamed", "hugging-face", "lightning", "stashed"
    preempted(SCRIPTS_0_4, jobs, {"export": "stateful"})


def release_0_5():
    sys.path.insert(0, ROOT)
    from tests.released import scripts_0_5 as scripts

    exports = {"export": "stateful", "export-sharded": "fsdp"}
    preempted(scripts.__file__, scripts.JOBS, exports, scripts.SHARDED)


def release_0_5_1():
    sys.path.insert(0, ROOT)
    from tests.released import scripts_0_5_1 as scripts

    exports = {"export": "stateful", "export-streamed": "streamed"}
    preempted(scripts.__file__, scripts.JOBS, exports, over=scripts.OVER)


RELEASES = {
    "release-0.3.0.tar.xz": release_0_3,
    "release-0.4.0.tar.xz": release_0_4,
    "release-0.5.0.tar.xz": release_0_5,
    "release-0.5.1.tar.xz": release_0_5_1,
}


def main(pack):
    FOLDER.mkdir()
    if make := RELEASES.get(Path(pack).name):
        make()
        return write(pack)
    cotune("up", "--detach")
    try:
        tuned = {"epochs": 3, "family": "toys", "checkpoint_every": 600}
        (FOLDER / "finished.json").write_bytes(launch("finished", tuned))
        launch("stopped", {"epochs": 3, "pin": [32, 1], "checkpoint_every": 0.5}, 13)
        cotune("export", "stopped", FOLDER / "export")
        if Path(pack).name != "format-1.tar.xz":
            more_of_format_2()
        time.sleep(5)  # The tuner's lessons are saved a little later.
    finally:
        cotune("down")
    cotune("simulate", "scenarios/small.toml", "--out", FOLDER / "simulated-history")
    grid = ["--bits", 32, "--bits", 2, "--accumulation", 1, "--max-batches", 40]
    cotune("record", "tiny-lm", "--out", FOLDER / "recording.csv", *grid)
    history = FOLDER / "simulated-history" / "simulator.jsonl"
    history.write_text("".join(history.read_text().splitlines(True)[:SIMULATED_EVENTS]))
    write(pack)


def write(pack):
    with tarfile.open(pack, "w:xz", preset=9) as archive:
        for path in sorted(FOLDER.iterdir()):
            archive.add(path, path.name, filter=anonymous)
    shutil.rmtree(FOLDER)


if __name__ == "__main__":
    main(sys.argv[1])
