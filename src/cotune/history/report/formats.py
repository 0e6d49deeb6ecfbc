"""Numbers as the report writes them."""

from datetime import UTC, datetime

from cotune.core.inputs.units import BITS_PER_BYTE


def clock(seconds: float) -> str:
    minutes, second = divmod(max(round(seconds), 0), 60)
    hours, minute = divmod(minutes, 60)
    return f"{hours}:{minute:02}:{second:02}" if hours else f"{minute}:{second:02}"


def time_of_day(unix_s: float) -> str:
    return f"{datetime.fromtimestamp(round(unix_s), UTC):%H:%M:%S}"


def some(names: list[str]) -> str:
    return ", ".join(names[:5]) + f" and {len(names) - 5} more" * (len(names) > 5)


def count(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


def rate(bytes_a_second: float) -> str:
    bits = bytes_a_second * BITS_PER_BYTE
    units = ((1e12, "Tb/s"), (1e9, "Gb/s"), (1e6, "Mb/s"))
    size, unit = next(((size, unit) for size, unit in units if bits >= size), (1e3, "kb/s"))
    return f"{bits / size:.3g} {unit}"


def duration(seconds: float, digits: int = 3) -> str:
    for unit, name in ((3600, "h"), (60, "min")):
        if abs(seconds) >= 2 * unit:
            return f"{_rounded(seconds / unit, digits)} {name}"
    return f"{_rounded(seconds, digits)} s"


def worker_time(seconds: float, digits: int = 3) -> str:
    return f"{_rounded(seconds / 3600, digits)} worker-h"


def _rounded(number: float, digits: int) -> str:
    return f"{float(f'{number:.{digits}g}'):,.10g}"


def size(number: float) -> str:
    units = ((1e15, "PB"), (1e12, "TB"), (1e9, "GB"), (1e6, "MB"))
    scale, unit = next((each for each in units if abs(number) >= each[0]), (1e3, "kB"))
    return f"{round(number / scale, 1):g} {unit}"
