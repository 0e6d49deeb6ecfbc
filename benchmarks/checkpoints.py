"""Checkpoint throughput on three real store nodes on loopback, and the time to heal a wiped one.

python -m benchmarks.checkpoints --shard-mb 64 --shards 16
"""

import argparse
import asyncio
import json
import os
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))

from cotune.cluster import issue_ticket
from cotune.storage.checkpoints import Store
from rigs.cluster import Rig


async def timed(work):
    began = time.monotonic()
    return await work, time.monotonic() - began


async def measure(rig, options):
    await rig.start()
    access = (await issue_ticket(rig.cluster, "benchmark")).store
    result = {}
    for step, ranks in enumerate((1, options.shards), 1):
        blobs = [os.urandom(int(options.shard_mb * 10**6)) for _ in range(ranks)]
        puts = (Store(access).put(1, step, blob) for blob in blobs)
        shards, put_s = await timed(asyncio.gather(*puts))
        copies, get_s = await timed(asyncio.gather(*(Store(access).get(s) for s in shards)))
        assert copies == blobs
        megabytes = options.shard_mb * ranks
        speeds = {"put_mb_s": round(megabytes / put_s), "get_mb_s": round(megabytes / get_s)}
        result[f"{ranks}_at_once"] = speeds
    rig[0].kill()
    rig[0].wipe()
    _, heal_s = await timed(rig.start())
    healed = sum(path.stat().st_size for path in (rig[0].disk / "data").rglob("*"))
    assert healed >= options.shard_mb * 10**6 * (options.shards + 1), "it serves, but lacks data"
    return result | {"healed_mb": healed // 10**6, "heal_s": round(heal_s, 1)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shard-mb", type=float, default=64)
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="cotune-checkpoints-") as folder,
        Rig(Path(folder), "store") as rig,
    ):
        result = asyncio.run(measure(rig, options))
    print(json.dumps(result, indent=None if options.json else 2))


if __name__ == "__main__":
    main()
