"""Commands that inspect and steer the jobs of a running cluster."""

import asyncio
import re
from pathlib import Path
from typing import Annotated, Literal

import typer

from cotune.cli.cluster import ClusterOption, S3KeyOption
from cotune.cli.output import JsonFlag, console, print_json
from cotune.controller.core import work
from cotune.core.errors import InputError
from cotune.core.overrides import Overrides

app = typer.Typer(rich_help_panel="Inspect and steer jobs")

JobName = Annotated[str, typer.Argument(metavar="JOB")]
_MAX_STEP = 10**15
_KeptStep = Annotated[
    int | None,
    typer.Option(min=0, max=_MAX_STEP, help="A kept checkpoint.", show_default="the newest"),
]
_Earlier = Annotated[
    int, typer.Option(min=0, metavar="N", help="If several stages have that step, skip the last N.")
]
_UNACKNOWLEDGED = "\nIt is whole, but no record says that it was acknowledged, so check its loss."


@app.command()
def status(folder: ClusterOption = None, json: JsonFlag = False) -> None:
    """Show nodes, links and jobs. Exits 1 if no controller leads."""
    from cotune.cli import operate_views
    from cotune.cluster import find_cluster, jobs

    overview = asyncio.run(jobs.overview(find_cluster(folder)))
    print_json(overview) if json else operate_views.show_overview(overview)
    if overview.fleet is None:
        raise typer.Exit(1)


@app.command()
def explain(
    job: JobName,
    steps: Annotated[
        str, typer.Option(metavar="A:B", help="Only these steps; either end may be left out.")
    ] = ":",
    folder: ClusterOption = None,
    json: JsonFlag = False,
) -> None:
    """Show what holds a job back, what would help, what it saved, and what was chosen and why."""
    from cotune.cli import operate_views
    from cotune.cluster import find_cluster, jobs
    from cotune.controller.core.status import Explanation
    from cotune.controller.requests import Explain

    request = Explain(job, *parse_steps(steps))
    explanation = asyncio.run(jobs.operator(find_cluster(folder)).ask(request, Explanation))
    print_json(explanation) if json else operate_views.show_explanation(explanation, steps != ":")


@app.command()
def pin(
    job: JobName,
    bits: Annotated[float | None, typer.Option(min=0, show_default="as now")] = None,
    accumulation: Annotated[
        int | None, typer.Option(min=1, max=_MAX_STEP, show_default="as now")
    ] = None,
    landing: Annotated[
        Literal["on-time", "split", "late", "twin", "mirror", "rest"] | None,
        typer.Option(help="Stream, and land so; or twin, mirror or rest."),
    ] = None,
    local_steps: Annotated[
        int, typer.Option(min=1, max=_MAX_STEP, help="Stream the bits over so many steps, late.")
    ] = 1,
    folder: ClusterOption = None,
    json: JsonFlag = False,
) -> None:
    """Hold a job at one setting. Its send rate is still tuned."""
    from cotune.cluster import find_cluster, jobs

    setting = asyncio.run(
        jobs.pin(find_cluster(folder), job, bits, accumulation, landing or local_steps)
    )
    pinned: dict[str, object] = {"bits": setting.bits, "accumulation": setting.accumulation}
    pinned |= {"landing": setting.landing} if setting.landing else {}
    _tell({"job": job, "pinned": pinned}, f"Pinned {job} at {setting}.", json)


@app.command()
def unpin(job: JobName, folder: ClusterOption = None, json: JsonFlag = False) -> None:
    """Hand a pinned job back to the tuner."""
    _save(folder, work.Pin(job, None))
    _tell({"job": job, "pinned": None}, f"{job} is not pinned.", json)


@app.command()
def weigh(
    job: JobName,
    weight: Annotated[float | None, typer.Argument(show_default="its owner's")] = None,
    folder: ClusterOption = None,
    json: JsonFlag = False,
) -> None:
    """Set how much a job's time counts beside other jobs', whatever its owner gave."""
    _save(folder, work.Weigh(job, weight))
    words = f"{job} has weight {weight:g}." if weight else f"{job} has its owner's weight."
    _tell({"job": job, "weight": weight}, words, json)


@app.command()
def terms(
    job: JobName,
    words: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="NAME=VALUE...", help="tolerance, max_accumulation, min_bits or mirror."
        ),
    ] = None,
    reset: Annotated[bool, typer.Option("--reset", help="First drop any earlier ones.")] = False,
    folder: ClusterOption = None,
    json: JsonFlag = False,
) -> None:
    """Change what a running job may trade for speed. What its script says is a limit."""
    from cotune.cluster import admin, find_cluster

    given = Overrides.parse(words or ())
    if not (given.given or reset):
        raise InputError("give terms, such as tolerance=0.05, or --reset; `explain` shows a job's")
    asyncio.run(admin.require_terms_kept(find_cluster(folder)))
    _save(folder, work.Override(job, given, reset))
    _tell({"job": job, "terms": given}, f"Saved. {job} takes them up after its next step.", json)


@app.command()
def cancel(job: JobName, folder: ClusterOption = None, json: JsonFlag = False) -> None:
    """Stop a job for good. Its checkpoints are kept."""
    _save(folder, work.Cancel(job))
    _tell({"job": job, "cancelled": True}, f"Cancelled {job}.", json)


@app.command()
def release(job: JobName, folder: ClusterOption = None, json: JsonFlag = False) -> None:
    """Free the capacity that a job's silent launches hold. First make sure that they are dead."""
    _save(folder, work.Release(job))
    _tell({"job": job, "released": True}, f"Freed what any silent launch of {job} held.", json)


