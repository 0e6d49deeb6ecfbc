"""`status` and `explain`, for a person."""

from collections.abc import Iterable, Sequence

from rich.table import Table
from rich.text import Text

from cotune.cli import diagnosis
from cotune.cli.output import console, printable
from cotune.cluster.jobs import Overview
from cotune.controller.core.placement import Swap
from cotune.controller.core.status import ENDED, Choice, Explanation, JobStatus, LinkStatus, Steps
from cotune.core.entries import OF_CHECKPOINTS
from cotune.core.jobs import as_typed
from cotune.history.report import savings
from cotune.history.report.formats import count, duration, rate, size

_SHOWN_STEPS, _SHOWN_NEWEST_STEPS = 40, 10
_SHOWN_ENTRIES = 15
_SHOWN_RIVALS = 4
_SHOWN_ENDED = 10
# A file or a pipe has no width to fit.
_UNBOUNDED_WIDTH = 400

_DEFERRED = "the change above reached the job after its step had begun, so it starts here instead"
_KINDS = {"generation": "start", "deferral": "put off"}
_ADVICE = {
    "out-of-reach": "its lead or another rank is away; if it died, launch it again or release it",
    "stalled": "it cannot do without the ranks in its notes; mend, replace or end them",
    "waiting-for-copy": "it starts once an earlier launch has stopped, or has long been silent",
    "waiting-for-cap": "it starts once other jobs have made room under a link's fleet_cap",
    "ledger-behind": "its lead has seen entries that the ledger has lost; see `cotune adopt`",
}


def show_overview(overview: Overview) -> None:
    for line in overview.cluster.lines():
        _say(line)
    fleet = overview.fleet
    if fleet is None:
        return _say("\nNo controller leads. Running jobs keep their last saved configuration.")
    _say(f"\nPolicy {fleet.policy}" + ("; tuning is FROZEN" if fleet.frozen else ""))
    _table(("pod", "capacity", "load", "ours", "cap", "monitor"), map(_link_row, fleet.links))
    for link in fleet.links:
        for name, held in link.stranded.items():
            _say(
                f"{rate(held)} of pod {link.pod}'s link is stranded: a silent launch of {name} may "
                f"still use it. If its machines are dead, run `cotune release {name}`."
            )
    if any(fleet.usage):
        used = sorted(fleet.usage.items())
        rows = [
            (who or "-", f"{it.worker_s / 3600:,.2f}", size(it.spine_bytes)) for who, it in used
        ]
        _table(("owner", "worker-hours", "over the spine"), rows)
    ended = [job for job in fleet.jobs if job.state in ENDED]
    ended.sort(key=lambda job: job.state not in ("failed", "missed"))
    hidden = {job.name for job in ended[_SHOWN_ENDED:]}
    jobs = [job for job in fleet.jobs if job.name not in hidden]
    if not jobs:
        return _say("\nNo jobs.")
    columns = (
        "job",
        "state",
        "step",
        "loss",
        "setting",
        "ceiling",
        "checkpoint",
        "time saved",
        "notes",
    )
    _table(columns, map(_job_row, jobs))
    if more := len(hidden) + len(fleet.archived):
        _say(f"{more} more jobs have ended; --json lists them.")
    if lines := list(savings.fleet_lines(fleet.totals)):
        _say("\n".join(["", *lines]))
    for state, advice in _ADVICE.items():
        if any(job.state == state for job in jobs):
            _say(f"{state}: {advice}.")


def show_explanation(explanation: Explanation, is_range: bool = False) -> None:
    job, steps, entries = explanation.job, explanation.steps, explanation.entries
    held_out = "held-out " * job.target_is_held_out
    target = "" if job.target_loss is None else f", {held_out}target loss {job.target_loss:g}"
    restarts = f", after {count(job.restarts, 'restart')}" * bool(job.restarts)
    _say(f"{job.name}: {job.state} at step {job.step}{restarts}{target}")
    if notes := _notes(job):
        _say(printable(notes, but=""))
    _say(f"Kept checkpoints: {', '.join(map(str, job.checkpoints)) or 'none'}")
    if lines := list(diagnosis.lines(explanation)):
        _say("\n".join(["", *lines]))
    if lines := list(savings.job_lines(job.totals, job.own, job.advised)):
        claims = savings.saved(job.totals) or savings.forecast(job.totals)
        _say("\n".join(["", *lines, *([savings.ASSUMPTIONS] if claims else [])]))
    if steps:
        columns = ("steps", "gen", "loss", "setting", "learn. rate", "bits sent", "added noise")
        shown = _SHOWN_STEPS if is_range else _SHOWN_NEWEST_STEPS
        _table((*columns, "skips", "an update"), map(_steps_row, steps[-shown:]))
        if len(steps) > shown:
            _say(f"Steps from {steps[0].first} on are known; choose with --steps A:B, or --json.")
    else:
        _say("\nNo steps are known in this range.")
    if entries:
        headings = ("entry", "kind", "step", "setting", "ceiling", "why")
        _table(headings, map(_entry_row, entries[-_SHOWN_ENTRIES:]))
    _show_assessments(explanation)


def show_swaps(swaps: Sequence[Swap]) -> None:
    if not swaps:
        return _say("No swap of machines between running jobs would take one off the spine.")
    rows = [
        (
            *(("", "", "") if it else (str(number), str(swap.workers), str(swap.restarts))),
            move.job,
            f"{move.from_pod} to {move.to_pod}",
            ", ".join(f"{size} in {pod}" for pod, size in sorted(move.pod_sizes.items())),
            duration(move.step_s),
            duration(move.forecast_s),
        )
        for number, swap in enumerate(swaps, 1)
        for it, move in enumerate(swap.moves)
    ]
    _table(("swap", "workers", "restarts", "job", "pod", "then has", "a step", "forecast"), rows)
    _say("\nEach assumes those above it. Stop both jobs with SIGTERM, and launch them again,")
    _say("each with rank 0 in its largest pod.")


