"""Adds a store node, or drains one, while jobs train. The nodes tell each other."""

import asyncio
import contextlib
import dataclasses
import os
import shutil
from collections.abc import Callable

import tomlkit
from msgspec.structs import replace
from pydantic import ValidationError

from cotune.cluster.calls import NodeReport, TellMembers, Unreachable, gather_reports
from cotune.cluster.files import drafting
from cotune.cluster.folder import FILE_NAME, check_file, find_cluster, free_port
from cotune.cluster.model import Cluster, Node
from cotune.cluster.schema import FEWEST_STORES, StoreTable
from cotune.cluster.status import as_it_runs
from cotune.core.errors import CotuneError, InputError
from cotune.storage.checkpoints.nodes.directory import Directory, State
from cotune.transport.hosts import is_local, is_loopback

_POLL_S = 0.5
_TIMEOUT_S = 5.0


async def add_store(
    cluster: Cluster, host: str, port: int | None, pod: int | None
) -> tuple[Cluster, Node]:
    """Writes it into this host's cluster file. Once started, it makes itself known."""
    cluster = await _running(cluster)
    try:
        port = port or (free_port() if is_loopback(host) else StoreTable().port)
        table = StoreTable(host=host, port=port, pod=pod)
    except ValidationError as error:
        [first, *_] = error.errors()
        raise InputError(f"--{first['loc'][0]}: {first['msg']}") from None
    if not is_local(table.host):
        raise InputError(f"{table.host} is no address of this machine; run this on the new node's")
    tables = cluster.file.stores
    # So that the command can be repeated.
    if not any(each.address == table.address and not each.removed for each in tables):
        tables = (*tables, table)
    number = max(n for n, each in enumerate(tables) if each.address == table.address)
    _check_pods(cluster, tables, number)
    _write_stores(cluster, tables)
    return find_cluster(cluster.folder), Node("store", number)


def _check_pods(cluster: Cluster, tables: tuple[StoreTable, ...], number: int) -> None:
    file = cluster.file.model_copy(update={"stores": tables})
    members = dataclasses.replace(cluster, file=file).store_members
    if members[number] not in Directory(members).counted:
        raise InputError(
            f"give --pod: the store spans pods, and no pod's `hosts` lists {tables[number].host},"
            " so nobody could tell which copies are in two"
        )


async def drain(cluster: Cluster, name: str, is_lost: bool, say: Callable[[str], None]) -> None:
    """Returns once the others hold all that it had, and it is no longer a member."""
    cluster = await _running(cluster)
    if (node := cluster.node(name)).kind != "store":
        raise InputError(f"only a store node can be drained, not {node}")
    members = cluster.store_members
    staying = [Node("store", each.number) for each in members if each.state == State.ACTIVE]
    reports = await gather_reports(cluster, staying, _TIMEOUT_S)
    told = (each for report in reports for each in getattr(report, "stores", ()))
    leaving = {node.number} | {each.number for each in told if each.state != State.ACTIVE}
    if len(staying := [each for each in staying if each.number not in leaving]) < FEWEST_STORES:
        raise InputError(f"{FEWEST_STORES} store nodes must stay; first run `cotune add-store`")

    async def tell(state: State) -> list[NodeReport | Unreachable]:
        request = TellMembers((replace(members[node.number], state=state, version=-1),))
        return await gather_reports(cluster, [node, *staying], _TIMEOUT_S, request)

    said = ""
    while why := _unfinished(node, staying, await tell(State.DRAINING), is_lost):
        if why != said:
            say(said := why)
        await asyncio.sleep(_POLL_S)
    while not any(isinstance(each, NodeReport) for each in (await tell(State.REMOVED))[1:]):
        await asyncio.sleep(_POLL_S)
    tables = list(cluster.file.stores)
    tables[node.number] = tables[node.number].model_copy(update={"removed": True})
    _write_stores(cluster, tuple(tables))


def _unfinished(
    node: Node, staying: list[Node], reports: list[NodeReport | Unreachable], is_lost: bool
) -> str:
    own, *others = (
        Unreachable(it.detail) if isinstance(it, NodeReport) and it.is_broken else it
        for it in reports
    )
    if isinstance(own, NodeReport) and own.objects:
        return f"{node} has {own.objects} objects left."
    if isinstance(own, Unreachable) and not is_lost:
        return f"Waiting for {node}, which does not serve. If it is lost for good, give --lost."
    for other, report in zip(staying, others, strict=True):
        # Only what a lost node held is unknown, and so only then must all be asked.
        if isinstance(report, Unreachable) and isinstance(own, Unreachable):
            return f"Waiting for {other}, which may have the last copy of something."
        if isinstance(report, NodeReport) and node.number not in report.whole_without:
            return f"Waiting for {other} to make the copies that are missing."
    return ""


async def _running(cluster: Cluster) -> Cluster:
    """With most nodes' word, as this host's file may not know of the last that was added."""
    if cluster.file.checkpoints.s3:
        raise InputError("this cluster keeps its checkpoints in your own S3 service")
    cluster, reports = await as_it_runs(cluster)
    stores = [reports[node] for node in cluster.nodes_of("store")]
    if 2 * sum(isinstance(each, NodeReport) for each in stores) < len(stores):
        raise CotuneError("most store nodes do not answer; see `cotune status`")
    return cluster


def _write_stores(cluster: Cluster, tables: tuple[StoreTable, ...]) -> None:
    """The file keeps its comments and its owner, and changes only if the result is sound."""
    path = cluster.folder / FILE_NAME
    document = tomlkit.parse(path.read_text("utf-8-sig"))
    written = document["stores"]
    assert isinstance(written, list)
    for number, table in enumerate(tables):
        keys = {"host": table.host} | table.model_dump(exclude_defaults=True)
        if number == len(written):
            written.append(keys)
        elif StoreTable(**written[number]) != table:
            written[number].update(keys | {"port": table.port})
    with drafting(path) as draft:
        draft.write_text(tomlkit.dumps(document), "utf-8")
        try:
            check_file(draft)
        except InputError as error:
            raise InputError(str(error).replace(str(draft), str(path))) from None
        shutil.copymode(path, draft)
        with contextlib.suppress(PermissionError):
            os.chown(draft, path.stat().st_uid, path.stat().st_gid)
