"""An export of a Hugging Face model opens in a process that knows nothing of cotune."""

import json
import subprocess
import sys

import lightning
import peft
import pytest
import safetensors.torch
import tokenizers
import torch
import transformers

from cotune.accelerate import Accelerator
from cotune.lightning import Trainer as LightningTrainer
from cotune.torch import Job
from cotune.torch.checkpoint import pretrained
from cotune.transformers import Trainer
from tests.pytorch import hosting
from tests.pytorch.test_transformers import GPT2, texts

LORA = {"task_type": "CAUSAL_LM", "fan_in_fan_out": True}
PROMPT = {"task_type": "CAUSAL_LM", "num_virtual_tokens": 2}
ADAPTERS = {
    "lora": peft.LoraConfig(**LORA),
    "dora": peft.LoraConfig(**LORA, use_dora=True, trainable_token_indices=[1, 2]),
    "head": peft.LoraConfig(**LORA | {"task_type": "SEQ_CLS"}),
}
LOADER = """
import pathlib, shutil, sys, peft, torch, transformers
for case in pathlib.Path(sys.argv[1]).glob("*.logits"):
    folder, expected = next(case.with_suffix("").rglob("config.json")).parent, torch.load(case)
    Model = transformers.AutoModelForCausalLM
    if case.stem == "head":
        Model = transformers.AutoModelForSequenceClassification
    tokens = transformers.AutoTokenizer.from_pretrained(folder)("b a c", return_tensors="pt")
    model, problems = Model.from_pretrained(folder, output_loading_info=True)
    assert not any(problems.values()), (case, problems)
    models = [model]
    if (folder / "adapter_config.json").exists():
        base = case.with_suffix(".base")
        models.append(peft.PeftModel.from_pretrained(Model.from_pretrained(base), folder))
        shutil.copy(base / "config.json", folder)
        models.append(Model.from_pretrained(folder))
    else:
        assert model.lm_head.weight is model.transformer.wte.weight
    for each in models:
        torch.testing.assert_close(each(tokens.input_ids).logits, expected, msg=str(case))
    print(case.stem)
assert "cotune" not in sys.modules
"""


def tokenizer():
    words = tokenizers.Tokenizer(tokenizers.models.WordLevel({"?": 0, "a": 1, "b": 2, "c": 3}, "?"))
    words.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=words, pad_token="?", bos_token="?", eos_token="?"
    )


def loader():
    return torch.utils.data.DataLoader(texts(8), 4)


def by_trainer(model, folder, classes=False):
    given = {"use_cpu": True, "learning_rate": 0.1, "save_strategy": "no", "max_steps": 2}
    arguments = transformers.TrainingArguments(folder.with_suffix(".out"), **given)
    trainer = Trainer(model, arguments, None, texts(16, classes), processing_class=tokenizer())
    trainer.train()
    trainer.job.export(folder)


def by_job(model, folder):
    optimizer = torch.optim.Adam(model.parameters(), 0.1)
    job = Job(torch.compile(model), optimizer, loader(), epochs=1, tokenizer=tokenizer())
    for step in job.steps():
        for batch in step:
            step.backward(model(**batch).loss, count=1)
        step.commit()
    job.export(folder)


def by_accelerate(model, folder):
    accelerator = Accelerator(cpu=True, cotune={"tokenizer": tokenizer()})
    optimizer = torch.optim.Adam(model.parameters(), 0.1)
    model, optimizer, batches = accelerator.prepare(model, optimizer, loader())
    for batch in batches:
        accelerator.backward(model(**batch).loss)
        optimizer.step()
        optimizer.zero_grad()
    accelerator.end_training()
    accelerator.job.export(folder)


class Wrapper(lightning.LightningModule):
    def training_step(self, batch):
        return self.inner(**batch).loss

    def configure_optimizers(self):
        return torch.optim.Adam(self.parameters(), 0.1)


def by_lightning(model, folder):
    quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    trainer = LightningTrainer(max_epochs=1, cotune={"tokenizer": tokenizer()}, **quiet)
    (module := Wrapper()).inner = model
    trainer.fit(module, loader())
    trainer.job.export(folder)


CASES = {
    "whole": by_trainer,
    "lora": by_trainer,
    "head": lambda model, folder: by_trainer(model, folder, classes=True),
    "dora": by_job,
    "added": by_job,
    "accelerate": by_accelerate,
    "lightning": by_lightning,
}


