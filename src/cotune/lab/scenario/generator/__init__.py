"""Writes uneven scenarios, each decided by its seed alone."""

import json
import random
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

import tomlkit

from cotune.lab.scenario.generator.recordings import TRAPS, Runs, log_uniform, made_up, stretched
from cotune.lab.scenario.recording_csv import read_recording, write_recording

Table: TypeAlias = dict[str, Any]


class Kind(NamedTuple):
    name: str
    # Other tenants' load stays within these shares of the spine, ...
    loads: tuple[float, float] = (0.70, 0.95)
    # ... and holds each value for this many seconds. None: it never changes.
    holds: tuple[float, float] | None = (30, 240)
    misleading: bool = False
    pods: tuple[int, ...] = (2,)


# Seeds take these in turn, so any ten seeds in a row cover them all.
KINDS = (
    Kind("congested"),
    Kind("misleading", misleading=True),
    Kind("steady", holds=None),
    Kind("swinging", loads=(0.0, 1.0), holds=(60, 240)),
    Kind("restless", holds=(3, 30)),
    Kind("many-pods", pods=(3, 4, 6)),
    Kind("idle", loads=(0.0, 0.3)),
    Kind("misleading", misleading=True),
    Kind("congested"),
    Kind("swinging-misleading", loads=(0.0, 1.0), holds=(10, 240), misleading=True),
)
LOAD_POINTS = 16


class Suite(NamedTuple):
    """What sets a suite's scenarios apart from the usual ones of the same seeds."""

    spine: str = "100 Gb/s"
    # Every run takes this many times its recorded steps.
    stretch: int = 1
    most_jobs: int = 40
    # In place of its kind's load, the spine is in turn half free and all but full.
    waves: bool = False


USUAL = Suite()
SUITES = {
    "usual": USUAL,
    "scarce": Suite("10 Gb/s"),
    "long": Suite(stretch=10, most_jobs=10),
    "waves": Suite(waves=True),
}


class Model(NamedTuple):
    name: str
    runs: Runs
    target_loss: float
    loss_noise: float


Draw: TypeAlias = Callable[[random.Random], Model]


def indexed(folder: Path) -> dict[Path, Callable[[], Model]]:
    """The recordings that a folder's index lists, each with what reads it."""

    def read(name: str, keys: dict[str, float]) -> Model:
        return Model(name, list(read_recording(folder / f"{name}.csv").runs), **keys)

    index = json.loads((folder / "index.json").read_text())
    return {folder / f"{name}.csv": partial(read, name, keys) for name, keys in index.items()}


def generate(seed: int, recordings: Sequence[Path], folder: Path, suite: Suite = USUAL) -> Path:
    """Write a scenario, and the recordings that it makes from the real ones; return its path."""
    kind = KINDS[seed % len(KINDS)]
    return _write(seed, kind, partial(_mixed, kind, recordings), folder, suite)


def generate_from(seed: int, draw: Draw, folder: Path, suite: Suite = USUAL) -> Path:
    """The same kinds of load, with models just as `draw` gives them."""
    kind = KINDS[seed % len(KINDS)]
    name = kind.name.removesuffix("-misleading").replace("misleading", "congested")
    return _write(seed, kind._replace(name=name), draw, folder, suite)


def _write(seed: int, kind: Kind, draw: Draw, folder: Path, suite: Suite) -> Path:
    draws = random.Random(f"scenario/{seed}")
    folder.mkdir(parents=True, exist_ok=True)
    name = f"{kind.name}-{seed}"
    pods = draws.choice(kind.pods)
    network = {
        "pods": pods,
        "spine": suite.spine,
        "worker_link": draws.choice(("100 Gb/s", "100 Gb/s", "400 Gb/s")),
        "protect_tenants": kind.loads[1] < 1 and draws.random() < 0.2,
        "monitor": draws.random() < 0.8,
    }
    models = [
        _keys(draws, draw(draws), folder / f"{name}-{index}.csv", suite.stretch)
        for index in range(draws.randint(2, 4))
    ]
    backgrounds = _backgrounds(draws, kind, pods)
    tables = [
        ("", {"name": name, "seed": seed}),
        ("[network]", network),
        *(("[[background]]", table) for table in (_waves(seed) if suite.waves else backgrounds)),
        *(("[[jobs]]", table) for table in _jobs(draws, models, pods, suite.most_jobs)),
    ]
    path = folder / f"{name}.toml"
    write_toml(path, tables)
    return path


def write_toml(path: Path, tables: Iterable[tuple[str, Table]]) -> None:
    """Each table comes with its heading, which is empty for the top level."""
    document: Table = {}
    for heading, table in tables:
        if heading.startswith("[["):
            document.setdefault(heading.strip("[]"), []).append(table)
        else:
            document |= {heading.strip("[]"): table} if heading else table
    path.write_text(tomlkit.dumps(document))