@app.command()
def delete(job: JobName, folder: ClusterOption = None, json: JsonFlag = False) -> None:
    """Delete an ended job's checkpoints and records, for good. Export first."""
    _save(folder, work.Delete(job))
    words = f"Deleted {job}. The store frees its checkpoints in the background."
    _tell({"job": job, "deleted": True}, words, json)


@app.command()
def freeze(folder: ClusterOption = None, json: JsonFlag = False) -> None:
    """Stop all tuning, and end any trial. Pins, restarts and checkpoints go on."""
    _save(folder, work.Freeze(True))
    _tell({"frozen": True}, "Tuning is frozen until `cotune unfreeze`.", json)


@app.command()
def unfreeze(folder: ClusterOption = None, json: JsonFlag = False) -> None:
    """Resume tuning."""
    _save(folder, work.Freeze(False))
    _tell({"frozen": False}, "Tuning goes on.", json)


@app.command()
def fork(
    job: JobName,
    from_step: _KeptStep = None,
    earlier: _Earlier = 0,
    name: Annotated[
        str | None, typer.Option(help="The new job's name.", show_default="JOB-from-STEP")
    ] = None,
    out: Annotated[
        Path | None, typer.Option(help="For its ticket.", show_default="NAME.ticket.json")
    ] = None,
    s3_key: S3KeyOption = None,
    folder: ClusterOption = None,
    json: JsonFlag = False,
) -> None:
    """Make a new job that begins from one of a job's kept checkpoints."""
    from cotune.cluster import find_cluster, jobs
    from cotune.cluster.model import read_s3_key

    key = read_s3_key(s3_key) if s3_key else None
    made = asyncio.run(jobs.fork(find_cluster(folder), job, from_step, name, out, key, earlier))
    text = (
        f"{made.job} begins after step {made.from_step} of {job}."
        f" Launch it with COTUNE_TICKET={made.ticket}"
    )
    _tell(made, text + _UNACKNOWLEDGED * (not made.acknowledged), json)


@app.command()
def export(
    job: JobName,
    destination: Annotated[Path, typer.Argument(metavar="DIR", help="A new folder.")],
    step: _KeptStep = None,
    earlier: _Earlier = 0,
    weights_only: Annotated[
        bool, typer.Option("--weights-only", help="Leave out what only a resume needs.")
    ] = False,
    folder: ClusterOption = None,
    json: JsonFlag = False,
) -> None:
    """Download a kept checkpoint, to load its model or to resume with no cluster."""
    from cotune.cluster import find_cluster, jobs

    cluster = find_cluster(folder)
    manifest = asyncio.run(jobs.export(cluster, job, step, destination, earlier, weights_only))
    result = {"job": job, "step": manifest.own_step, "round": manifest.step}
    result["folder"] = str(destination)
    text = f"Wrote step {manifest.own_step} of {job} to {destination}"
    sure = manifest.acknowledged
    _tell(result | {"acknowledged": sure}, text + _UNACKNOWLEDGED * (not sure), json)


@app.command()
def adopt(
    job: JobName,
    step: Annotated[
        int | None,
        typer.Option(
            min=0,
            max=_MAX_STEP,
            help="Of a checkpoint that no record names.",
            show_default="the newest",
        ),
    ] = None,
    folder: ClusterOption = None,
    json: JsonFlag = False,
) -> None:
    """After restoring the ledger from a backup: accept what the job's lead or the store holds."""
    from cotune.cluster import find_cluster, jobs

    saved = asyncio.run(jobs.adopt(find_cluster(folder), job, step))
    newest = f" Its newest checkpoint is of step {saved}." if saved else ""
    result = {"job": job, "adopted": True, "checkpoint": saved}
    _tell(result, f"The ledger has caught up with {job}.{newest}", json)


@app.command()
def viewer(folder: ClusterOption = None, json: JsonFlag = False) -> None:
    """Print the addresses and read-only password of the live report and the metrics."""
    from cotune.cluster import find_cluster, health
    from cotune.controller.web import VIEWER, origin, viewer_password

    cluster = find_cluster(folder)
    urls = [f"{origin(table.web)}/" for table in cluster.file.controllers]
    password = viewer_password(cluster.secret)
    leader = asyncio.run(health(cluster)).leader
    lines = [f"{url} (leads)" if number == leader else url for number, url in enumerate(urls)]
    lines += f"user: {VIEWER}", f"password: {password}"
    told = {"urls": urls, "leader": leader, "user": VIEWER, "password": password}
    if urls[0].startswith("https"):
        told["authority"] = str(path := cluster.folder / "viewer-authority.pem")
        path.write_text(cluster.web_certificates(0).authority, "ascii")
        lines.append(f"authority: {path} (for a browser to import, and Prometheus's ca_file)")
    _tell(told, "\n".join(lines), json)


def parse_steps(text: str) -> tuple[int, int]:
    """The inclusive range A:B. One number means that step alone."""
    found = re.fullmatch(r"\s*([0-9]{0,15})\s*(?:(:)\s*([0-9]{0,15})\s*)?", text)
    if not found or not (found[1] or found[2]):
        raise InputError(f"--steps takes a range such as 100:200, 100: or :200, not {text!r}")
    first = int(found[1] or 0)
    last = int(found[3] or _MAX_STEP) if found[2] else first
    if first > last:
        raise InputError(f"--steps {text} ends before it begins")
    return first, last


def _save(folder: Path | None, command: work.Command) -> None:
    from cotune.cluster import find_cluster, jobs

    asyncio.run(jobs.operator(find_cluster(folder)).command(command))


def _tell(result: object, text: str, json: bool) -> None:
    print_json(result) if json else console.print(text, soft_wrap=True)
