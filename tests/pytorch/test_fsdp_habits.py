"""Ordinary settings of the trainers, with a model that FSDP2 has sharded."""

import io
import os
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch
import transformers
from torch import nn
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.utils.checkpoint import checkpoint

import cotune.transformers
from cotune.core.errors import InputError
from cotune.lightning.trainer_state import SavedTrainerState
from cotune.torch import Session
from cotune.torch.tensors.memory import is_sharded, local
from tests.pytorch.launching import Launcher, agreed_port
from tests.pytorch.sharded import mesh_of_pods, whole_weights

REENTRANT = {"gradient_checkpointing_kwargs": {"use_reentrant": True}}
CASES = {
    "smoothing": {"label_smoothing_factor": 0.1},
    "no label": {},
    "reentrant": {"gradient_checkpointing": True, **REENTRANT},
    "evaluation first": {},
    "bf16": {},
    "checkpointed loss": {},
}


def hugging_face(folder, case, is_stock):
    os.environ |= {"COTUNE_DISABLE": str(int(is_stock)), "COTUNE_PORT": agreed_port()}
    sizes = {"per_device_train_batch_size": 1, "max_steps": 3, "learning_rate": 0.5}
    quiet = {"report_to": [], "disable_tqdm": True, "save_strategy": "no", "use_cpu": True}
    plain = {"optim": "sgd", "train_sampling_strategy": "sequential"}
    arguments = transformers.TrainingArguments(folder, **sizes, **quiet, **plain, **CASES[case])
    transformers.set_seed(0)
    shape = {"hidden_size": 16, "intermediate_size": 16, "num_attention_heads": 2}
    config = transformers.LlamaConfig(vocab_size=32, num_hidden_layers=2, **shape)
    model, rows = transformers.LlamaForCausalLM(config), torch.randint(32, (6, 8))
    if case == "checkpointed loss":
        model.loss_function = partial(checkpoint, model.loss_function, use_reentrant=False)
    policy = MixedPrecisionPolicy(torch.bfloat16 if case == "bf16" else None, torch.float32)
    for part in () if is_stock else (*model.model.layers, model):
        fully_shard(part, mesh=mesh_of_pods(), mp_policy=policy)
    data = [{"input_ids": it, "labels": it.clone()} for it in rows]
    data[1]["labels"][: 8 if case == "no label" else 5] = -100
    kind = transformers.Trainer if is_stock else cotune.transformers.Trainer
    trainer = kind(model, arguments, train_dataset=data, eval_dataset=data[2:])
    if case == "evaluation first" and not is_stock:  # Stock's ranks would then train apart.
        trainer.evaluate()
    trainer.train()
    return whole_weights(model)


def beside_stock(folder, case):
    os.environ |= {"LOCAL_RANK": os.environ["RANK"], "LOCAL_WORLD_SIZE": "2"}
    mesh_of_pods()
    return [hugging_face(folder, case, is_stock) for is_stock in (True, False)]


@pytest.fixture
def pod(tmp_path):
    launcher = Launcher(tmp_path, "cotune")
    launcher.environment["POD_SIZE"] = 2
    return launcher


@pytest.mark.parametrize("case", CASES)
def test_hugging_face_trains_as_stock_does_unsharded(pod, tmp_path, case):
    for stock, ours in pod.run(beside_stock, tmp_path, case):
        np.testing.assert_allclose(ours, stock, atol=5e-3 if case == "bf16" else 1e-5)


def aborts_a_teachers_pass():
    mesh, model = mesh_of_pods(), nn.ModuleList([nn.Linear(4, 4), nn.Linear(4, 4)])
    student, teacher = (fully_shard(it, mesh=mesh) for it in (model[0], model[1]))
    teacher.requires_grad_(False)
    session = Session(model, torch.optim.SGD(student.parameters(), 0.1), max_steps=2)
    before = local(teacher.weight).clone()
    session.holding.begin_passes(False, None, {})
    teacher.weight.detach().mul_(2)
    session.holding.take_back_passes()
    return torch.equal(local(teacher.weight), before)


def test_an_aborted_pass_leaves_nothing_in_a_sharded_teacher(pod):
    assert pod.run(aborts_a_teachers_pass) == [True, True]


def packs_an_average():
    average = fully_shard(nn.Linear(4, 4), mesh=mesh_of_pods()).weight.detach()
    state = SavedTrainerState.__new__(SavedTrainerState)
    vars(state).update(_weights_only=False, _is_checked=True, _held=dict)
    state._trainer = SimpleNamespace(lightning_module=None, datamodule=None)
    packed = state._pack({"callbacks": {"mean": [average], "log": io.BytesIO()}}, True)
    with pytest.raises(InputError, match="sharded tensor inside"):
        state._pack({"callbacks": SimpleNamespace(mean=average)}, True)
    seen = [it for it in torch.utils._pytree.tree_leaves(packed) if torch.is_tensor(it)]
    return [*map(is_sharded, seen)], state._unpack(packed)["callbacks"]["mean"][0] is average


def test_no_pickle_hides_a_sharded_tensor_from_the_slices(pod):
    assert pod.run(packs_an_average) == [([True], True)] * 2
