"""A job with no option, `min_bits` or `mirror`, under the real tuner, on a slow link."""

import os
import re
import subprocess
import sys

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from cotune.cluster import create_cluster
from cotune.codecs.streaming import Stream
from cotune.core.configuration import SAFE_BITS, Setting
from cotune.core.harm import Doubt
from cotune.core.jobs import JobSpec
from cotune.core.terms import Limits
from cotune.torch import Job, Resumable, Session
from cotune.worker.core import bit_rate
from cotune.worker.core.packing import PackingChoice
from tests.pytorch.launching import Launcher


def train(options):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(64, 512), nn.Tanh(), nn.Linear(512, 64))
    optimizer = torch.optim.AdamW(model.parameters())
    loader = DataLoader(torch.randn(4000, 64), 32, shuffle=True)
    job, results = Job(model, optimizer, loader, target_loss=1e-6, **options), []
    for step in job.steps():
        for batch in step:
            step.backward((model(batch) - batch).square().sum(), count=batch.numel())
        results.append(step.commit())
    return results, job.metrics()


def centre_gradients(options):
    torch.manual_seed(0)
    model = nn.Linear(256, 256)
    optimizer = torch.optim.AdamW(model.parameters())
    loader = Resumable(DataLoader(3 + torch.randn(4000, 256), 32, shuffle=True))
    session, sent = Session(model, optimizer, loader, max_steps=4, **options), []
    for step in session.steps():
        for batch in step:
            (loss := (model(batch) - batch).square().mean()).backward()
            step.record(loss)
        with step.update():
            model.weight.grad -= model.weight.grad.mean(1, keepdim=True)
            optimizer.step()
        sent.append((step.result.setting, session.metrics().get("cotune/sent_bits")))
    return sent


@pytest.fixture
def slow_link(tmp_path):
    def cotune(*words):
        command = [sys.executable, "-m", "cotune", *words, "--cluster", tmp_path / "cluster"]
        return subprocess.check_output(command, text=True)

    create_cluster(tmp_path / "cluster")  # In this process, which then holds its ports.
    file = tmp_path / "cluster" / "cluster.toml"
    file.write_text(file.read_text().replace("\nspine", '\nfleet_cap = "1.5 Mb/s"\nspine'))
    try:
        cotune("up", "--detach")
        yield cotune
    finally:
        cotune("down")


@pytest.mark.parametrize(
    ("pin", "later"), [(None, 4), ((SAFE_BITS, 1), SAFE_BITS)], ids=["tuned", "pinned"]
)
def test_every_step_is_in_the_cautious_form_and_explain_tells_its_real_bits(
    pin, later, slow_link, tmp_path
):
    """The tuner may move to 4 bits within a few steps, so only a pin tests a whole run at 2.7."""
    launcher = Launcher(tmp_path, "cotune")
    launcher.environment["COTUNE_TICKET"] = ticket = tmp_path / "job.ticket"
    slow_link("ticket", "job", "--out", ticket)
    options = {"max_steps": 30, "min_bits": SAFE_BITS, "pin": pin, "mirror": False}
    (results, gauges), _ = launcher.run(train, options)
    assert {each.setting for each in results} <= {Setting(bits, 1) for bits in (later, SAFE_BITS)}
    assert results[0].setting == Setting(SAFE_BITS, 1)
    assert results[-1].loss < results[0].loss / 2
    assert 1 < gauges["cotune/sent_bits"] < 6
    assert "Coded sums took" in slow_link("explain", "job")


def test_a_script_that_edits_its_gradients_gets_no_coding_noise(slow_link, tmp_path):
    launcher = Launcher(tmp_path, "cotune")
    launcher.environment["COTUNE_TICKET"] = ticket = tmp_path / "job.ticket"
    slow_link("ticket", "job", "--out", ticket)
    sent, _ = launcher.run(centre_gradients, {"min_bits": SAFE_BITS, "mirror": False})
    first, *later = (bits for setting, bits in sent if setting.bits == SAFE_BITS)
    assert first < 8 and later and min(later) >= 32


def train_unpacked(options):
    PackingChoice.observe = lambda *_: None
    return train(options)


