"""A replica whose controller is a scribe: while it leads it appends numbered keys to the ledger.

Run as `scribe.py FOLDER NODE [--silent]`. Each write that it is told is saved goes into a journal
outside the node's disk, so the journals are the truth that the ledger is checked against.
"""

import asyncio
import contextlib
import json
import secrets
import sys
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from cotune.cluster import Cluster, Node, find_cluster
from cotune.cluster.calls import answer_calls
from cotune.cluster.files import make_folder
from cotune.cluster.ledger_supervisor import LedgerSupervisor
from cotune.cluster.programs import ensure_programs
from cotune.cluster.tasks import race, until_told_to_stop
from cotune.controller.logs import configure_logs
from cotune.core.transactions import Outcome, Transaction
from cotune.storage.ledger import Ledger

PAUSE_S = 0.02
Write = dict[str, Any]


async def write_while_leading(cluster: Cluster, replica: int) -> None:
    ledger = Ledger(cluster.ledger, replica)
    with (cluster.folder / f"saved-{replica}.jsonl").open("a", buffering=1) as journal:
        while True:
            term = await ledger.campaign(replica)
            while True:
                last = term.values.get("last")
                number, value = int(last or 0) + 1, secrets.token_hex(8)
                put = {"last": b"%d" % number, f"log/{number}": value.encode()}
                if await term.commit(Transaction(number, {"last": last}, put)) != Outcome.SAVED:
                    break
                line = {"at": time.time(), "replica": replica, "term": term.number}
                print(json.dumps(line | {"number": number, "value": value}), file=journal)
                await asyncio.sleep(PAUSE_S)
            term.resign()


def saved_writes(folder: Path) -> list[Write]:
    lines = [
        line for path in folder.rglob("saved-*.jsonl") for line in path.read_text().split("\n")[:-1]
    ]
    return sorted(map(json.loads, lines), key=lambda write: write["at"])


def lost_writes(writes: Iterable[Write], values: Mapping[str, bytes]) -> list[Write]:
    return [w for w in writes if values.get(f"log/{w['number']}") != w["value"].encode()]


async def main(cluster: Cluster, node: Node, silent: bool) -> None:
    make_folder(cluster.home(node))
    configure_logs(node=str(node))
    await ensure_programs(cluster.file.etcd)
    supervisor = LedgerSupervisor(cluster, node.number)
    with contextlib.closing(await answer_calls(cluster, node, supervisor.answer)):
        writing = [] if silent else [write_while_leading(cluster, node.number)]
        await race(supervisor.run(), *writing, until_told_to_stop())


if __name__ == "__main__":
    found = find_cluster(Path(sys.argv[1]))
    asyncio.run(main(found, found.node(sys.argv[2]), "--silent" in sys.argv))
