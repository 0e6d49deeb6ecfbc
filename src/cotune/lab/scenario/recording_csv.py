"""Reads and writes recordings as CSV."""

import csv
import difflib
import io
import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import compress
from pathlib import Path
from typing import Any, NamedTuple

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
NEVER_NEGATIVE = ("noise_scale", "codec_error", "learning_rate", "sent_bits")
SEPARATORS = ",;\t| "
# Not a spreadsheet's #DIV/0! or #N/A, which stands for a number that is lost.
COMMENT = re.compile(r"#(?![A-Z/0]+[!?]?$)|```")
_ANY_SEPARATOR = re.compile(f"[{SEPARATORS}]")
_NUMBER = re.compile(r"[-+.\de]+")
ABSENT = frozenset({"", "na", "n/a", "#n/a", "null", "none", "-"})
_NOT_FINITE = re.compile(r"[-+]?(nan|inf|infinity)", re.IGNORECASE)
# In the name of a column that an evaluation fills, or a run's summary.
_EVALUATED = re.compile(r"(?<![a-z])(e?val|test|dev(?![a-z]))|loss")

GROUPED = re.compile(r"[1-9]\d{0,2}([.,'\s])\d{3}(\1\d{3})*(?!\1)([.,]\d+)?")
DECIMAL = re.compile(r"[-+]?\d*([.,])\d+([eE][-+]?\d+)?")

# A row's line, and its cells by column.
_Named = tuple[int, dict[str, str]]


class _Header(NamedTuple):
    line: int
    separator: str
    names: list[str]


def read_recording(path: Path) -> Recording:
    # Each of several joined files may have begun with a byte-order mark.
    lines = re.split("\n\ufeff?", read_text(path, MAX_RECORDING_BYTES))
    rows: dict[Setting, dict[float, tuple[int, Row]]] = defaultdict(dict)
    empty_lines = set()
    for line, named in _named_rows(path, lines):
        try:
            setting, row = _parse_row(named)
            if named.get("loss", "").lower() in ABSENT:
                empty_lines.add(line)
            earlier_line, earlier = rows[setting].setdefault(row.step, (line, row))
            if math.isnan(earlier.loss) and line not in empty_lines:
                rows[setting][row.step] = line, row
            elif earlier is not row and not math.isnan(row.loss) and repr(earlier) != repr(row):
                raise ValueError(f"step {row.step:g} of {setting} differs from line {earlier_line}")
            if len(rows) > MAX_SETTINGS:
                raise ValueError(f"more than the limit of {MAX_SETTINGS} settings")
        except ValueError as error:
            raise InputError(f"{path}, line {line}: {error}") from None
    if not rows:
        raise InputError(f"{path} has a header but no rows")
    ordered = {setting: _course(path, rows[setting], empty_lines) for setting in rows}
    origin = max(map(_loss_at_origin, ordered.values()))
    runs = (_run(setting, ordered[setting], origin) for setting in sorted(ordered))
    return Recording(str(path), tuple(runs))


def write_recording(path: Path, runs: Iterable[Run]) -> None:
    path.write_text(as_table(runs))


def as_table(runs: Iterable[Run]) -> str:
    """Leaves out the optional columns that say nothing."""
    table = []
    for run in runs:
        last = [Row(run.diverges_at, math.inf)] if run.diverges_at < math.inf else []
        bits, accumulation, local_steps, landing, *_ = astuple(run.setting)
        for step, *values in run.rows + last:
            cells = [_cell(value) for value in values]
            table.append([f"{bits:g}", accumulation, int(step), *cells, local_steps, landing])
    used = [
        name in REQUIRED_COLUMNS or any(row[column] not in ("", 1) for row in table)
        for column, name in enumerate(COLUMNS)
    ]
    rows = (compress(row, used) for row in (COLUMNS, *table))
    csv.writer(text := io.StringIO(), lineterminator="\n").writerows(rows)
    return text.getvalue()


