"""Reads the files that people write. Every error names the file, the key or line, and the cause."""

import difflib
import re
import tomllib
import typing
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Annotated, Any, TypeVar

from pydantic import AfterValidator, BaseModel, BeforeValidator, ConfigDict, Field, ValidationError
from pydantic_core import ErrorDetails

from cotune.core.errors import InputError
from cotune.core.inputs.units import parse_bytes, parse_rate, parse_seconds, parse_share
from cotune.core.text import read_text

MAX_TOML_BYTES = 4_000_000
MAX_ERRORS_SHOWN = 10
# The parser's time and memory grow with the square of these.
MAX_KEY_PARTS = 16
MAX_WORD = 100

# Strings and comments. Each may lack its end, so that nothing is scanned twice.
_QUOTED = re.compile(
    r'"""(?:[^"\\]|\\.|"(?!""))*+"{0,5}|"(?:[^"\\\n]|\\.)*+"?|#[^\n]*'
    r"|'''(?:[^']|'(?!''))*+'{0,5}|'[^'\n]*+'?",
    re.DOTALL,
)
# Of the rest.
_FAULTS = {
    rf"(?<![\w-])[\w-]{{{MAX_WORD + 1}}}": f"a key or number has over {MAX_WORD} characters",
    rf"(?:\.[ \t]*+[\w-]++[ \t]*+){{{MAX_KEY_PARTS}}}": f"a key has over {MAX_KEY_PARTS} parts",
    r"[^\x00-\x7f]": "it has a non-breaking space, curly quote or other special character",
}


def _refuse_boolean(value: object) -> object:
    if isinstance(value, bool):
        raise ValueError("must be a number, not true or false")
    return value


def _check_width(value: int) -> int:
    if not -(2**63) <= value < 2**63:
        raise ValueError("must fit in 64 bits")
    return value


def _fold_case(value: object) -> object:
    return value.strip().lower() if isinstance(value, str) else value


# Annotates a Literal of lower-case words, so that any letter case is accepted.
AnyCase = BeforeValidator(_fold_case)

Integer = Annotated[int, BeforeValidator(_refuse_boolean), AfterValidator(_check_width)]
Number = Annotated[float, BeforeValidator(_refuse_boolean)]
Share = Annotated[Number, BeforeValidator(parse_share), Field(ge=0)]
SignedSeconds = Annotated[float, BeforeValidator(parse_seconds)]
Seconds = Annotated[SignedSeconds, Field(ge=0)]
PositiveSeconds = Annotated[SignedSeconds, Field(gt=0)]
Bytes = Annotated[float, BeforeValidator(parse_bytes), Field(ge=1)]
Rate = Annotated[float, BeforeValidator(parse_rate), Field(gt=0)]


class Table(BaseModel):
    """A TOML table. Validators raise ValueError with the cause; the reader adds the place."""

    model_config = ConfigDict(extra="forbid", frozen=True, allow_inf_nan=False)


T = TypeVar("T", bound=Table)


def read_toml(path: Path, schema: type[T]) -> T:
    text = read_text(path, MAX_TOML_BYTES)
    bare = _QUOTED.sub(lambda found: "_" + "\n" * found[0].count("\n"), text)
    for pattern, cause in _FAULTS.items():
        if found := re.search(pattern, bare):
            line = bare.count("\n", 0, found.start()) + 1
            raise InputError(f"{path}: line {line}: {cause}")
    try:
        return schema.model_validate(tomllib.loads(text))
    except tomllib.TOMLDecodeError as error:
        raise InputError(f"{path}: not valid TOML: {error}") from None
    except RecursionError:
        raise InputError(f"{path}: lists or tables are nested too deeply") from None
    except ValidationError as error:
        # A misspelt key also shows as a missing one, so the cause comes first.
        errors = sorted(error.errors(), key=lambda each: each["type"] != "extra_forbidden")
        lines = [f"{path}: {_describe(each, schema)}" for each in errors[:MAX_ERRORS_SHOWN]]
        raise InputError("\n".join(lines)) from None


def suggest(word: str, known: Iterable[str]) -> str:
    """A question that names the known word nearest to `word`."""
    nearest = difflib.get_close_matches(word.lower(), list(known), n=1, cutoff=0)
    return f"did you mean {nearest[0]!r}?" if nearest else "none is defined"


def _describe(error: ErrorDetails, schema: type[Table]) -> str:
    place = error["loc"]
    if error["type"] == "extra_forbidden":
        cause = f"unknown key; {suggest(str(place[-1]), _keys_at(schema, place[:-1]))}"
    elif error["type"] == "missing":
        cause = "is required"
    elif error["type"] == "value_error":
        cause = str(error["ctx"]["error"])
    elif error["type"] in ("tuple_type", "list_type") and isinstance(error["input"], dict):
        cause = f"must be a list of tables; write [[{place[-1]}]]"
    elif error["type"] in ("tuple_type", "list_type"):
        cause = f"must be a list in square brackets, not {error['input']!r:.60}"
    elif error["type"] in ("model_type", "dict_type"):
        cause = f"must be a table, not {error['input']!r:.60}"
    else:
        cause = f"{error['msg'].replace('Input should', 'must')}, not {error['input']!r:.60}"
    key = "".join(f"[{part}]" if isinstance(part, int) else f".{_shown(part)}" for part in place)
    return f"{key.removeprefix('.')}: {cause}" if key else cause


def _shown(key: str) -> str:
    return key if key.isprintable() and len(key) <= MAX_WORD else f"{key!r:.60}"


def _keys_at(schema: type[Table], place: Iterable[int | str]) -> list[str]:
    for part in place:
        if part in _fields(schema):
            schema = next(_tables_in(_fields(schema)[str(part)]), schema)
    return list(_fields(schema))


def _fields(schema: type[Table]) -> dict[str, Any]:
    return {field.alias or name: field.annotation for name, field in schema.model_fields.items()}


def _tables_in(annotation: Any) -> Iterator[type[Table]]:
    if isinstance(annotation, type(Table)) and issubclass(annotation, Table):
        yield annotation
    for argument in typing.get_args(annotation):
        yield from _tables_in(argument)
