"""Commands that make, start, stop and repair a cluster."""

import asyncio
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from cotune.cli.output import console, progress_console
from cotune.core.errors import InputError
from cotune.core.overrides import Overrides

if TYPE_CHECKING:
    from cotune.cluster import Cluster, Node

app = typer.Typer(rich_help_panel="Run a cluster")

_READY_S = 60.0

ClusterOption = Annotated[
    Path | None,
    typer.Option(
        "--cluster", help="The cluster's folder.", show_default="$COTUNE_CLUSTER, else ~/.cotune"
    ),
]
S3KeyOption = Annotated[
    Path | None, typer.Option(help="With your own S3 service: a file with the job's key.")
]


@app.command()
def up(
    folder: ClusterOption = None,
    detach: Annotated[
        bool, typer.Option("--detach", "-d", help="Return once the cluster is ready.")
    ] = False,
    first: Annotated[
        bool, typer.Option("--first", help="A new cluster of several hosts: start an empty ledger.")
    ] = False,
) -> None:
    """Run this machine's nodes until Ctrl-C. With no cluster file, make a cluster on loopback."""
    from cotune.cluster import launcher
    from cotune.cluster.admin import NotReady
    from cotune.cluster.folder import find_or_create_cluster, found_ledger
    from cotune.cluster.node import ensure_programs_for
    from cotune.cluster.tasks import race, until_told_to_stop

    cluster = find_or_create_cluster(folder)
    nodes = launcher.local_nodes(cluster)
    launcher.check_can_start(cluster, nodes)
    asyncio.run(ensure_programs_for(cluster, nodes))
    if first:
        found_ledger(cluster, nodes)
    _say(f"Starting {', '.join(map(str, nodes))} from {cluster.folder}")

    async def announce_and_stay() -> None:
        try:
            await _announce(cluster, nodes)
        except NotReady as error:
            _say(str(error))
        _say("Ctrl-C or `cotune down` stops it.")
        await asyncio.Future()

    if detach:
        asyncio.run(race(launcher.run_detached(cluster), _announce(cluster, nodes)))
    else:
        running = launcher.keep_running(cluster, nodes, _say)
        asyncio.run(race(running, announce_and_stay(), until_told_to_stop()))


@app.command()
def down(folder: ClusterOption = None) -> None:
    """Stop this machine's nodes. Their data stays."""
    from cotune.cluster.folder import cluster_folder
    from cotune.cluster.launcher import stop_all

    _say("Stopped." if stop_all(cluster_folder(folder)) else "Nothing was running.")


@app.command()
def init(folder: ClusterOption = None) -> None:
    """Check the cluster.toml in a new cluster's folder, and generate its secret."""
    from cotune.cluster.folder import FILE_NAME, SECRET_NAME, check_file, cluster_folder, new_secret

    folder = cluster_folder(folder)
    check_file(folder / FILE_NAME)
    new_secret(folder)
    _say(
        f"Copy {FILE_NAME} and {SECRET_NAME} from {folder} to every node's host. Run `cotune up` on"
        " each, with --first on one controller's."
    )


@app.command()
def node(
    name: Annotated[str, typer.Argument(help="controller:N, store:N or monitor:POD.")],
    folder: ClusterOption = None,
) -> None:
    """Run one node, logging to standard error; for a service manager."""
    from cotune.cluster import find_cluster
    from cotune.cluster.node import run_node

    cluster = find_cluster(folder)
    run_node(cluster, cluster.node(name))


@app.command()
def ticket(
    job: str,
    folder: ClusterOption = None,
    out: Annotated[
        Path | None, typer.Option(help="A file that only you can read.", show_default="print it")
    ] = None,
    s3_key: S3KeyOption = None,
    owner: Annotated[str, typer.Option(help="The person or team whose use it counts as.")] = "",
    default: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME=VALUE", help="As for `terms`, where the script gives none."),
    ] = None,
) -> None:
    """Issue a job's credentials, for the file that $COTUNE_TICKET names."""
    from cotune.cluster import admin, find_cluster, issue_ticket
    from cotune.cluster.files import write_private
    from cotune.cluster.model import read_s3_key

    key, terms = read_s3_key(s3_key) if s3_key else None, Overrides.parse(default or ())
    cluster = find_cluster(folder)
    asyncio.run(admin.require_running(cluster))
    issued = asyncio.run(issue_ticket(cluster, job, key, owner=owner, defaults=terms))
    text = msgspec.json.encode(issued)
    if out is None:
        return print(text.decode())
    try:
        write_private(out, text + b"\n")
    except OSError as error:
        raise InputError(f"cannot write {out}: {error.strerror}") from None


@app.command()
def revoke(job: str, folder: ClusterOption = None) -> None:
    """End a job's ticket for good, and stop the job. Its checkpoints stay."""
    from cotune.cluster import find_cluster, jobs

    cluster = find_cluster(folder)
    was_running = asyncio.run(jobs.revoke(cluster, job))
    outcome = "and the job cancelled" if was_running else "and no job of that name was running"
    _say(f"The ticket of {job} is revoked, {outcome}.")
    if cluster.file.checkpoints.s3:
        _say("Delete the job's key in your S3 service too.")


