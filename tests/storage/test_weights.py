import pytest
import safetensors.torch
import torch

from cotune.core.errors import CotuneError
from cotune.storage.checkpoints.weights import (
    HEADER,
    PRETRAINED,
    Pretrained,
    as_safetensors,
    model_files,
)
from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.pod_shards import Pods, PodShards
from cotune.torch.checkpoint.trees import as_tensor


@pytest.mark.parametrize(
    "header", [b"\xff", b"true", b"{}", b'{"state": []}', b"[" * 3000], ids=len
)
def test_a_foreign_header_gets_an_error_for_people(header):
    shard = as_safetensors({HEADER: {"dtype": "U8", "shape": [len(header)], "data": header}})
    with pytest.raises(CotuneError, match="header cannot be made out"):
        model_files([shard])


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("has_average", [False, True])
def test_unsettled_pods_give_the_weights_that_a_load_would(dtype, has_average):
    torch.manual_seed(0)
    frozen, weight = torch.randn(2, 30, 20).to(dtype)
    moves, saver = torch.randn(2, 20, 30).mT, PodShards([frozen, weight])
    model, shards = {"frozen": frozen, "weight": weight, "tied": weight}, []
    for pod, move in enumerate(moves):
        saver.pods = lambda pod=pod: Pods(pod, {0: 0.5, 1: 0.5}, True, is_settled=False)
        saver.unlanded = lambda move=move: {weight: move}
        shards.append(b"".join(saver.pack(7, {})))
    tree = {"parts": {"model": model}} | ({"latest": {1: weight + 1}} if has_average else {})
    found = safetensors.torch.load(
        model_files([snapshots.pack(tree | saver.header(tree)), *shards])["model.safetensors"]
    )
    saver.land([{1: move} for move in moves], tree.get("latest"))
    torch.testing.assert_close(found, model, rtol=0, atol=0)


@pytest.mark.parametrize("name", ["../up", "/root", "a/../../up", "0.shard", "a\n", ""])
def test_a_job_cannot_name_a_file_outside_its_export(name):
    packed = Pretrained({name: b"text"}).pack()
    shard = as_safetensors({PRETRAINED: {"dtype": "U8", "shape": [len(packed)], "data": packed}})
    with pytest.raises(CotuneError, match="cannot be made out"):
        model_files([shard])


@pytest.mark.parametrize("case", ["repeats layers", "lacks a layer"])
def test_what_0_6_0_described_wrongly_is_exported_whole(case):
    model = {"base_model.model.mlp.base_layer.weight": torch.ones(2)}
    repeats = case == "repeats layers"
    adapter = b'{"layer_replication": [[0, 1]]}' if repeats else b"{}"
    names = {"model.safetensors": {"mlp.weight": min(model)} if repeats else {}}
    told = Pretrained({"config.json": b"{}", "adapter_config.json": adapter}, names, {*model})
    tree = {"parts": {"model": model}, PRETRAINED: as_tensor(told.pack())}
    files = model_files([snapshots.pack(tree)])
    assert "config.json" not in files
    torch.testing.assert_close(safetensors.torch.load(files["model.safetensors"]), model)
