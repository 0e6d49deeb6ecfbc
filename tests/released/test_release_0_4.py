"""All that 0.4.0 wrote resumes as it does under 0.4.0, with which `make.py` made the pack."""

import contextlib
import io
import json
import os
import re
import runpy
import shutil
import sys

import lightning  # noqa: F401  The workers' fork server then imports it once for all.
import peft  # noqa: F401
import pytest
import tokenizers
import transformers

from tests.released.commands import cotune_here
from tests.released.scripts_0_4 import as_under_torchrun, run

PACK = "release-0.4.0.tar.xz"
STOPPED = "stateful", "sampled", "streamed", "hugging-face", "lightning"


@pytest.fixture(scope="module")
def ends(old):
    return json.loads((old / "ends.json").read_text())


def assert_resumed_at_the_same_place(ranks, expected):
    for rank, end in zip(ranks, expected, strict=True):
        assert len(end["rows"]) % 48, "it was not stopped in mid-epoch"
        assert rank["rows"] == end["rows"]
        assert rank["first_weights"] == end["first_weights"]


def assert_same_end(ranks, expected):
    assert_resumed_at_the_same_place(ranks, expected)
    for rank, end in zip(ranks, expected, strict=True):
        assert rank["state"] == pytest.approx(end["state"], rel=1e-5)
        assert rank["weights"] == pytest.approx(end["weights"], abs=1e-5)


@pytest.mark.parametrize("job", ["stateful", "sampled", "hugging-face", "lightning"])
def test_a_job_resumes_in_mid_epoch(cluster, ends, tmp_path, job):
    assert_same_end(cluster.launcher(tmp_path, job).run(run, job), ends[job])


def test_a_streaming_job_resumes_in_mid_epoch(cluster, ends, tmp_path):
    """Its coding is lossy, so only its loss need be the same, within streaming's tolerance."""
    ranks = cluster.launcher(tmp_path, "streamed").run(run, "streamed")
    assert_resumed_at_the_same_place(ranks, ends["streamed"])
    assert ranks[0]["weights"] == ranks[1]["weights"]
    assert ranks[0]["loss"] == pytest.approx(ends["streamed"][0]["loss"], rel=0.02)


def test_a_job_resumes_from_its_stash(old, cluster, ends, tmp_path):
    assert cluster.job("stashed")["checkpoints"] == []
    shutil.copytree(old / "stash", tmp_path / "stash")
    assert_same_end(cluster.launcher(tmp_path, "stashed").run(run, "stashed"), ends["stashed"])


def test_a_new_job_resumes_from_an_export(old, cluster, ends, tmp_path):
    launcher = cluster.launcher(tmp_path, "export")
    launcher.environment["COTUNE_RESUME"] = old / "export"
    assert_same_end(launcher.run(run, "stateful"), ends["export"])


def test_a_history_is_checked_and_reported(old):
    verdict = json.loads(cotune_here("check", old / "live-history", "--json"))
    assert verdict["violations"] == []
    assert verdict["evidence"]["one-version"] >= 6 * 17
    cotune_here("report", old / "live-history", "--out", old / "report.html")
    assert all(job in (old / "report.html").read_text() for job in STOPPED)


@pytest.fixture(scope="module")
def pretrained(tmp_path_factory):
    """A folder with a tiny language model, and a text that it can learn."""
    folder, words = tmp_path_factory.mktemp("pretrained"), ["end", "a", "b", "c", "d"]
    tokenizer = tokenizers.Tokenizer(
        tokenizers.models.WordLevel({word: i for i, word in enumerate(words)}, "end")
    )
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    wrapped = transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizer, eos_token="end")
    wrapped.save_pretrained(folder)
    transformers.set_seed(0)
    sizes = {"vocab_size": len(words), "n_embd": 16, "n_layer": 1, "n_head": 1}
    config = transformers.GPT2Config(**sizes, bos_token_id=0, eos_token_id=0)
    transformers.GPT2LMHeadModel(config).save_pretrained(folder)
    (folder / "text").write_text("a b c d a b c d\n" * 54)
    return folder


def losses_of_example(script, arguments, folder, pattern):
    """The numbers that it prints after `pattern`."""
    as_under_torchrun()
    os.chdir(folder)
    sys.argv = [str(word) for word in (script, *arguments)]
    sys.path.insert(0, str(script.parent))
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        runpy.run_path(str(script), run_name="__main__")
    return [float(loss) for loss in re.findall(pattern + r"(\d+\.\d+)", printed.getvalue())]


def test_the_first_example_runs_unchanged(old, cluster, tmp_path):
    script = old / "examples" / "train_cotune.py"
    launcher = cluster.launcher(tmp_path, "example")
    [loss], [other] = launcher.run(losses_of_example, script, (), tmp_path, "loss ")
    assert loss == other < 2.5  # It begins at 5.7.


@pytest.mark.parametrize(
    ("name", "options", "pattern"),
    [
        ("finetune_hugging_face", (), r"held-out loss \w+: "),
        ("trainer_hugging_face", (), r"'eval_loss': '?"),
        ("trainer_lightning", ("--devices", 2), r"held_out[ │]+"),
    ],
    ids=["loop", "hugging-face", "lightning"],
)
def test_an_example_fine_tunes_unchanged(
    old, cluster, pretrained, tmp_path, name, options, pattern
):
    script = old / "examples" / f"{name}.py"
    arguments = pretrained / "text", "--model", pretrained, *options
    launcher = cluster.launcher(tmp_path, name.replace("_", "-"))
    (before, *_, after), _ = launcher.run(losses_of_example, script, arguments, tmp_path, pattern)
    assert after < before


def test_a_backup_is_restored(old, cluster):
    newest = {job: cluster.job(job)["checkpoints"][-1] for job in STOPPED}
    cluster.restore(old / "stopped.backup")
    for job, step in newest.items():
        cluster.await_job(job, lambda told, step=step: told["checkpoints"][-1:] == [step])
        told = json.loads(cluster("export", job, old / f"export-{job}", "--json"))
        assert (told["step"], told["acknowledged"]) == (step, True)
