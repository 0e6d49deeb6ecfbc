"""Packs what a release writes. Run it with that release's Python, in its checkout:

python make.py format-1.tar.xz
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

# Garage keeps its folder's path, so the pack holds this one and none of the maker's.
FOLDER = Path("/tmp/cotune-release")
TRAIN = Path(__file__).with_name("train.py")
# Nodes write these afresh when they start. Garage would call the old ports in `peer_list`.
LEFT_OUT = ("*.log", "*.log.*", "*.pem", "*.sock", "garage.toml", "peer_list", "lock.mdb")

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


def main(pack):
    FOLDER.mkdir()
    cotune("up", "--detach")
    try:
        tuned = {"epochs": 3, "family": "toys", "checkpoint_every": 600}
        (FOLDER / "finished.json").write_bytes(launch("finished", tuned))
        launch("stopped", {"epochs": 3, "pin": [32, 1], "checkpoint_every": 0.5}, 13)
        cotune("export", "stopped", FOLDER / "export")
        time.sleep(5)  # The tuner's lessons are saved a little later.
    finally:
        cotune("down")
    cotune("simulate", "scenarios/small.toml", "--out", FOLDER / "simulated-history")
    grid = ["--bits", 32, "--bits", 2, "--accumulation", 1, "--max-batches", 40]
    cotune("record", "tiny-lm", "--out", FOLDER / "recording.csv", *grid)
    with tarfile.open(pack, "w:xz") as archive:
        for path in sorted(FOLDER.iterdir()):
            archive.add(path, path.name, filter=anonymous)
    shutil.rmtree(FOLDER)


if __name__ == "__main__":
    main(sys.argv[1])