@app.command()
def rotate(
    folder: ClusterOption = None,
    without: Annotated[
        list[str] | None, typer.Option(metavar="NODE", help="A node whose machine is off.")
    ] = None,
) -> None:
    """Change a stopped cluster's secret, which ends every ticket. Its data stays."""
    from cotune.cluster import admin, find_cluster
    from cotune.cluster.folder import SECRET_NAME, change_secret
    from cotune.cluster.store.membership import with_saved_stores

    cluster = with_saved_stores(find_cluster(folder))
    asyncio.run(admin.require_stopped(cluster, [cluster.node(name) for name in without or ()]))
    change_secret(cluster)
    _say(
        f"Copy {cluster.folder / SECRET_NAME} to every other host, and run `cotune up` on each."
        " Then issue every ticket again, and run `cotune viewer` for the new password."
    )


@app.command()
def override(
    nodes: Annotated[list[str], typer.Argument(help="Nodes that are lost for good.")],
    folder: ClusterOption = None,
) -> None:
    """Go on without nodes that safety waits for. What only they hold is lost."""
    from cotune.cluster import admin, find_cluster
    from cotune.cluster.status import with_running_stores

    cluster = asyncio.run(with_running_stores(find_cluster(folder)))
    told = asyncio.run(admin.override(cluster, [cluster.node(name) for name in nodes]))
    _say(f"{', '.join(map(str, told))} will go on without {', '.join(nodes)}.")


@app.command()
def add_store(
    host: Annotated[str, typer.Argument(help="This machine's name or address.")] = "127.0.0.1",
    folder: ClusterOption = None,
    port: Annotated[
        int | None, typer.Option(show_default="7410, or a free one on loopback")
    ] = None,
    pod: Annotated[int | None, typer.Option(show_default="the pod that lists the host")] = None,
    start: Annotated[bool, typer.Option(help="Or leave that to a service manager.")] = True,
) -> None:
    """Add a store node on this machine to a running cluster. Jobs use it from their next save."""
    from cotune.cluster import admin, find_cluster, launcher, scaling
    from cotune.cluster.tasks import race

    cluster, node = asyncio.run(scaling.add_store(find_cluster(folder), host, port, pod))
    if not start:
        return _say(f"{node} is in this host's cluster file, and joins when it is started.")
    launching = [] if launcher.is_up(cluster) else [launcher.run_detached(cluster)]
    asyncio.run(race(*launching, admin.wait_until_serving(cluster, node, _READY_S)))
    _say(f"{node} serves at {cluster.table(node).address}.")


@app.command()
def drain(
    name: Annotated[str, typer.Argument(metavar="NODE", help="store:N.")],
    folder: ClusterOption = None,
    lost: Annotated[bool, typer.Option("--lost", help="Its machine is gone for good.")] = False,
) -> None:
    """Move a store node's checkpoints to the others, and take it out of the cluster."""
    from cotune.cluster import find_cluster, scaling

    asyncio.run(scaling.drain(find_cluster(folder), name, lost, _say))
    _say(f"{name} is out of the cluster, and may be switched off.")


@app.command()
def backup(file: Path, folder: ClusterOption = None) -> None:
    """Copy the ledger to a file, while the cluster runs."""
    from cotune.cluster import find_cluster
    from cotune.cluster.backup import back_up

    _say(f"Wrote {asyncio.run(back_up(find_cluster(folder), file)):,} bytes to {file}")


@app.command()
def restore(
    file: Path,
    folder: ClusterOption = None,
    discard_current: Annotated[
        bool, typer.Option("--discard-current", help="Even if a replica still has a ledger.")
    ] = False,
    without: Annotated[
        list[str] | None, typer.Option(metavar="NODE", help="A replica that is lost for good.")
    ] = None,
) -> None:
    """Put a backup on this machine's stopped replica. The ledger then restarts from it."""
    from cotune.cluster import backup, find_cluster
    from cotune.cluster.launcher import local_nodes

    cluster = find_cluster(folder)
    lost = [cluster.node(name) for name in without or ()]
    asyncio.run(backup.restore(cluster, local_nodes(cluster), file, discard_current, lost))
    _say(
        "Restored. `cotune up` starts the ledger from this backup, and takes later checkpoints"
        " from the store. A job that still runs may keep its settings until `cotune adopt JOB`."
    )


async def _announce(cluster: "Cluster", nodes: "list[Node]") -> None:
    from cotune.cluster import admin, health

    settled = await admin.wait_until_ready(cluster, _READY_S, started=nodes)
    for line in (await health(cluster)).lines():
        console.print(line, soft_wrap=True)
    _say("The cluster is ready." if settled else "Started; `cotune status` shows when it is ready.")


def _say(text: str) -> None:
    progress_console.print(text, soft_wrap=True)
