"""The ledger as one file: an etcd snapshot, a page that says whose it is, and their SHA-256.

etcd reads no page past those of its database. Releases up to 0.3.0 added none.
"""

import asyncio
import hashlib
import os
import time
from collections.abc import Collection, Sequence
from pathlib import Path

import grpc
from aetcd import rpc

from cotune.cluster.calls import NodeReport, Unreachable, gather_reports
from cotune.cluster.copies import LedgerCopies, revision_of
from cotune.cluster.files import drafting, hold_lock, make_folder
from cotune.cluster.folder import first_controller
from cotune.cluster.model import Cluster, Node
from cotune.cluster.programs import ensure_programs
from cotune.core.errors import CotuneError, InputError
from cotune.storage.ledger.members import Members
from cotune.storage.ledger.seat import read_seat
from cotune.storage.rejoin import Phase

_QUORUM_TIMEOUT_S = 10.0
_SNAPSHOT_TIMEOUT_S = 600.0
_DIGEST_BYTES = 32
_BLOCK_BYTES = 1 << 20
_LABEL, _LABEL_BYTES = b"a backup of the cotune cluster ", 4096


async def back_up(cluster: Cluster, path: Path) -> int:
    """Write every write saved so far to `path`, while the cluster runs; return its size."""
    members = Members(cluster.ledger)
    try:
        # The member that answers this has applied all that was saved before.
        async with asyncio.timeout(_QUORUM_TIMEOUT_S):
            await read_seat(members)
        snapshot = members.preferred.maintenance.Snapshot
        with drafting(path) as draft, draft.open("wb") as file:
            async for part in snapshot(rpc.SnapshotRequest(), timeout=_SNAPSHOT_TIMEOUT_S):
                file.write(part.blob)
            file.flush()
            digest = _verify(draft)
            digest.update(label := _label(cluster))
            file.seek(-_DIGEST_BYTES, os.SEEK_END)
            file.write(label + digest.digest())
    except TimeoutError:
        raise CotuneError("no majority of the ledger's replicas answers") from None
    except grpc.RpcError as error:
        raise CotuneError(f"the ledger stopped sending its snapshot: {error.details()}") from None
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from None
    finally:
        await members.close()
    return path.stat().st_size


async def restore(
    cluster: Cluster, local: Sequence[Node], path: Path, discard: bool, lost: Collection[Node] = ()
) -> None:
    """Put a backup on a stopped replica's disk, as a copy that outranks all but those `lost`."""
    node = first_controller(local)
    _verify(path)
    _require_own(cluster, path)
    await ensure_programs(cluster.file.etcd, cluster.controllers)
    await revision_of(path, cluster.file.etcd)
    make_folder(cluster.home(node))
    with hold_lock(cluster.lock(node), str(node)):
        copies = LedgerCopies(cluster.disk(node))
        reports = await gather_reports(cluster, cluster.nodes_of("controller"))
        others = [each.ledger for each in reports if isinstance(each, NodeReport) and each.ledger]
        for each, report in zip(cluster.nodes_of("controller"), reports, strict=True):
            if isinstance(report, Unreachable) and each not in (*local, *lost):
                raise InputError(
                    f"{each} does not answer, and its ledger might outrank the backup. Start it"
                    f" first; or if its disk is lost for good, give --without {each}"
                )
        if not discard:
            await _require_no_ledger(cluster, local, reports)
        here = (
            LedgerCopies(cluster.disk(each)).promised for each in local if each.kind == node.kind
        )
        # The clock is a second line of defence, should a lost disk turn up again.
        epochs = [*here, *(report.epoch for report in others), int(time.time())]
        copies.adopt(path, max(epochs) + 1)


async def _require_no_ledger(
    cluster: Cluster, local: Sequence[Node], reports: Sequence[NodeReport | Unreachable]
) -> None:
    for node, report in zip(cluster.nodes_of("controller"), reports, strict=True):
        if isinstance(report, NodeReport) and report.ledger:
            has_ledger = bool(report.ledger.position) or report.ledger.phase is not Phase.STOPPED
        elif node in local:
            has_ledger = (
                await LedgerCopies(cluster.disk(node)).position(cluster.file.etcd) is not None
            )
        else:
            raise InputError(
                f"{node} does not answer, and may still have a ledger; give --discard-current too"
            )
        if has_ledger:
            raise InputError(
                f"{node} still has a ledger, and a restore would discard all that was saved since"
                " the backup; give --discard-current if that is what you want"
            )


def _label(cluster: Cluster) -> bytes:
    return (_LABEL + cluster.lasting_key("backup-label").hex().encode()).ljust(_LABEL_BYTES)


def _require_own(cluster: Cluster, path: Path) -> None:
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - _LABEL_BYTES - _DIGEST_BYTES))
        label = file.read(_LABEL_BYTES)
    if label.startswith(_LABEL) and label != _label(cluster):
        raise InputError(
            f"{path} is a backup of another cluster than the one in {cluster.folder}, or that"
            " folder's `secret` is not the one that was kept with it"
        )


def _verify(path: Path) -> "hashlib._Hash":
    """Returns the hash of all but its last bytes, which repeat that."""
    digest = hashlib.sha256()
    try:
        with path.open("rb") as file:
            left = os.fstat(file.fileno()).st_size - _DIGEST_BYTES
            while left > 0 and (block := file.read(min(left, _BLOCK_BYTES))):
                digest.update(block)
                left -= len(block)
            whole = file.read(_DIGEST_BYTES) == digest.digest()
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from None
    if not whole:
        raise InputError(f"{path} is damaged, or is not a backup from `cotune backup`")
    return digest
