"""What an operator asks of a running cluster."""

import asyncio
import time
from collections.abc import Collection

from msgspec.structs import replace

from cotune.cluster.calls import (
    Excuse,
    NodeReport,
    Unreachable,
    call,
    gather_reports,
)
from cotune.cluster.files import lock_holder
from cotune.cluster.model import Cluster, Node, S3Key
from cotune.cluster.peer_releases import releases_in
from cotune.cluster.revoking import revoked_jobs
from cotune.cluster.status import (
    as_it_runs,
    can_go_on_without,
    health,
    supervised_reports,
    with_running_stores,
)
from cotune.cluster.store.membership import saved_members, with_saved_stores
from cotune.core.errors import CotuneError, InputError
from cotune.core.messages import JOB
from cotune.core.overrides import NO_OVERRIDES, Overrides
from cotune.core.releases import UNNAMED
from cotune.core.tickets import FORMAT_WITH_TERMS, TICKET_FORMAT, Ticket
from cotune.storage.checkpoints import Store, StoreError

MAX_JOB_NAME = 100
READY_TIMEOUT_S = 120.0

_POLL_S = 0.2
_SAVING_S = 10.0
_TICKET_TIMEOUT_S = 90.0


class NotReady(CotuneError):
    """The message says how each node is."""


async def wait_until_ready(
    cluster: Cluster, timeout: float = READY_TIMEOUT_S, started: Collection[Node] | None = None
) -> bool:
    """Return True once every controller and store node serves.

    If only some were `started` here, return False once those answer and others do not.
    """
    deadline = time.monotonic() + timeout
    while not all(map(_is_ready, (reports := await supervised_reports(cluster)).values())):
        silent = {node for node, report in reports.items() if isinstance(report, Unreachable)}
        if started is not None and silent and silent.isdisjoint(started):
            return False
        if time.monotonic() > deadline:
            lines = (await health(cluster)).lines()
            raise NotReady("\n".join([f"the cluster is not ready after {timeout:g} s:", *lines]))
        await asyncio.sleep(_POLL_S)
    return True


async def wait_until_serving(cluster: Cluster, node: Node, timeout: float) -> None:
    deadline = time.monotonic() + timeout
    while not _is_ready(report := (await gather_reports(cluster, [node]))[0]):
        if time.monotonic() > deadline:
            why = report.why if isinstance(report, Unreachable) else report.detail
            raise NotReady(f"{node} does not serve after {timeout:g} s: {why}")
        await asyncio.sleep(_POLL_S)


async def issue_ticket(
    cluster: Cluster,
    job: str,
    s3_key: S3Key | None = None,
    timeout: float = _TICKET_TIMEOUT_S,
    owner: str = "",
    defaults: Overrides = NO_OVERRIDES,
) -> Ticket:
    """Issuing a job's ticket again gives the same ticket.

    With the user's own S3 service, `s3_key` is the job's own key there.
    """
    check_job_name(job)
    check_job_name(owner or job, "an owner's")
    if defaults.given or owner:
        await require_terms_kept(cluster)
    cluster = await with_running_stores(cluster)
    if job in await revoked_jobs(cluster):
        raise InputError(
            f"the ticket of job {job!r} is revoked for good; `cotune fork` continues from its"
            " checkpoint under a new name"
        )
    if cluster.file.checkpoints.s3 is None:
        if s3_key is not None:
            raise InputError("this cluster runs its own store, which needs no S3 key")
        # So that it works as soon as it is issued.
        await Store(cluster.store_access(job, role=JOB), patience=timeout).contents()
    elif s3_key is None:
        prefix = cluster.store_access(job, S3Key("", "")).prefix
        raise InputError(
            f"a ticket must act on one job alone, so make {job!r} an S3 key that may use only the"
            f" prefix {prefix} of the bucket, and give it with --s3-key"
        )
    else:
        try:
            await Store(cluster.store_access(job, s3_key), patience=0).check()
        except StoreError as error:
            raise InputError(f"a trial of the S3 key {s3_key.key_id} failed: {error}") from None
    form = FORMAT_WITH_TERMS if defaults.given else TICKET_FORMAT
    return replace(cluster.ticket(job, s3_key), format=form, owner=owner, defaults=defaults)