def _cell(value: float) -> str:
    return "" if math.isnan(value) else "nan" if math.isinf(value) else f"{value:.6g}"


def _column_name(cell: str) -> str:
    return re.sub(r"[\s_-]+", "_", cell.strip().lower())


def _named_rows(path: Path, lines: list[str]) -> Iterator[_Named]:
    """Each row's line, and its known cells. A header holds for the rows down to the next one."""
    # Before any parsing, as a remark may hold a lone quotation mark.
    lines = [
        "" if COMMENT.match(_ANY_SEPARATOR.split(it.strip().lstrip('"'), 1)[0].rstrip('"')) else it
        for it in lines
    ]
    headers = _headers(path, lines)
    ends = [*(header.line - 1 for header in headers[1:]), None]
    for header, end in zip(headers, ends, strict=True):
        part = lines[header.line : end]
        while end is not None and part and _is_title(part[-1], header.separator):
            part.pop()
        rows = _without_evaluations(list(_rows(path, part, header)))
        if rows or end is None:
            _check_names(path, header)
        _ungroup([named for _, named in rows])
        yield from rows


def _without_evaluations(rows: list[_Named]) -> list[_Named]:
    """An evaluation's row has no loss, but a result of a kind that most rows with a loss lack."""
    if not (others := {name for _, named in rows for name in named}.difference(COLUMNS)):
        return rows
    trained = [named for _, named in rows if _has_number(named, "loss")]
    rare = [it for it in others if sum(_has_number(row, it) for row in trained) <= len(trained) / 2]
    return [
        (line, {name: cell for name, cell in named.items() if name not in others})
        for line, named in rows
        if _has_number(named, "loss")
        or not (trained and any(_has_number(named, it) for it in rare))
    ]


def _has_number(named: dict[str, str], column: str) -> bool:
    cell = named.get(column, "")
    return cell.lower() not in ABSENT and not _NOT_FINITE.fullmatch(cell)


def _headers(path: Path, lines: list[str]) -> list[_Header]:
    """The lines that name all required columns; or else the nearest to that, among the first."""

    def as_header(number: int) -> _Header:
        readings = (
            _Header(number, separator, list(map(_column_name, next(reader, []))))
            for separator in SEPARATORS
            for reader in [_reader([lines[number - 1][: csv.field_size_limit()]], separator)]
        )
        return max(readings, key=_required)

    likely = (n for n, line in enumerate(lines, 1) if "accumulation" in line.lower())
    whole = [it for it in map(as_header, likely) if _required(it) == len(REQUIRED_COLUMNS)]
    if whole and not any(map(_is_row, lines[: whole[0].line - 1])):
        return whole
    titles = range(1, min(len(lines), MAX_TITLE_LINES, *(it.line - 1 for it in whole)) + 1)
    if not _required(nearest := max(map(as_header, titles), key=_required)):
        raise InputError(f"{path} has no header with the columns {', '.join(REQUIRED_COLUMNS)}")
    return [nearest]


def _is_title(line: str, separator: str) -> bool:
    """Of the next header. A damaged row still has some cell that is a number."""
    return not any(_NUMBER.fullmatch(cell.strip(' "')) for cell in line.strip().split(separator))


def _is_row(line: str) -> bool:
    cells = _ANY_SEPARATOR.split(line.strip())
    return sum(bool(_NUMBER.fullmatch(cell)) for cell in cells) >= max(4, len(cells) - 1)


def _required(header: _Header) -> int:
    return len(set(header.names) & set(REQUIRED_COLUMNS))


def _reader(lines: Iterable[str], separator: str) -> Any:
    return csv.reader(lines, delimiter=separator, skipinitialspace=True)


