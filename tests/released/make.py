"""Packs what a release writes. Run it with that release's Python, in its checkout:

python make.py format-1.tar.xz    # 0.1.0
python make.py format-2.tar.xz    # 0.2.0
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
# Nodes write these afresh when they start. Garage keeps the old ports in `peer_list`, and the old
# folder's path in `data_layout`.
LEFT_OUT = ("*.log", "*.log.*", "*.pem", "*.sock", "*.pid", "garage.toml", "lock.mdb")
LEFT_OUT += ("peer_list", "data_layout")
SIMULATED_EVENTS = 2500

ENVIRONMENT = os.environ | {"COTUNE_CLUSTER": str(FOLDER / "cluster"), "OMP_NUM_THREADS": "1"}


def cotune(*arguments):
    command = [sys.executable, "-m", "cotune", *map(str, arguments)]
    subprocess.run(command, env=ENVIRONMENT, check=True)


def launch(job, *arguments):
    """Two workers in two pods. Returns what rank 0 printed."""
    ticket = FOLDER / "tickets" / job
    ticket.parent.mkdir(exist_ok=True)
    cotune("ticket", job, "--out", ticket)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    shared = ENVIRONMENT | {
        "WORLD_SIZE": "2",
        "MASTER_ADDR": "127.0.0.1",
        "COTUNE_PORT": str(port),
        "COTUNE_TICKET": str(ticket),
        "COTUNE_HISTORY": str(FOLDER / "live-history"),
    }
    command = [sys.executable, TRAIN, json.dumps(arguments)]
    lead, other = (
        subprocess.Popen(command, env=shared | {"RANK": r, "COTUNE_POD": r}, stdout=subprocess.PIPE)
        for r in "01"
    )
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


def main(pack):
    FOLDER.mkdir()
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
    write(pack)


def write(pack):
    history = FOLDER / "simulated-history" / "simulator.jsonl"
    history.write_text("".join(history.read_text().splitlines(True)[:SIMULATED_EVENTS]))
    with tarfile.open(pack, "w:xz", preset=9) as archive:
        for path in sorted(FOLDER.iterdir()):
            archive.add(path, path.name, filter=anonymous)
    shutil.rmtree(FOLDER)


if __name__ == "__main__":
    main(sys.argv[1])
