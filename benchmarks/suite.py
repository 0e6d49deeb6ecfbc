"""Every figure of the tuner's targets, over a suite that its seeds fix (simulated).

    python benchmarks/suite.py --seeds 0:10 --policy best-fixed    # quick
    python benchmarks/suite.py --policy joint-no-prices            # what a part contributes
    python benchmarks/suite.py --models set-aside --seeds 1000:1030 --json
    python benchmarks/suite.py --suite scarce                      # a tenth of the spine
    python benchmarks/suite.py --suite long                        # ten jobs, ten times as long
    python benchmarks/suite.py --suite waves                       # load that swings in seconds
    python benchmarks/suite.py FILE.toml ...                       # these scenarios instead

The models are the `open` corpus; the same among `traps`; those `made-up`; those `set-aside` until
0.2.0; the `assorted`; or, for final figures only, the `unseen`. Scenarios and results are kept in
the cache, until a source file that they depend on changes. To use several machines, give each a
`--shard`, such as 0/4, merge their caches, and run once more with none.
"""

import cotune.cli  # isort: skip  # One BLAS thread, as the command has.

import hashlib
import json
import os
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path
from statistics import geometric_mean
from typing import Annotated, Literal

import made_up
import msgspec
import typer
from msgspec.structs import replace
from suite_targets import TARGETS, Case, congested, time_of

from cotune.history.results import Results
from cotune.lab.scenario.generator import SUITES, generate, generate_from, indexed
from cotune.lab.scenario.loading import load
from cotune.lab.scenario.model import Scenario
from cotune.lab.simulator.comparison import POLICIES, check_names, rank, run_entrant
from cotune.lab.simulator.hindsight import Entrant, compute_only_s, entrants

SOURCE = Path(cotune.__file__).parent
CORPUS = Path(__file__).parents[1] / "scenarios" / "recordings"
CACHE = Path(tempfile.gettempdir()) / "cotune-suite"
RIVALS = [policy for policy in POLICIES if any(policy in each.rivals for each in TARGETS)]
# These policies run no code of the search, so their results outlive a change to it.
NO_SEARCH = ("fixed:", "untuned", "bandit", "independent")

Models = Literal["open", "traps", "set-aside", "assorted", "unseen", "made-up"]


def scenario_path(
    seed: int, models: Models, suite: str, jobs: int, corpus: Path, folder: Path
) -> Path:
    kind = SUITES[suite]._replace(most_jobs=min(jobs, SUITES[suite].most_jobs))
    place = folder / f"{models}-{suite}-{kind.most_jobs}", kind
    if models == "made-up":
        return generate_from(seed, made_up.model, *place)
    recordings = indexed(corpus if models in ("open", "traps") else corpus / models)
    if models == "traps":
        return generate(seed, list(recordings), *place)
    return generate_from(seed, lambda draws: draws.choice(list(recordings.values()))(), *place)


@cache
def sources(with_search: bool) -> str:
    def counts(path: Path) -> bool:
        searches = "tuning" in path.parts[-3:] and path.stem not in ("fixed", "grants")
        return with_search or not (searches or path.stem == "oracle")

    return digest(*(path.read_bytes() for path in sorted(SOURCE.rglob("*.py")) if counts(path)))


def digest(*parts: object) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(parts)).hexdigest()[:20]


def kept(folder: Path, scenario: Scenario, key: object, kind: object, work: Callable[[], object]):
    """A recording counts by its contents, as its path differs between machines."""
    jobs = [(replace(job, recording=None), job.recording.digest) for job in scenario.jobs]
    path = folder / f"{digest(replace(scenario, jobs=jobs), key)}.json"
    if not path.exists():
        unfinished = path.with_suffix(f".{os.getpid()}")
        unfinished.write_bytes(msgspec.json.encode(work()))
        unfinished.replace(path)
    return msgspec.json.decode(path.read_bytes(), type=kind)


def finalists(path: Path, policies: list[str], folder: Path) -> dict[str, list[Entrant]]:
    scenario = load(path)
    check_names(scenario, policies)
    work = partial(entrants, scenario, policies)
    return kept(folder, scenario, (policies, sources(False)), dict[str, list[Entrant]], work)


def result(path: Path, entrant: Entrant, folder: Path) -> Results:
    scenario, code = load(path), sources(not entrant.policy.startswith(NO_SEARCH))
    return kept(folder, scenario, (entrant, code), Results, partial(run_entrant, scenario, entrant))


