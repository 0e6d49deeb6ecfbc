"""Quantities as people type them, turned into seconds, bytes and bytes a second.

Letter case is ignored wherever it cannot change the meaning. Where it can (Gb or GB), the text is
refused, since a guess would be wrong by a factor of eight.
"""

import re

BITS_PER_BYTE = 8

_SECONDS = {
    spelling: factor
    for factor, spellings in {
        1e-6: "us µs μs usec microsecond microseconds",
        1e-3: "ms msec msecs millisecond milliseconds",
        1.0: "s sec secs second seconds",
        60.0: "m min mins minute minutes",
        3600.0: "h hr hrs hour hours",
        86400.0: "d day days",
    }.items()
    for spelling in spellings.split()
}
_PREFIXES = {"": 1.0} | {
    spelling: float(base**power)
    for power, names in enumerate(("kilo kibi", "mega mebi", "giga gibi", "tera tebi"), 1)
    for base, name in zip((1000, 1024), names.split(), strict=True)
    for spelling in (name, name[0] if base == 1000 else name[0] + "i")
}
_QUANTITY = re.compile(r"([-+]?[\d.,_]*\d\.?(?:[eE][-+]?\d+)?)\s*(\D*)")
_DATA = re.compile(r"([a-z]*?)(b|bits?|bytes?)(ps|/s|/sec|/second|persecond)?", re.IGNORECASE)
_MAYBE_THOUSANDS = re.compile(r"[-+]?[1-9]\d{0,2},\d{3}")


def parse_number(text: str) -> float:
    """A number with a decimal point or a decimal comma."""
    if _MAYBE_THOUSANDS.fullmatch(text):
        whole, decimal = text.replace(",", ""), text.replace(",", ".")
        raise ValueError(f"{text!r} is ambiguous; write {whole} or {decimal}")
    try:
        return float(text.replace(",", "."))
    except ValueError:
        raise ValueError(f"{text!r} is not a number") from None


def _split(value: object, example: str) -> tuple[float, str]:
    """The number and its unit. Only zero may go without a unit."""
    match = _QUANTITY.fullmatch(str(value).strip())
    if match is None:
        raise ValueError(f'{value!r} is not a number with a unit, such as "{example}"')
    number, unit = parse_number(match[1]), "".join(match[2].split())
    if number and not unit:
        raise ValueError(f'{value!r} needs a unit, as in "{example}"')
    return number, unit


def parse_seconds(value: object) -> float:
    number, unit = _split(value, "400 ms")
    if unit and unit.lower() not in _SECONDS:
        raise ValueError(f"{value!r} is not a time; use ms, s, min, h or d")
    return number * _SECONDS.get(unit.lower(), 1.0)


def parse_bytes(value: object) -> float:
    return _parse_data(value, "1.5 GB", per_second=False)


def parse_rate(value: object) -> float:
    return _parse_data(value, "100 Gb/s", per_second=True)


def _parse_data(value: object, example: str, per_second: bool) -> float:
    number, unit = _split(value, example)
    if not unit:
        return 0.0
    match = _DATA.fullmatch(unit)
    if match is None or match[1].lower() not in _PREFIXES or bool(match[3]) != per_second:
        raise ValueError(f'{value!r} is not a {"rate" if per_second else "size"} like "{example}"')
    prefix, word, per = match.groups("")
    if word in "bB" and _could_be_either(prefix, word, per):
        suffix = "/s" if per else ""
        bits, whole_bytes = (f"{prefix.upper()}{name}{suffix}" for name in ("bit", "B"))
        raise ValueError(f"{value!r} could be bits or bytes; write {bits} or {whole_bytes}")
    in_bits = word.lower().startswith("bit") or (word == "b" and per_second)
    return number * _PREFIXES[prefix.lower()] / (BITS_PER_BYTE if in_bits else 1)


def _could_be_either(prefix: str, letter: str, per: str) -> bool:
    """Whether a lone b or B was typed without regard to case, where both readings are common."""
    if not per:
        return letter == "b" and prefix[:1].isupper()
    if letter == "B":
        return per.isupper()
    return per != "ps" and prefix.islower() and prefix != "k"


def parse_share(value: object) -> object:
    """Lets "70%" stand for 0.7."""
    if isinstance(value, str) and value.strip().endswith("%"):
        return parse_number(value.strip().removesuffix("%").strip()) / 100
    return value
