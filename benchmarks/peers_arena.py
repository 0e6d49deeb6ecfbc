"""One live run: a job of two pods, on a spine of its own."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from peers_suite import LOAD_S, LOADS, PODS, stored
from peers_timing import spine_rate

HERE = Path(__file__).resolve().parent
FAST_SPINE = 10e9 / 8
LONGEST_RUN_S = 3600


class RunFailed(Exception):
    pass


@dataclass(frozen=True)
class Arena:
    model: str
    seed: int
    # What `peers_timing.speed` measured on this machine.
    speed: dict
    # Keeps each of cotune's histories and logs, if given.
    out: Path | None = None

    @property
    def congested_rate(self):
        return spine_rate(self.model, self.speed["micro_batch_s"])

    def scenario(self, entry, congested):
        rate = self.congested_rate if congested else FAST_SPINE
        lines = ['name = "peers"', f"seed = {self.seed}", "[network]", f"pods = {PODS}"]
        lines += [f'spine = "{rate * 8e-6:.2f} Mb/s"', "protect_tenants = true"]
        if congested:
            points = [[f"{turn * LOAD_S} s", load] for turn, load in enumerate(LOADS)]
            lines += ["[[background]]", 'transport = "udp"', f"load = {json.dumps(points)}"]
            lines += [f'repeat = "{len(LOADS) * LOAD_S} s"']
        lines += ["[[jobs]]", f'name = "{self.model}"', f'model = "{self.model}"']
        lines += [f"workers = {PODS}"]
        lines += [f"target_loss = {stored(self.model, 'goals')[entry['race']]['loss']}"]
        lines += [f"options = {{ entry = '{json.dumps(entry)}' }}"]
        return "\n".join(lines) + "\n"

    def run(self, race, method, options, batches, checkout=None, congested=True):
        """Rank 0's outcome. `method` is a peer, or `cotune` of this or another `checkout`."""
        entry = {"model": self.model, "race": race, "method": method, "options": options}
        entry |= {"batches": batches, "seed": self.seed}
        source = Path(checkout or HERE.parent).resolve() / "src"
        with tempfile.TemporaryDirectory(prefix=f"{self.model}-{race}-") as folder:
            scenario, run = Path(folder, "scenario.toml"), Path(folder, "run")
            scenario.write_text(self.scenario(entry, congested))
            if method != "cotune":
                finished = _python(source, "peers_fleet.py", scenario)
                return _outcome(finished.stdout + finished.stderr)
            arguments = "run", scenario, "--scale=1", "--out", run, "--json"
            finished = _python(source, "peers_cotune.py", *arguments)
            if self.out:
                shutil.copytree(folder, self.out / Path(folder).name)
            # A job that stops short of a target makes the command exit with 1, and still print.
            if not finished.stdout:
                raise RunFailed(finished.stderr[-2000:])
            if violations := json.loads(finished.stdout)["violations"]:
                raise RunFailed(f"the run broke a promise: {violations[0]}")
            return _outcome((run / "logs/job-0-rank-0.log").read_text())


def _python(source, script, *arguments):
    paths = [str(source), str(HERE), *filter(None, [os.environ.get("PYTHONPATH")])]
    try:
        return subprocess.run(
            [sys.executable, HERE / script, *arguments],
            env=os.environ | {"PYTHONPATH": os.pathsep.join(paths)},
            capture_output=True,
            text=True,
            timeout=LONGEST_RUN_S,
        )
    except subprocess.TimeoutExpired as error:
        raise RunFailed(str(error)) from None


def _outcome(printed):
    for line in printed.splitlines():
        if line.startswith('{"reached"'):
            return json.loads(line)
    raise RunFailed(f"rank 0 gave no outcome: {printed[-2000:]}")