def run_all(pool, paths: list[Path], policies: list[str], folder: Path) -> list[Case]:
    runs = {}
    found = dict(
        zip(
            paths,
            pool.map(partial(finalists, policies=policies, folder=folder), paths),
            strict=True,
        )
    )
    for path, by_policy in found.items():
        for entrant in dict.fromkeys(each for own in by_policy.values() for each in own):
            runs[path, entrant] = pool.submit(result, path, entrant, folder)
    return [
        Case(
            load(path),
            {
                name: min((runs[path, e].result() for e in own), key=rank)
                for name, own in by_policy.items()
            },
        )
        for path, by_policy in found.items()
    ]


def over_joint(cases: list[Case]) -> dict[str, float | None]:
    """Each policy's time over joint's, where both finished."""
    times = [
        {name: each.geomean_s for name, each in runs.items()}
        | {"compute alone": compute_only_s(scenario)}
        for scenario, runs in cases
        if runs["joint"].geomean_s
    ]
    ratios = {name: [t[name] / t["joint"] for t in times if t[name]] for name in (times or [{}])[0]}
    return {name: geometric_mean(each) if each else None for name, each in ratios.items()}


def report(cases: list[Case]) -> dict:
    return {
        "kind": "simulated",
        "targets": [verdict for target in TARGETS if (verdict := target.judge(cases))],
        "over_joint": {
            "all": over_joint(cases),
            "congested": over_joint([case for case in cases if congested(case.scenario)]),
        },
        "scenarios": {
            scenario.name: {
                "congested": congested(scenario),
                "compute_only_s": compute_only_s(scenario),
                "geomean_s": {name: each.geomean_s for name, each in runs.items()},
                "ran_as": {name: each.policy for name, each in runs.items() if each.policy != name},
            }
            for scenario, runs in cases
        },
    }


def print_tables(cases: list[Case], figures: dict) -> None:
    rivals = list(cases[0].runs)[1:]
    print(f"{'over joint':26}jobs  joint, s", *(f"{name[-12:]:>12}" for name in rivals))
    for _, runs in cases:
        joint, fixed = runs["joint"], runs.get("best-fixed")
        ratios = (f"{time_of(runs[name]) / time_of(joint):12.3f}" for name in rivals)
        head = f"{joint.scenario:26}{len(joint.jobs):4}{time_of(joint):10.1f}"
        print(head, *ratios, fixed.policy if fixed else "")
    for group, ratios in figures["over_joint"].items():
        cells = (f"{ratios.get(name) or 0:12.3f}" for name in [*rivals, "compute alone"])
        print(f"{group:40}", *cells, "(the last is compute alone)")
    print(f"\n{'':40}  value  floor   goal  met      worst")
    row = "{what:40}{value:7.3f}{floor:7.3g}{goal:7.3g}  {met:7}{worst:7.3f} in {worst_scenario}"
    for verdict in figures["targets"]:
        lists = (
            f"; {key}: {', '.join(verdict[key])}"
            for key in ("void", "rival_failed")
            if verdict[key]
        )
        numbers = {key: float("nan") for key in ("value", "worst") if verdict[key] is None}
        print(row.format(**verdict | numbers), *lists, sep="")


def main(
    files: Annotated[list[Path] | None, typer.Argument()] = None,
    models: Models = "open",
    suite: Literal["usual", "scarce", "long", "waves"] = "usual",
    seeds: Annotated[str, typer.Option(help="FIRST:END[:STEP], without END itself.")] = "0:30",
    policy: Annotated[list[str] | None, typer.Option(help="Beside joint. Default: rivals.")] = None,
    jobs: Annotated[int, typer.Option(min=1, help="The most in a fleet.")] = 40,
    corpus: Path = CORPUS,
    shard: str = "0/1",
    processes: int = len(os.sched_getaffinity(0)),
    cache: Path = CACHE,
    as_json: Annotated[bool, typer.Option("--json")] = False,
) -> None:
    policies = list(dict.fromkeys(["joint", *(policy or RIVALS)]))
    mine, shards = map(int, shard.split("/"))
    cache.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(processes) as pool:
        make = partial(
            scenario_path, models=models, suite=suite, jobs=jobs, corpus=corpus, folder=cache
        )
        numbers = range(*map(int, seeds.split(":")))[mine::shards]
        paths = files[mine::shards] if files else list(pool.map(make, numbers))
        cases = run_all(pool, paths, policies, cache)
    if as_json:
        print(json.dumps({"models": "files" if files else models, "seeds": seeds} | report(cases)))
    elif cases:
        print_tables(cases, report(cases))


if __name__ == "__main__":
    app = typer.Typer(add_completion=False, rich_markup_mode=None)
    app.command(help=__doc__)(main)
    app()