def test_plain_transformers_and_peft_load_what_was_trained(tmp_path):
    for case, train in CASES.items():
        transformers.set_seed(0)
        kind = "GPT2ForSequenceClassification" if case == "head" else "GPT2LMHeadModel"
        model = getattr(transformers, kind)(transformers.GPT2Config(**GPT2))
        model.save_pretrained(tmp_path / f"{case}.base")
        before = model.eval()(tokens := torch.tensor([[2, 1, 3]])).logits
        if case == "added":
            model.add_adapter(peft.LoraConfig(**LORA))
        elif case in ADAPTERS:
            model = peft.get_peft_model(model, ADAPTERS[case])
        with hosting.ticket(tmp_path):
            train(model.train(), tmp_path / case)
        torch.save(after := model.eval()(tokens).logits, tmp_path / f"{case}.logits")
        assert not torch.allclose(before, after, atol=1e-3)
    command = [sys.executable, "-c", LOADER, tmp_path]
    loaded = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True)
    assert sorted(loaded.stdout.split()) == sorted(CASES)


def test_a_model_whose_path_is_no_file_name_still_exports_its_weights(tmp_path):
    model = torch.nn.ModuleDict({"a:b": transformers.GPT2Model(transformers.GPT2Config(**GPT2))})
    Job(model, torch.optim.Adam(model.parameters()), loader(), epochs=1).export(tmp_path)
    assert [it.name for it in tmp_path.iterdir() if it.suffix != ".shard"] == ["model.safetensors"]


def require_no_random_model(folder):
    with pytest.raises((ValueError, KeyError, OSError)):
        transformers.AutoModel.from_pretrained(folder)
    transformers.GPT2Config(**GPT2).save_pretrained(folder)
    with pytest.raises(KeyError, match="wrap the model"):
        transformers.AutoModelForCausalLM.from_pretrained(folder)


@pytest.mark.parametrize("kind", [peft.PromptTuningConfig, peft.PrefixTuningConfig])
def test_a_prompt_lies_beside_its_base(tmp_path, kind):
    base = transformers.GPT2LMHeadModel(transformers.GPT2Config(**GPT2))
    by_job(model := peft.get_peft_model(base, kind(**PROMPT)), tmp_path / "export")
    (tmp_path / "base").mkdir()
    for name in "config.json", "model.safetensors":
        (tmp_path / "export" / name).rename(tmp_path / "base" / name)
    base = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "base")
    loaded, tokens = peft.PeftModel.from_pretrained(base, tmp_path / "export"), torch.tensor([[2]])
    torch.testing.assert_close(loaded(tokens).logits, model.eval()(tokens).logits)


def test_an_adapter_from_before_exports_had_configs_gives_no_random_model(tmp_path, monkeypatch):
    monkeypatch.setattr(pretrained.Description, "tree", lambda *_: {})
    base = transformers.GPT2LMHeadModel(transformers.GPT2Config(**GPT2))
    by_job(model := peft.get_peft_model(base, peft.LoraConfig(**LORA)), tmp_path)
    model.load_state_dict(safetensors.torch.load_file(tmp_path / "model.safetensors"))
    require_no_random_model(tmp_path)


def test_an_adapter_that_peft_computes_gets_no_config_and_still_trains(tmp_path, caplog):
    prompt = peft.PromptEncoderConfig(**PROMPT, encoder_hidden_size=4)
    base = transformers.GPT2LMHeadModel(transformers.GPT2Config(**GPT2))
    by_job(peft.get_peft_model(base, prompt), tmp_path)
    assert "from_pretrained will not open" in caplog.text
    require_no_random_model(tmp_path)


@pytest.mark.parametrize("case", ["pissa", "olora", "two", "another later", "repeats"])
def test_adapters_that_from_pretrained_would_get_wrong_are_exported_as_trained(tmp_path, case):
    first = case if case in ("pissa", "olora") else True
    base = transformers.GPT2LMHeadModel(transformers.GPT2Config(**GPT2))
    given = {"layer_replication": [[0, 1], [0, 1]]} if case == "repeats" else {}
    base = base.transformer if given else base
    lora = peft.LoraConfig(**given or LORA, init_lora_weights=first)
    model = peft.get_peft_model(base, lora)
    if case == "two":
        model.add_adapter("other", ADAPTERS["lora"])
    job = Job(model, torch.optim.Adam(model.parameters()), loader(), epochs=1)
    if case == "another later":
        model.add_adapter("other", ADAPTERS["lora"])
    job.export(tmp_path)
    files = {it.name for it in tmp_path.iterdir() if it.suffix != ".shard"}
    assert files == {"model.safetensors", "adapter_config.json"}
    require_no_random_model(tmp_path)
    exported = safetensors.torch.load_file(tmp_path / "model.safetensors")
    torch.testing.assert_close(exported, dict(model.state_dict()), rtol=0, atol=0)


def gpt2(kind="GPT2LMHeadModel", **given):
    return getattr(transformers, kind)(transformers.GPT2Config(**GPT2 | given))


def idle_job(model, **options):
    return Job(model, torch.optim.Adam(model.parameters()), loader(), epochs=1, **options)