def _check_names(path: Path, header: _Header) -> None:
    place = f"{path}, line {header.line}"
    unknown = [name for name in header.names if name not in COLUMNS]
    for column in COLUMNS:
        if header.names.count(column) > 1:
            raise InputError(f"{place}: the column {column!r} appears twice")
        if column in header.names:
            continue
        # Other columns may stand beside an optional one's name, as `global_step` does.
        cutoff = 0.7 if column in REQUIRED_COLUMNS else 0.85
        if misspelt := difflib.get_close_matches(column, unknown, n=1, cutoff=cutoff):
            raise InputError(f"{place}: unknown column {misspelt[0]!r}; did you mean {column!r}?")
        if column in REQUIRED_COLUMNS:
            raise InputError(f"{place}: the column {column!r} is missing")


def _rows(path: Path, lines: list[str], header: _Header) -> Iterator[_Named]:
    """The empty line that is added ends up inside any quotation that is left open."""
    reader, line, names = _reader([*lines, ""], header.separator), header.line + 1, header.names
    used = {name for name in names if name in COLUMNS or _EVALUATED.search(name)}
    try:
        for row in reader:
            if not any(cells := [cell.strip() for cell in row]):
                pass
            elif reader.line_num > len(lines):
                raise csv.Error("a quotation mark is not closed")
            elif any(cells[len(names) :]):
                _check_names(path, header)
                raise csv.Error(f"{len(cells)} cells, but the header has {len(names)}")
            else:
                named = zip(names, cells, strict=False)
                yield line, {name: cell for name, cell in named if name in used}
            line = header.line + reader.line_num + 1
    except csv.Error as error:
        raise InputError(f"{path}, line {line}: {error}") from None


def _ungroup(rows: list[dict[str, str]]) -> None:
    """Takes out the marks of thousands. A file with 0.25 in it means 1300 by 1,300."""
    distinct = {cell for named in rows for cell in named.values()}
    grouped = {cell: found for cell in distinct if (found := GROUPED.fullmatch(cell))}
    marks = {found[1] for cell in distinct - grouped.keys() if (found := DECIMAL.fullmatch(cell))}
    if not marks:  # Steps are whole, so if their mark is not the losses', it marks thousands.
        of_steps, of_losses = (
            {grouped[cell][1] for named in rows if (cell := named.get(column)) in grouped}
            for column in ("step", "loss")
        )
        marks = of_losses - of_steps if of_steps else set()
    plain = {
        cell: cell.replace(found[1], "")
        for cell, found in grouped.items()
        if found[1] not in marks and (marks or found[2] or found[3] or found[1] not in ".,")
    }
    for named in rows if plain else ():
        named.update({name: plain.get(cell, cell) for name, cell in named.items()})


def _parse_row(named: dict[str, str]) -> tuple[Setting, Row]:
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
    """NaN stands for an absent signal, and for a loss that is absent or not finite."""
    if text.lower() in ABSENT:
        if column in REQUIRED_COLUMNS and column != "loss":
            raise ValueError(f"{column} is empty")
        return math.nan
    try:
        # Where the file shows no decimal mark, only a step is likely to be in thousands.
        value = parse_number(text if column == "step" else text.replace(",", "."))
    except ValueError as error:
        raise ValueError(f"{column}: {error}") from None
    return math.nan if math.isinf(value) and column in Row._fields[1:] else value


def _course(path: Path, rows: dict[float, tuple[int, Row]], empty_lines: set[int]) -> list[Row]:
    """A run's rows that have a loss, and then the one at which it diverged, if it did.

    It has not diverged where it later has a loss below its first. Some trainers log NaN as 0.
    """
    ordered = [rows[step] for step in sorted(rows)]
    known = [row for _, row in ordered if not math.isnan(row.loss)]
    sound_at = max((row.step for row in known if 0 != row.loss <= known[0].loss), default=-1)
    lacking = [(line, row) for line, row in ordered if row.step > sound_at and math.isnan(row.loss)]
    if end := next((row for line, row in lacking if line not in empty_lines), None):
        return [*(row for row in known if row.step < end.step), end]
    for line, row in lacking:
        if not known or row.step > known[-1].step:
            raise InputError(
                f"{path}, line {line}: loss is empty from here to the run's end; "
                "write nan if it diverged, and otherwise delete these rows"
            )
    return known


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
