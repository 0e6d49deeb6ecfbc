"""TRL's trainers subclass Hugging Face's, and gather metrics inside each micro-batch."""

import os
import signal
import time
from itertools import count

import numpy as np
import pytest
import torch

from tests.pytorch.hosting import as_torchrun
from tests.pytorch.killing import killed_and_relaunched, on_cluster
from tests.pytorch.toys import weights

trl = pytest.importorskip("trl")

WORDS = ["pad", "end", *"abcdefghijklmn"]
_OPTIONS = {
    "": {},
    "as a stage": {},
    "as a stage that precomputes": {"precompute_ref_log_probs": True},
    "that syncs": {"sync_ref_model": True, "ref_model_sync_steps": 1},
    "that iterates": {"num_iterations": 2},
    "that generates ahead": {"steps_per_generation": 3},
}


def trained(kind, folder, is_tuned, after_step=int, signals=None):
    """`signals` come in those of this launch's passes, and each aborts its step."""
    import transformers
    from datasets import Dataset, load_from_disk
    from tokenizers import Tokenizer, models, pre_tokenizers

    from cotune.transformers import Trainer

    kind, _, variant = kind.partition(" ")
    generates = kind in ("RLOO", "GRPO")
    words = Tokenizer(models.WordLevel({word: n for n, word in enumerate(WORDS)}, "pad"))
    words.pre_tokenizer = pre_tokenizers.Whitespace()
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=words, pad_token="pad", eos_token="end"
    )

    def model():
        torch.manual_seed(0)
        sizes = {"hidden_size": 16, "intermediate_size": 32, "num_attention_heads": 2}
        config = transformers.LlamaConfig(vocab_size=len(WORDS), num_hidden_layers=1, **sizes)
        return transformers.LlamaForCausalLM(config)

    random = np.random.default_rng(0)
    columns = {"SFT": ["text"], "DPO": ["prompt", "chosen", "rejected"]}.get(kind, ["prompt"])
    rows = {
        name: [" " + " ".join(random.choice(WORDS[2:], random.integers(2, 9))) for _ in range(32)]
        for name in columns
    }
    arguments = getattr(trl, f"{kind}Config")(
        str(folder / kind),
        per_device_train_batch_size=2,
        gradient_accumulation_steps=2,
        max_steps=16,
        optim="sgd",
        learning_rate=0.1,
        use_cpu=True,
        bf16=False,
        ddp_backend="gloo",
        save_strategy="no",
        report_to=[],
        disable_tqdm=True,
        **_OPTIONS[variant],
        **{"num_generations": 2, "max_completion_length": 4, "beta": 0.0} if generates else {},
    )
    data = Dataset.from_dict(rows)
    if "precomputes" in variant:  # Rank 0 writes the figures beside it, for all to read.
        data = load_from_disk(folder / "rows")
    elif kind == "DPO" and os.environ["RANK"] == "0":
        data.save_to_disk(folder / "rows")
    parts = {"train_dataset": data, "processing_class": tokenizer}
    parts |= {"ref_model": model()} if kind == "DPO" and "precomputes" not in variant else {}
    parts |= {"reward_funcs": reward} if generates else {}
    make = getattr(trl, f"{kind}Trainer")
    if is_tuned:
        make, parts["cotune"] = (
            type("Mine", (Trainer, make), {}),
            {"pin": (32, 2), "checkpoint_every": 0.01}
            | ({"stage": kind} if "stage" in variant else {}),
        )

    class Calls(transformers.TrainerCallback):
        def on_step_end(self, args, state, *_, **__):
            steps.append(state.global_step)
            after_step(state.global_step)

    trainer, steps = make(model=model(), args=arguments, callbacks=[Calls()], **parts), []
    before, passes, stock_step = weights(trainer.model), count(1), trainer.training_step

    def training_step(*given):
        loss = stock_step(*given)
        if number := (signals or {}).get(next(passes)):
            torch.distributed.barrier()
            signal.raise_signal(number)
            while not trainer.job.step.is_aborted:
                time.sleep(0.01)
        return loss

    trainer.training_step = training_step
    signal.signal(signal.SIGHUP, lambda *_: None)
    trainer.train()
    assert not is_tuned or trainer.job.outcome == "finished"
    return weights(trainer.model) - before, steps[0]


def reward(completion_ids, **_):
    return [float(sum(each)) for each in completion_ids]


def launched(kind, folder, is_tuned, *faults):
    os.environ |= {"LOCAL_WORLD_SIZE": "2", "COTUNE_DISABLE": str(int(not is_tuned))}
    return as_torchrun(lambda _: trained(kind, folder, is_tuned, *faults), folder)


@pytest.mark.parametrize("kind", ["SFT", "DPO", "DPO that syncs"])
def test_it_equals_stock_through_a_kill(issue_ticket, tmp_path, kind):
    launcher = on_cluster(issue_ticket, tmp_path)
    stock, _ = launcher.run(launched, kind, tmp_path, False)[0]
    assert np.abs(stock).max() > 1e-3
    for tuned, first_step in killed_and_relaunched(launcher, launched, kind, tmp_path, True):
        assert first_step > 1
        np.testing.assert_allclose(tuned, stock, atol=1e-6)


def test_a_stage_refuses_a_reference_model_of_the_weights_before(issue_ticket, tmp_path):
    (launcher := on_cluster(issue_ticket, tmp_path)).run(launched, "SFT", tmp_path, True)
    with pytest.raises(RuntimeError, match="reference model holds a copy"):
        launcher.run(launched, "DPO as a stage", tmp_path, True)
    with pytest.raises(RuntimeError, match="precompute_ref_log_probs has used the weights"):
        launcher.run(launched, "DPO as a stage that precomputes", tmp_path, True)


@pytest.mark.parametrize("kind", ["RLOO that iterates", "RLOO that generates ahead"])
def test_completions_outlast_an_abort_and_a_relaunch(issue_ticket, tmp_path, kind):
    launcher = on_cluster(issue_ticket, tmp_path)
    stock, _ = launcher.run(launched, kind, tmp_path, False)[0]
    # Step 2 is done again. Step 6 or 5 comes next, and has completions that are not its own.
    signals = {4: signal.SIGHUP, 13 if "iterates" in kind else 12: signal.SIGTERM}
    for worker in [launcher.start(n, launched, kind, tmp_path, True, int, signals) for n in (0, 1)]:
        worker.process.join()
        assert worker.process.exitcode == -signal.SIGTERM, worker.result()
    for tuned, first_step in launcher.run(launched, kind, tmp_path, True):
        assert first_step >= 5
        np.testing.assert_allclose(tuned, stock, atol=1e-5)