def test_the_configurations_are_those_of_the_step_even_after_a_relaunch(tmp_path):
    model = gpt2("GPT2ForSequenceClassification", num_labels=1)
    job = idle_job(model)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch["input_ids"], labels=torch.ones(4)).loss, count=1)
        step.commit()
    job.export(tmp_path / "first")
    model.save_pretrained(tmp_path / "stock")
    again = idle_job(gpt2("GPT2ForSequenceClassification", num_labels=1), resume=tmp_path / "first")
    assert not [*again.steps()]
    again.export(tmp_path / "again")
    (text,) = {it.read_text() for it in tmp_path.glob("*/config.json")}
    assert json.loads(text)["problem_type"] == "regression"


def test_a_later_configuration_needs_no_disk_and_costs_no_checkpoint(tmp_path, monkeypatch):
    job = idle_job(model := gpt2(), tokenizer=tokenizer())
    monkeypatch.delattr(pretrained.tempfile, "TemporaryDirectory")
    model.generation_config = transformers.GenerationConfig(max_new_tokens=7)
    job.export(tmp_path)
    model.config.note = object()
    job.export(tmp_path)
    assert transformers.GenerationConfig.from_pretrained(tmp_path).max_new_tokens == 7


def test_an_export_has_the_collators_tokenizer(tmp_path):
    collator = transformers.DataCollatorForLanguageModeling(tokenizer(), mlm=False)
    arguments = transformers.TrainingArguments(tmp_path / "out", use_cpu=True, max_steps=1)
    with hosting.ticket(tmp_path):
        trainer = Trainer(gpt2(), arguments, collator, [{"input_ids": [1, 2, 3]}] * 8)
        trainer.train()
        trainer.job.export(tmp_path / "export")
    assert transformers.AutoTokenizer.from_pretrained(tmp_path / "export").encode("b a") == [2, 1]


def test_an_export_with_no_tokenizer_gives_no_empty_one_and_spares_the_scripts(tmp_path):
    (job := idle_job(gpt2())).export(tmp_path)
    with pytest.raises(Exception, match="this export has no tokenizer"):
        transformers.AutoTokenizer.from_pretrained(tmp_path)
    tokenizer().save_pretrained(tmp_path)
    job.export(tmp_path)
    assert transformers.AutoTokenizer.from_pretrained(tmp_path).encode("b a") == [2, 1]


def test_an_export_hides_no_vocabulary_that_lies_in_its_folder(tmp_path):
    (tmp_path / "vocab.txt").write_text("a\nb\n")
    idle_job(gpt2()).export(tmp_path)
    assert not (tmp_path / "tokenizer.json").exists()


@pytest.mark.parametrize("name", ["mlp", "transformer", "model", "weight"])
def test_an_adapters_name_takes_nothing_out_of_the_base(tmp_path, name):
    bare = (base := gpt2()).state_dict()
    lora = peft.LoraConfig(**LORA, modules_to_save=["ln_f"], trainable_token_indices=[1])
    idle_job(peft.get_peft_model(base, lora, adapter_name=name)).export(tmp_path)
    exported = safetensors.torch.load_file(tmp_path / "model.safetensors")
    torch.testing.assert_close(exported, bare, rtol=0, atol=0)


def test_an_adapter_with_no_task_is_described_as_peft_would(tmp_path):
    gpt2().save_pretrained(tmp_path / "base")
    base = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "base")
    model = peft.get_peft_model(base, peft.LoraConfig(fan_in_fan_out=True, init_lora_weights=False))
    idle_job(model).export(tmp_path / "export")
    model.save_pretrained(tmp_path / "stock")
    assert len({it.read_text() for it in tmp_path.glob("*/adapter_config.json")}) == 1
    loaded, tokens = peft.AutoPeftModel.from_pretrained(tmp_path / "export"), torch.tensor([[2]])
    torch.testing.assert_close(loaded(tokens).logits, model.eval()(tokens).logits)


def test_an_export_has_the_models_own_code(tmp_path, monkeypatch):
    code = "import transformers\nclass Tiny(transformers.GPT2LMHeadModel): pass\n"
    (tmp_path / "modeling_tiny.py").write_text(code)
    monkeypatch.syspath_prepend(tmp_path)
    (kind := __import__("modeling_tiny").Tiny).register_for_auto_class("AutoModelForCausalLM")
    idle_job(model := kind(transformers.GPT2Config(**GPT2))).export(tmp_path / "export")
    model.save_pretrained(tmp_path / "stock")
    for name in "config.json", "modeling_tiny.py":
        assert (tmp_path / "export" / name).read_text() == (tmp_path / "stock" / name).read_text()


def test_an_adapter_that_hides_the_layer_it_wraps_gives_no_random_model(tmp_path):
    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_attention_heads": 2, "vocab_size": 8}
    base = transformers.LlamaForCausalLM(transformers.LlamaConfig(num_hidden_layers=1, **sizes))
    adapter = peft.AdaptionPromptConfig(adapter_layers=1, adapter_len=2, task_type="CAUSAL_LM")
    idle_job(peft.get_peft_model(base, adapter)).export(tmp_path)
    require_no_random_model(tmp_path)
