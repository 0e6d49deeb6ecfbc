"""Runs the commands of the manual's walk-through, as the page has them, on fewer steps."""

import os
import re
import shutil
import subprocess
import sys
from importlib.metadata import metadata
from pathlib import Path

import pytest
import safetensors.torch
import torch
from msgspec.json import decode
from torch.nn.functional import cross_entropy

from cotune.cluster.folder import _free_ports
from cotune.controller.core.status import Explanation
from examples import tiny_text
from rigs.ports import free_port
from tests.tuning.test_mirroring import PACKED, TWINNED, TWINS, run, stays

ROOT = Path(__file__).parents[2]
PAGE = (ROOT / "docs" / "first-job.md").read_text("utf-8")
JOBS = "packed", "first", "plain"
# Twelve steps, of the page's 256.
SEQUENCES = 192
CAP_MBIT_S = int(re.search(r"at (\d+) Mb/s", PAGE)[1])


def replace_in(path, pattern, new):
    text, count = re.subn(pattern, new, path.read_text())
    assert count
    path.write_text(text)


def commands():
    """The tests' set-up has installed the package, with that extra."""
    install, *rest = "".join(re.findall(r"```sh\n(.*?)```", PAGE, re.DOTALL)).splitlines()
    extra = re.fullmatch(r'pip install "\.\[(\w+)]"', install)[1]
    assert extra in metadata("cotune").get_all("Provides-Extra")
    accounts = [f"cotune explain {job} --json > {job}.json" for job in JOBS]
    return "\n".join([*rest[:-1], *accounts, rest[-1]])


@pytest.mark.timeout(600)  # It starts twelve processes that import PyTorch.
def test_the_walk_through_ends_with_a_measured_saving_and_the_model(tmp_path):
    examples, first = shutil.copytree(ROOT / "examples", tmp_path / "examples"), _free_ports(30)
    replace_in(examples / "tiny_text.py", "sequences=4096", f"sequences={SEQUENCES}")
    replace_in(examples / "slow-cluster.toml", r"74(\d\d)", lambda it: str(first + int(it[1])))
    given = {name: it for name, it in os.environ.items() if not name.startswith("COTUNE_")}
    given |= {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    given |= {"PET_MASTER_PORT": str(free_port()), "COTUNE_PORT": str(free_port())}
    given |= {"COTUNE_STASH": str(tmp_path / "stash")}
    try:
        script = ["bash", "-ec", commands()]
        said = subprocess.check_output(script, cwd=tmp_path, env=given, text=True)
    finally:
        subprocess.run(["cotune", "down", "--cluster", tmp_path / "slow-cluster"], env=given)

    losses = [float(each) for each in re.findall(r"^loss (\d\.\d{4})", said, re.MULTILINE)]
    assert len(losses) == 2 * len(JOBS) and max(losses) - min(losses) < 0.01
    assert "What held it back: waiting for gradients" in said and "x1, twinned" in said

    packed, twinned, plain = (
        decode((tmp_path / f"{job}.json").read_text(), type=Explanation).lately for job in JOBS
    )
    # The cap sets these times: the plain job waits for over a second in each step. No job can save
    # more than that whole wait, in which both pods send at once.
    crossing_s = plain.sent_bytes / 2 / (CAP_MBIT_S * 1e6 / 8)
    for each in packed, twinned:
        assert 0 <= each.least_saved_s < crossing_s and each.seconds < plain.seconds
        assert each.saved_bytes == pytest.approx(plain.sent_bytes - each.sent_bytes, rel=0.1)
    assert twinned.sent_bytes < packed.sent_bytes < plain.sent_bytes

    model, (inputs, labels) = tiny_text.ByteModel(), tiny_text.text_dataset(SEQUENCES)[:]
    model.load_state_dict(safetensors.torch.load_file(tmp_path / "model" / "model.safetensors"))
    with torch.no_grad():
        assert abs(cross_entropy(model(inputs), labels) - losses[0]) < 1e-3


@pytest.mark.parametrize(("words", "setting"), [({"mirror": False}, PACKED), (TWINS, TWINNED)])
def test_its_jobs_save_what_they_claim(tmp_path, words, setting):
    """In the simulator, where no other work can move the clock."""
    size = 4 * sum(each.numel() for each in tiny_text.ByteModel().parameters())
    job = {"gradient": f"{size} B", "compute": "50 ms", "max_steps": 256}
    link = {"spine": "100 Gb/s", "fleet_cap": f"{CAP_MBIT_S} Mb/s"}
    (tuned, [timeline]), (plain, _) = (
        run(tmp_path, ((0, 0),), (job | words,), policy, **link) for policy in ("joint", "untuned")
    )
    claimed = tuned.jobs[0].totals
    saved_s = plain.jobs[0].totals.seconds - claimed.seconds
    assert stays(timeline)[-1] == setting
    assert saved_s / 2 < claimed.least_saved_s < saved_s < claimed.most_saved_s
    assert saved_s / 1.15 < claimed.saved_s <= saved_s
