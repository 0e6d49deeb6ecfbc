import os
import subprocess
import sys
from importlib.metadata import version

import pytest
import typer
from typer.testing import CliRunner

from cotune.cli import simulate
from cotune.cli.main import app
from cotune.cli.output import console
from cotune.lab.simulator.comparison import run_policy
from tests.lab.scenario.samples import sample, write


def test_the_command_starts_no_pool_of_blas_threads():
    environment = {k: v for k, v in os.environ.items() if not k.endswith("_NUM_THREADS")}
    code = "import cotune.cli.main, scipy.linalg, psutil; print(psutil.Process().num_threads())"
    assert subprocess.check_output([sys.executable, "-c", code], env=environment) == b"1\n"


def test_it_tells_its_version():
    told = subprocess.check_output([sys.executable, "-m", "cotune", "--version"], text=True)
    assert told == f"cotune {version('cotune')}\n"


def test_users_text_reaches_the_terminal_as_text():
    with console.capture() as shown:
        console.print("sweep:a:1 \x1b[2J")
    assert shown.get() == "sweep:a:1 \\x1b[2J\n"


@pytest.mark.parametrize(("out", "status"), [("made", 0), ("taken", 2)])
def test_generate_takes_one_accumulation_and_refuses_a_file_as_its_folder(tmp_path, out, status):
    rows = (f"{bits},1,{row}" for bits in (32, 8) for row in ("0,5", "100,3", "400,2"))
    (tmp_path / "r.csv").write_text("\n".join(["bits,accumulation,step,loss", *rows]))
    (tmp_path / "taken").touch()
    command = [sys.executable, "-m", "cotune", "generate", "r.csv", "--seed", "1", "--out", out]
    assert subprocess.run(command, cwd=tmp_path, capture_output=True).returncode == status


def test_a_comparison_fails_if_a_live_run_did(tmp_path, monkeypatch):
    outcome = run_policy(sample(tmp_path), "untuned")
    monkeypatch.setattr(simulate, "_run_live", lambda *_: (outcome, 1))
    words = ["compare", str(write(tmp_path)), "--live", "--policy=untuned", f"--out={tmp_path}/out"]
    result = CliRunner().invoke(app, words)
    assert result.exit_code == 1 and "The run of untuned failed" in result.output


def test_a_live_run_gets_its_commands_signal_and_time_to_clean_up(tmp_path):
    child = f"""
import os, pathlib, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
os.kill(os.getppid(), signal.SIGTERM)
signal.sigwait([signal.SIGTERM])
pathlib.Path({str(tmp_path / "clean")!r}).touch()
"""
    with pytest.raises(typer.Exit) as ended:
        simulate.run_to_its_end([sys.executable, "-c", child])
    assert ended.value.exit_code == 143 and (tmp_path / "clean").exists()