async def require_terms_kept(cluster: Cluster) -> None:
    nodes = cluster.nodes_of("controller")
    reports, why = await gather_reports(cluster, nodes), "a leader of 0.5.1 drops terms and owners"
    for node, report in zip(nodes, reports, strict=True):
        if isinstance(report, NodeReport) and not report.machine:
            raise InputError(f"upgrade {node} first: {why}")
    if all(isinstance(report, Unreachable) for report in reports):
        raise CotuneError("no replica answers; see `cotune status`")
    last = releases_in(reports, {})
    for node, report in zip(nodes, reports, strict=True):
        if isinstance(report, Unreachable) and last.get(node.number, UNNAMED) <= UNNAMED:
            raise InputError(f"start {node} first, as it is not known to be upgraded: {why}")


def check_job_name(job: str, whose: str = "a job's") -> None:
    if not 0 < len(job) <= MAX_JOB_NAME or not job.isprintable() or job != job.strip():
        raise InputError(
            f"{whose} name is 1 to {MAX_JOB_NAME} printable characters, with no space at either"
            f" end; {job!r:.120} is not"
        )


async def require_stopped(cluster: Cluster, lost: Collection[Node] = ()) -> None:
    """A node that still had the old secret would honour old tickets, so silence is not enough."""
    written, saved = with_saved_stores(cluster), cluster.with_stores(saved_members(cluster))
    # A node that is being moved may run at either address.
    for each in [saved] if saved.file == written.file else [saved, written]:
        await _require_stopped(each, lost)
    if cluster.file.stores and not any(saved.disk(node).exists() for node in saved.supervised):
        raise CotuneError(
            "run this on the host of a replica or store node, as only their disks know which store"
            " nodes have been added"
        )


async def _require_stopped(cluster: Cluster, lost: Collection[Node]) -> None:
    cluster, reports = await as_it_runs(cluster)
    running = [
        str(node)
        for node in cluster.nodes
        if isinstance(reports.get(node), NodeReport) or lock_holder(cluster.lock(node))
    ]
    if running:
        raise CotuneError(f"first run `cotune down` on every host: {', '.join(running)} still run")
    for node, report in reports.items():
        if isinstance(report, Unreachable) and not (report.is_stopped or node in lost):
            raise CotuneError(
                f"{node} may still run: {report.why}. Stop it; or if its machine is off, and will"
                f" get the new secret before it starts, give --without {node}"
            )


async def require_running(cluster: Cluster) -> None:
    if all(isinstance(each, Unreachable) for each in (await supervised_reports(cluster)).values()):
        raise CotuneError(f"no node of the cluster in {cluster.folder} answers; run `cotune up`")


async def override(cluster: Cluster, lost: Collection[Node]) -> list[Node]:
    """Tell the other nodes to go on without these; return those that were told."""
    cluster, reports = await as_it_runs(cluster)
    for node in lost:
        if node not in reports:
            raise InputError(f"nothing ever waits for {node}")
        if not reports[node].can_be_excused:
            raise InputError(f"{node} answers, so there is nothing to override")
        if not can_go_on_without(node, reports):
            raise CotuneError(
                f"fewer than a majority of the {node.kind} nodes answer and have room, so they"
                " could save nothing anyway; make room, or start more, with empty disks if need be"
            )
    told = []
    for node, report in reports.items():
        numbers = tuple(each.number for each in lost if each.kind == node.kind)
        if numbers and isinstance(report, NodeReport) and not report.is_broken:
            await call(cluster, node, Excuse(numbers), _SAVING_S)
            told.append(node)
    return told


def _is_ready(report: object) -> bool:
    return isinstance(report, NodeReport) and report.state == "serving"