@pytest.mark.parametrize(("mirror", "way"), [(True, "mirror"), (None, "twin")])
def test_a_job_mirrors_on_its_owners_word_and_else_has_twins(mirror, way, slow_link, tmp_path):
    launcher = Launcher(tmp_path, "cotune")
    launcher.environment["COTUNE_TICKET"] = ticket = tmp_path / "job.ticket"
    slow_link("ticket", "job", "--out", ticket)
    (results, _), _ = launcher.run(train, {"max_steps": 30, "mirror": mirror})
    assert {each.setting for each in results[10:]} == {Setting(32, 1, landing=way)}
    assert results[-1].loss < results[0].loss / 2


def test_a_job_with_no_twins_sums_floats_in_far_fewer_bytes_to_the_same_bits(slow_link, tmp_path):
    launcher = Launcher(tmp_path, "cotune")
    launcher.environment["COTUNE_TICKET"] = ticket = tmp_path / "job.ticket"
    slow_link("ticket", "job", "--out", ticket)
    (results, gauges), _ = launcher.run(train, {"max_steps": 7, "mirror": False})
    assert {each.setting for each in results} == {Setting(16, 1)}
    assert gauges["cotune/sent_bits"] < 10
    assert re.search(r"Coded sums took .* in \d\d% of its batches", slow_link("explain", "job"))
    launcher.environment["COTUNE_TICKET"] = ticket = tmp_path / "plain.ticket"
    slow_link("ticket", "plain", "--out", ticket)
    (plain, gauges), _ = launcher.run(train_unpacked, {"max_steps": 7, "mirror": False})
    assert "cotune/sent_bits" not in gauges
    assert [(it.loss, it.grad_norm) for it in results] == [(it.loss, it.grad_norm) for it in plain]


def bits_of_each_step(kind):
    """What the pod was asked to stream, and what it sent. Only rank 1 finds the link short."""
    strain = [1e-3, 1e3][int(os.environ["RANK"])]
    bit_rate.BitRate.observe = lambda rate, *_: setattr(rate, "strain", strain)
    Limits.heeded = frozenset({Doubt.EDITS})  # So that it streams at once, with no exact start.
    JobSpec.streams_unguarded = False  # And under Muon too.
    torch.manual_seed(0)
    model, steps, code = nn.Linear(512, 512, bias=False), [], Stream.code

    def noted(stream, shard, gradient, on_time, late, *rest, **options):
        pieces = code(stream, shard, gradient, on_time, late, *rest, **options)
        steps.append((on_time + late, sum(8 * len(it.payload) for it in pieces) / 512**2))
        return pieces

    Stream.code, loader = noted, DataLoader(torch.randn(4000, 512), 8, shuffle=True)
    optimizer = getattr(torch.optim, kind)(model.parameters(), 1)
    job = Job(model, optimizer, loader, max_steps=12, min_bits=0.35, mirror=False)
    for step in job.steps():
        for batch in step:
            step.backward((model(batch) - batch).square().sum(), count=batch.numel())
        step.commit()
    return steps[:-1]


@pytest.mark.parametrize("kind", ["SGD", "Muon"])
def test_all_pods_turn_to_factors_once_the_link_holds_one_up_unless_they_whiten(
    kind, slow_link, tmp_path
):
    launcher = Launcher(tmp_path, "cotune")
    launcher.environment["COTUNE_TICKET"] = ticket = tmp_path / "job.ticket"
    slow_link("ticket", "job", "--out", ticket)
    for steps in launcher.run(bits_of_each_step, kind):
        first, *_, last = (sent / asked for asked, sent in steps)
        assert first > 0.95 and (last > 0.95 if kind == "Muon" else 0.1 < last < 0.45)


def floors_in_bits():
    floors, choose = [], bit_rate.BitRate.choose

    def noted(rate, bits, elsewhere, least_bits, floor_bits, *rest):
        floors.append(floor_bits)
        return choose(rate, bits, elsewhere, least_bits, floor_bits, *rest)

    bit_rate.BitRate.choose = noted
    torch.manual_seed(0)
    model, loader = nn.Linear(256, 256), DataLoader(torch.randn(400, 256), 8, shuffle=True)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    job = Job(model, optimizer, loader, held_out_target=0.0)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch).square().sum(), count=batch.numel())
        job.report(3 - step.commit().step)
    return floors


def test_workers_that_send_what_fits_know_how_few_bits_their_floor_carries(slow_link, tmp_path):
    launcher = Launcher(tmp_path, "cotune")
    launcher.environment["COTUNE_TICKET"] = ticket = tmp_path / "job.ticket"
    slow_link("ticket", "job", "--out", ticket)
    first, second = launcher.run(floors_in_bits)
    assert 0 < first[-1] < float("inf") and 0 < second[-1] < float("inf")
