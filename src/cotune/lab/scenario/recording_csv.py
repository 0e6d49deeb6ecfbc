"""Reads and writes recordings as CSV."""

import csv
import difflib
import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import compress
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import astuple

from cotune.core.configuration import FULL_BITS, LANDINGS, Landing, Setting
from cotune.core.errors import InputError
from cotune.core.inputs.units import parse_number
from cotune.core.text import read_text
from cotune.lab.scenario.recording import Recording, Row, Run

MAX_RECORDING_BYTES = 32_000_000
MAX_SETTINGS = 1024
MAX_TITLE_LINES = 50

COLUMNS = ("bits", "accumulation", *Row._fields, "local_steps", "landing")
REQUIRED_COLUMNS = COLUMNS[:4]
NEVER_NEGATIVE = ("noise_scale", "codec_error", "learning_rate", "slowdown_noise")
SEPARATORS = ",;\t| "
# Not a spreadsheet's #DIV/0! or #N/A, which stands for a number that is lost.
COMMENT = re.compile(r"#(?![A-Z/0]+[!?]?$)|```")
ABSENT = frozenset({"", "na", "n/a", "#n/a", "null", "none", "-"})

GROUPED = re.compile(r"[1-9]\d{0,2}([.,'\s])\d{3}(\1\d{3})*(?!\1)([.,]\d+)?")
DECIMAL = re.compile(r"[-+]?\d*([.,])\d+([eE][-+]?\d+)?")


class _Header(NamedTuple):
    line: int
    separator: str
    names: list[str]


def read_recording(path: Path) -> Recording:
    lines = read_text(path, MAX_RECORDING_BYTES).split("\n")
    header = _find_header(path, lines)
    rows: dict[Setting, dict[float, tuple[int, Row]]] = defaultdict(dict)
    data = list(_data_lines(path, lines, header))
    _ungroup([cells for _, cells in data])
    for line, cells in data:
        try:
            setting, row = _parse_row(cells, header)
            earlier_line, earlier = rows[setting].setdefault(row.step, (line, row))
            if earlier is not row and repr(earlier) != repr(row):
                raise ValueError(f"step {row.step:g} of {setting} differs from line {earlier_line}")
            if len(rows) > MAX_SETTINGS:
                raise ValueError(f"more than the limit of {MAX_SETTINGS} settings")
        except ValueError as error:
            raise InputError(f"{path}, line {line}: {error}") from None
    if not rows:
        raise InputError(f"{path} has a header but no rows")
    ordered = {setting: sorted(row for _, row in rows[setting].values()) for setting in rows}
    origin = max(map(_loss_at_origin, ordered.values()))
    runs = (_run(setting, ordered[setting], origin) for setting in sorted(ordered))
    return Recording(str(path), tuple(runs))


def write_recording(path: Path, runs: Iterable[Run]) -> None:
    """Leaves out the optional columns that say nothing."""
    table = []
    for run in runs:
        last = [Row(run.diverges_at, math.inf)] if run.diverges_at < math.inf else []
        bits, accumulation, local_steps, landing = astuple(run.setting)
        for step, *values in run.rows + last:
            cells = [_cell(value) for value in values]
            table.append([f"{bits:g}", accumulation, int(step), *cells, local_steps, landing])
    used = [
        name in REQUIRED_COLUMNS or any(row[column] not in ("", 1) for row in table)
        for column, name in enumerate(COLUMNS)
    ]
    with path.open("w", newline="") as file:
        rows = (compress(row, used) for row in (COLUMNS, *table))
        csv.writer(file, lineterminator="\n").writerows(rows)


def _cell(value: float) -> str:
    return "" if math.isnan(value) else "nan" if math.isinf(value) else f"{value:.6g}"


def _column_name(cell: str) -> str:
    return re.sub(r"[\s_-]+", "_", cell.strip().lower())


def _find_header(path: Path, lines: list[str]) -> _Header:
    """The line and separator that give most of the required columns. Titles may stand above it."""
    candidates = [
        _Header(number, separator, [_column_name(cell.strip(' "')) for cell in cells])
        for number, line in enumerate(lines[:MAX_TITLE_LINES], 1)
        for separator in SEPARATORS
        for cells in [line.split() if separator == " " else line.split(separator)]
    ]
    header = max(candidates, key=lambda each: len(set(each.names) & set(REQUIRED_COLUMNS)))
    if not set(header.names) & set(REQUIRED_COLUMNS):
        raise InputError(f"{path} has no header with the columns {', '.join(REQUIRED_COLUMNS)}")
    place = f"{path}, line {header.line}"
    unknown = [name for name in header.names if name not in COLUMNS]
    for column in COLUMNS:
        if header.names.count(column) > 1:
            raise InputError(f"{place}: the column {column!r} appears twice")
        if column in header.names:
            continue
        if misspelt := difflib.get_close_matches(column, unknown, n=1, cutoff=0.7):
            raise InputError(f"{place}: unknown column {misspelt[0]!r}; did you mean {column!r}?")
        if column in REQUIRED_COLUMNS:
            raise InputError(f"{place}: the column {column!r} is missing")
    return header