def _show_assessments(explanation: Explanation) -> None:
    job, assessments = explanation.job, explanation.assessments
    open_ones, why_not = [e for e in assessments if not e.ruled_out], dict(explanation.passed_over)
    now = job.current and job.current.setting
    preferred = "preferred" if job.mode == "full" else "would be chosen"
    roles = {preferred: open_ones and open_ones[0].setting, "in force": now, "own": job.own}
    named = (now, job.own, *(each.setting for each in explanation.advice))
    rows = [
        (
            str(each.setting),
            ", ".join(role for role, setting in roles.items() if setting == each.setting),
            "-" if each.round_s is None else duration(each.round_s),
            "not known" if each.left_s is None or each.is_end_unknown else duration(each.left_s, 2),
            "-" if each.batches is None else "{:.2f}x, at worst {:.2f}x".format(*each.batches),
            each.evidence,
            why_not.get(each.setting, ""),
        )
        for place, each in enumerate(open_ones)
        if place < _SHOWN_RIVALS or each.setting in named
    ]
    if rows:
        columns = ("forecast for", "", "a round", "time left", "batches needed", "evidence")
        _table((*columns, "why not"), rows)
    if banned := [(str(e.setting), e.ruled_out.text) for e in assessments if e.ruled_out]:
        _table(("ruled out", "why"), banned)


def _link_row(link: LinkStatus) -> tuple[str, ...]:
    cap = "-" if link.fleet_cap is None else f"{rate(link.granted)} of {rate(link.fleet_cap)}"
    loads = (_number(load, "{:.0%}") for load in (link.load, link.fleet_load))
    return (str(link.pod), rate(link.capacity), *loads, cap, link.monitor)


def _job_row(job: JobStatus) -> tuple[str, ...]:
    shown = job.current or job.pending
    return (
        job.name,
        job.state,
        str(job.step),
        "nan" if job.diverged else _number(job.loss),
        str(shown.setting) if shown else "-",
        rate(shown.grant.ceiling) if shown else "-",
        str(job.checkpoints[-1]) if job.checkpoints else "-",
        savings.saved(job.totals) or "-",
        _notes(job),
    )


def _notes(job: JobStatus) -> str:
    pending = job.pending if job.current else None
    notes = (
        job.state == "failed" and job.failure,
        job.state == "missed" and f"short of its target loss of {_number(job.target_loss)}",
        (still := job.standstill) and f"no step for {still.seconds:.0f} s, as {still.why}",
        job.saves_refused and "the store refuses its saves",
        job.owner and f"owner {job.owner}",
        job.overrides.given and f"given {as_typed(job.overrides.given)}",
        job.has_new_terms and job.state not in ENDED and "its terms are about to change",
        job.weight != 1 and f"weight {job.weight:g}",
        job.mode != "full" and job.mode,
        job.advised and (would := savings.forecast(job.totals)) and f"tuning would save {would}",
        job.pinned and f"pinned at {job.pinned}",
        job.current and job.current.risky and "in a trial",
        pending and f"{pending.setting} from step {pending.effective_step}",
        (lost := job.dropped_distances) and f"lost a pod's progress {count(lost, 'time')}",
        job.state == "out-of-reach" and f"silent for {job.silent_s:.0f} s",
        job.state == "out-of-reach" and job.has_hung_up and "its connection closed, as at a kill",
    )
    return "; ".join(note for note in notes if note and isinstance(note, str))


def _steps_row(steps: Steps) -> tuple[str, ...]:
    return (
        str(steps.first) if steps.first == steps.last else f"{steps.first}-{steps.last}",
        str(steps.generation),
        "nan" if steps.diverged else _number(steps.loss),
        str(steps.setting),
        _number(steps.learning_rate, "{:.3g}"),
        _number(steps.sent_bits, "{:.3g}"),
        _number(steps.codec_error, "{:.2g}"),
        str(steps.skipped),
        f"{steps.step_s:.3g} s",
    )


def _entry_row(entry: Choice) -> tuple[str, ...]:
    configuration = entry.configuration
    if entry.kind in OF_CHECKPOINTS:
        return (str(entry.number), entry.kind, _number(entry.checkpoint_step, "{}"))
    why = _DEFERRED if entry.kind == "deferral" else configuration.reason.text
    if configuration.why_empty:
        why = f"one empty round, as {configuration.why_empty}"
    return (
        str(entry.number),
        _KINDS.get(entry.kind, entry.kind),
        str(configuration.effective_step),
        str(configuration.setting) + (" (trial)" if configuration.risky else ""),
        rate(configuration.grant.ceiling),
        f"{entry.given_up}; {why}" if entry.given_up else why,
    )


def _number(value: float | None, form: str = "{:.4g}") -> str:
    return "-" if value is None else form.format(value)


def _table(columns: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    table = Table(box=None, pad_edge=False)
    for column in columns:
        table.add_column(column, overflow="fold")
    for row in rows:
        table.add_row(*(Text(printable(cell, but="")) for cell in row))
    if not console.is_terminal:
        console.width = _UNBOUNDED_WIDTH
    with console.capture() as drawn:
        console.print(table)
    console.file.write("".join(f"\n{line.rstrip()}" for line in drawn.get().splitlines()) + "\n")


def _say(text: str) -> None:
    console.print(text, soft_wrap=True)