def _mixed(kind: Kind, recordings: Sequence[Path], draws: random.Random) -> Model:
    if draws.random() < (0.5 if kind.misleading else 0.15):
        name, runs = "made-up", made_up(draws)
    else:
        source = draws.choice(recordings)
        name, runs = source.stem, list(read_recording(source).runs)
    target = _target(draws, runs)
    if kind.misleading:
        for trap in draws.sample(sorted(TRAPS), draws.randint(1, 2)):
            name, runs = f"{name}+{trap}", TRAPS[trap](runs, draws)
    fall = max(run.losses[0] for run in runs if run.losses) - target
    return Model(name, runs, target, fall * log_uniform(draws, 0.006, 0.075))


def _keys(draws: random.Random, model: Model, path: Path, stretch: int) -> Table:
    """Write one recording; return the keys that all jobs of this model share."""
    write_recording(path, [stretched(run, stretch) for run in model.runs])
    return {
        "name": model.name,
        "recording": path.name,
        "target_loss": float(f"{model.target_loss:.6g}"),
        "loss_noise": float(f"{model.loss_noise:.3g}"),
        **({"family": path.stem} if draws.random() < 0.7 else {}),
    }


def _target(draws: random.Random, runs: Runs) -> float:
    """A little above where the most precise runs end."""
    summed = [run for run in runs if not run.setting.kind.sums_in_pod]
    bits = max(run.setting.bits for run in summed)
    precise = [run for run in summed if run.setting.bits == bits]
    first, last = precise[0].losses[0], max(run.lowest_loss for run in precise)
    return last + (first - last) * draws.uniform(0.015, 0.05)


def _backgrounds(draws: random.Random, kind: Kind, pods: int) -> list[Table]:
    low, high = kind.loads
    burst = round(draws.uniform(0.03, 0.12), 2) if kind.holds and draws.random() < 0.5 else 0.0
    groups = [list(range(pods))] if pods == 2 else [[pod] for pod in range(pods)]
    tables = [_load(draws, kind, low, high - burst) | {"pods": group} for group in groups]
    if burst:
        lengths = {"on": f"{draws.randint(1, 8)} s", "off": f"{draws.randint(10, 40)} s"}
        tables.append({"transport": "tcp", "flows": 16, "burst": {"load": burst, **lengths}})
    return tables


def _waves(seed: int) -> list[Table]:
    half_s = round(log_uniform(random.Random(f"waves/{seed}"), 3, 30))
    load = [["0 s", 0.5], [f"{half_s} s", 0.99]]
    return [{"transport": "udp", "load": load, "repeat": f"{2 * half_s} s"}]


def _load(draws: random.Random, kind: Kind, low: float, high: float) -> Table:
    table: Table = {"transport": draws.choice(("udp", "udp", "tcp")), "load": []}
    at = 0
    for _ in range(LOAD_POINTS if kind.holds else 1):
        table["load"].append([f"{at} s", round(draws.uniform(low, high), 2)])
        at += round(log_uniform(draws, *kind.holds)) if kind.holds else 0
    return table | ({"repeat": f"{at} s"} if kind.holds else {})


def _jobs(draws: random.Random, models: Sequence[Table], pods: int, most: int) -> list[Table]:
    """Groups of like jobs. The first few are far heavier than the rest."""
    tables: list[Table] = []
    left = min(draws.choice((12, 20, 30, 40, 40)), most)
    arrivals_s = draws.choice((0, 60, 180, 400))
    while left:
        heavy = len(tables) < 2
        count = min(draws.randint(1, 2) if heavy else draws.randint(2, 6), left)
        model = draws.choice(models)
        gradient = draws.uniform(4, 10) if heavy else log_uniform(draws, 0.5, 2.5)
        table = model | {
            "name": f"{chr(ord('a') + len(tables))}.{model['name']}",
            "count": count,
            "workers": draws.choice((128, 256) if heavy else (32, 48, 64, 128, 256)),
            "pods": sorted(draws.sample(range(pods), min(draws.choice((2, 2, 3)), pods))),
            "start": f"{draws.uniform(0, arrivals_s / 2):.1f} s",
            "start_every": f"{draws.uniform(0, arrivals_s / 2) / count:.1f} s",
            "gradient": f"{gradient:.2f} GB",
            "compute": f"{log_uniform(draws, 100, 900):.0f} ms",
            "compute_jitter": draws.choice((0.02, 0.05, 0.1)),
            "overlap": draws.choice((0.0, 0.0, 0.0, 0.5)),
        }
        if draws.random() < 0.1:
            table |= draws.choice([{"min_bits": 1}, {"max_accumulation": 4}])
        tables.append(table)
        left -= count
    return tables