def _data_lines(path: Path, lines: list[str], header: _Header) -> Iterator[tuple[int, list[str]]]:
    """Rows that hold data: not empty ones, comments, or the header again."""
    reader = csv.reader(lines[header.line :], delimiter=header.separator, skipinitialspace=True)
    try:
        for row in reader:
            cells = [cell.strip() for cell in row]
            if any(cells) and not COMMENT.match(cells[0]) and cells[0].lower() not in COLUMNS:
                yield header.line + reader.line_num, cells
    except csv.Error as error:
        raise InputError(f"{path}, line {header.line + reader.line_num}: {error}") from None


def _ungroup(rows: list[list[str]]) -> None:
    """Takes out the marks of thousands. A file with 0.25 in it means 1300 by 1,300."""
    distinct = {cell for cells in rows for cell in cells}
    grouped = {cell: found for cell in distinct if (found := GROUPED.fullmatch(cell))}
    marks = {found[1] for cell in distinct - grouped.keys() if (found := DECIMAL.fullmatch(cell))}
    plain = {
        cell: cell.replace(found[1], "")
        for cell, found in grouped.items()
        if found[1] not in marks and (marks or found[2] or found[3] or found[1] not in ".,")
    }
    for cells in rows if plain else ():
        cells[:] = (plain.get(cell, cell) for cell in cells)


def _parse_row(cells: list[str], header: _Header) -> tuple[Setting, Row]:
    if any(cells[len(header.names) :]):
        raise ValueError(f"{len(cells)} cells, but the header has {len(header.names)}")
    named = dict(zip(header.names, cells, strict=False))
    bits, accumulation, *values, local_steps = (
        _parse_cell(column, named.get(column, "")) for column in COLUMNS[:-1]
    )
    row = Row(*values)
    if not 0 < bits <= FULL_BITS:
        raise ValueError(f"bits must be above 0 and at most 32, not {bits:g}")
    if named.get("local_steps", "").lower() in ABSENT:
        local_steps = 1.0
    for column, count in ("accumulation", accumulation), ("local_steps", local_steps):
        if not (count >= 1 and count.is_integer()):
            raise ValueError(f"{column} must be a whole number from 1, not {count:g}")
    if not (row.step >= 0 and row.step.is_integer()):
        raise ValueError(f"step must be a whole number from 0, not {row.step:g}")
    for column in NEVER_NEGATIVE:
        if getattr(row, column) < 0:
            raise ValueError(f"{column} is negative")
    landing = _parse_landing(named.get("landing", ""))
    if landing and local_steps > 1:
        raise ValueError("a run has a landing or local steps, not both")
    return Setting(bits, int(accumulation), int(local_steps), landing), row


def _parse_landing(text: str) -> Landing:
    if text.lower() in ABSENT:
        return ""
    for landing in LANDINGS:
        if _column_name(text) == _column_name(landing):
            return landing
    raise ValueError(f"landing must be empty or one of {', '.join(LANDINGS)}, not {text!r}")


def _parse_cell(column: str, text: str) -> float:
    """NaN stands for an absent signal, and for a loss that is not finite."""
    if text.lower() in ABSENT:
        if column in REQUIRED_COLUMNS:
            hint = "; write nan where the run diverged" if column == "loss" else ""
            raise ValueError(f"{column} is empty{hint}")
        return math.nan
    try:
        # Where the file shows no decimal mark, only a step is likely to be in thousands.
        value = parse_number(text if column == "step" else text.replace(",", "."))
    except ValueError as error:
        raise ValueError(f"{column}: {error}") from None
    return math.nan if math.isinf(value) and column in Row._fields[1:] else value


def _loss_at_origin(rows: list[Row]) -> float:
    """A run's first loss. Where it lists no early step, its first fall is carried back to 0."""
    first, second = rows[0], rows[min(1, len(rows) - 1)]
    if first.step > 1 and second.loss < first.loss:
        return first.loss + first.step * (first.loss - second.loss) / (second.step - first.step)
    return -math.inf if math.isnan(first.loss) else first.loss


def _run(setting: Setting, ordered: list[Row], origin: float) -> Run:
    """All runs start from one model, so one that lists no early step starts from `origin`."""
    if ordered[0].step > 1 and math.isfinite(origin):
        ordered = [ordered[0]._replace(step=0.0, loss=origin), *ordered]
    diverges_at = next((row.step for row in ordered if math.isnan(row.loss)), math.inf)
    return Run.of(setting, [row for row in ordered if row.step < diverges_at], diverges_at)
