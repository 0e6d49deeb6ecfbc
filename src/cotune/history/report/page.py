"""Renders a report as one HTML page that loads nothing else."""

import base64
import hashlib
from collections import defaultdict
from collections.abc import Sequence
from importlib.resources import files

import jinja2
import msgspec

from cotune.history.report import formats, savings
from cotune.history.report.charts import HEIGHT, WIDTH, Charts
from cotune.history.report.content import Content, DecisionContent

# Jobs share these equally; the history or the ledger has the rest.
MAX_DECISIONS, LEAST_FOR_A_JOB = 5000, 5

_environment = jinja2.Environment(
    loader=jinja2.PackageLoader(__package__, "."),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)
_environment.filters |= {"counted": formats.count, "rate": formats.rate}


def render(content: Content) -> str:
    style, script = (
        files(__package__).joinpath(name).read_text("utf-8") for name in ("page.css", "page.js")
    )
    return _environment.get_template("page.html").render(
        content=content,
        charts=Charts(content),
        decisions=_shown(content.decisions),
        formats=formats,
        savings=savings,
        live=content.live and msgspec.json.encode(content.live).decode(),
        width=WIDTH,
        height=HEIGHT,
        style=style,
        script=script,
        script_hash=base64.b64encode(hashlib.sha256(script.encode()).digest()).decode(),
    )


def _shown(decisions: Sequence[DecisionContent]) -> Sequence[DecisionContent]:
    """Of each job: its first, then its newest changes of setting, then those of its grant."""
    if len(decisions) <= MAX_DECISIONS:
        return decisions
    by_job: dict[str, list[int]] = defaultdict(list)
    for index, decision in enumerate(decisions):
        by_job[decision.configuration.job].append(index)
    share, kept = max(MAX_DECISIONS // len(by_job), LEAST_FOR_A_JOB), []
    for indices in by_job.values():
        settings = [decisions[index].configuration.setting for index in indices]
        changes = zip(settings, settings[1:], indices[1:], strict=False)
        ranked = sorted(((old != new, index) for old, new, index in changes), reverse=True)
        kept += [indices[0], *(index for _, index in ranked[: share - 1])]
    return [decisions[index] for index in sorted(kept)]
