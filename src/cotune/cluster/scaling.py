"""Adds a store node, or drains one, while jobs train. The nodes tell each other."""

import asyncio
import contextlib
import dataclasses
import os
import shutil
from collections import Counter
from collections.abc import Callable

import tomlkit
from msgspec.structs import replace
from pydantic import ValidationError

from cotune.cluster.calls import NodeReport, TellMembers, Unreachable, gather_reports
from cotune.cluster.files import drafting
from cotune.cluster.folder import FILE_NAME, check_file, find_cluster, free_port
from cotune.cluster.model import Cluster, Node
from cotune.cluster.schema import StoreTable
from cotune.cluster.status import as_it_runs, as_told
from cotune.cluster.store.membership import why_it_must_stay
from cotune.core.errors import CotuneError, InputError
from cotune.storage.checkpoints.nodes.directory import Directory, State, merged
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
    earlier = next((each.pod for each in cluster.store_members if each.number == number), None)
    if None not in (pod, earlier) and pod != earlier:
        raise InputError(f"store:{number} is there already, in another pod; edit {FILE_NAME}")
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
    cluster = await _running(cluster, half_will_do=True)
    if (node := cluster.node(name)).kind != "store":
        raise InputError(f"only a store node can be drained, not {node}")
    _require_spare(cluster, node)
    # Drains that begin together all ask the same node first, which takes them one at a time.
    asking = TellMembers(cluster.told, may_drain=node.number)
    for first in sorted(set(cluster.nodes_of("store")) & set(cluster.counted)):
        [answer] = await gather_reports(cluster, [first], _TIMEOUT_S, asking)
        if isinstance(answer, NodeReport):
            break
    else:
        raise CotuneError("no store node answers; see `cotune status`")
    _require_spare(cluster := as_told(cluster, [answer]), node)

    async def tell(state: State) -> dict[Node, NodeReport | Unreachable]:
        """It follows the adds, drains and overrides that come meanwhile."""
        nonlocal cluster
        leaving = replace(cluster.store_members[node.number], state=state, version=-1)
        nodes = [node, *sorted(set(_staying(cluster, node)) & set(cluster.counted))]
        request = TellMembers((*cluster.told, leaving))
        reports = await gather_reports(cluster, nodes, _TIMEOUT_S, request)
        cluster = as_told(cluster, reports)
        return dict(zip(nodes, reports, strict=True))

    said = ""
    while why := _unfinished(node, await tell(State.DRAINING), is_lost):
        if why != said:
            say(said := why)
        await asyncio.sleep(_POLL_S)
    while not any(
        isinstance(report, NodeReport) and other != node
        for other, report in (await tell(State.REMOVED)).items()
    ):
        await asyncio.sleep(_POLL_S)
    tables = list(cluster.file.stores)
    tables[node.number] = tables[node.number].model_copy(update={"removed": True})
    try:
        _write_stores(cluster, tuple(tables))
    except InputError as error:
        say(f"{error}\nCopy a newer {FILE_NAME} here, and give {node} `removed = true` in it.")


def _require_spare(cluster: Cluster, node: Node) -> None:
    if why := why_it_must_stay(merged(cluster.store_members, cluster.told), node.number):
        raise InputError(f"{why}; first run `cotune add-store`")


def _staying(cluster: Cluster, drained: Node) -> list[Node]:
    return [node for node in cluster.staying if node != drained]


def _unfinished(node: Node, reports: dict[Node, NodeReport | Unreachable], is_lost: bool) -> str:
    others = {
        each: Unreachable(it.detail) if isinstance(it, NodeReport) and it.is_broken else it
        for each, it in reports.items()
    }
    own = others.pop(node)
    if isinstance(own, NodeReport) and own.objects:
        return f"{node} has {own.objects} objects left."
    if isinstance(own, Unreachable) and not is_lost:
        return f"Waiting for {node}, which does not serve. If it is lost for good, give --lost."
    for other, report in others.items():
        # Only what a lost node held is unknown, and so only then must all be asked.
        if isinstance(report, Unreachable) and isinstance(own, Unreachable):
            return (
                f"Waiting for {other}, which may have the last copy of something. If it is lost"
                f" too, run `cotune override {other}`."
            )
        if isinstance(report, NodeReport) and node.number not in report.whole_without:
            return f"Waiting for {other} to make the copies that are missing."
    return ""


async def _running(cluster: Cluster, half_will_do: bool = False) -> Cluster:
    """With most nodes' word, as this host's file may not know of the last that was added."""
    if cluster.file.checkpoints.s3:
        raise InputError("this cluster keeps its checkpoints in your own S3 service")
    cluster, reports = await as_it_runs(cluster)
    margins = Counter[str]()
    for node in cluster.counted:
        margins[node.kind] += 1 if isinstance(reports[node], NodeReport) else -1
    # The replicas break a tie, or both sides of a cut could give out the same number.
    if (margins["store"], half_will_do or margins["controller"] > 0) < (0, True):
        raise CotuneError(
            "too few store nodes answer; see `cotune status`, and override those that are lost"
        )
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
