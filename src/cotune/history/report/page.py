"""Renders a report as one HTML page that loads nothing else."""

import base64
import hashlib
from importlib.resources import files

import jinja2

from cotune.history.report import formats
from cotune.history.report.charts import HEIGHT, WIDTH, Charts
from cotune.history.report.content import Content

# The newest are kept; the history or the ledger has the rest.
MAX_DECISIONS = 5000

_environment = jinja2.Environment(
    loader=jinja2.PackageLoader(__package__, "."),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)
_environment.filters |= {"clock": formats.clock, "counted": formats.count, "rate": formats.rate}


def render(content: Content) -> str:
    style, script = (
        files(__package__).joinpath(name).read_text("utf-8") for name in ("page.css", "page.js")
    )
    return _environment.get_template("page.html").render(
        content=content,
        charts=Charts(content),
        decisions=content.decisions[-MAX_DECISIONS:],
        width=WIDTH,
        height=HEIGHT,
        style=style,
        script=script,
        script_hash=base64.b64encode(hashlib.sha256(script.encode()).digest()).decode(),
    )
