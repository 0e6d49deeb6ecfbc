"""A machine's workers share the update, and end with the weights and state of plain PyTorch.

Each step's gradient is of small whole numbers, and the same for all its samples. So its mean is
exact, in any precision and with any workers.
"""

import os
import pickle
import signal
import time
from collections import Counter
from copy import deepcopy
from functools import partial
from itertools import count, product
from math import nan
from unittest import mock

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.utils.data import DataLoader

from cotune.codecs.streaming import layout, tiles
from cotune.history.check import check
from cotune.history.files import read_history
from cotune.history.results.regroups import regroups
from cotune.torch import Job, Resumable, Session
from cotune.torch.sharding import update
from cotune.torch.sharding.group import MachineGroup
from cotune.torch.sharding.optimizer import ShardedOptimizer
from cotune.torch.streaming.streamed import Streamed
from cotune.torch.tensors.flat import Backup, Copy
from cotune.torch.update import statistics
from cotune.torch.update.statistics import Statistics
from cotune.worker.machine import Machine
from rigs.ports import free_port
from tests.pytorch.launching import Launcher

SHAPES = (601, 700), (3,), (), (0, 4), (300_001,), (500, 613), (17, 5)
EXACT, HALVED, STREAMED = (32, 1), (16, 1), (8, 1, "on-time")
# Its lookahead is not PyTorch's. But the votes compare the sharded weights with the whole ones.
BOLD = (0.9, 1)
STEPS, RATE = 6, 2**-6


class Model(nn.ParameterList):
    def __init__(self):
        torch.manual_seed(0)
        super().__init__(torch.randn(shape) for shape in SHAPES)

    def loss(self, step):
        """The last parameter has a gradient only in every third step."""
        generator, used = (
            torch.Generator().manual_seed(step),
            list(self)[: -1 if step % 3 else None],
        )
        return sum((it * torch.randint(-8, 9, it.shape, generator=generator)).sum() for it in used)


def made(make_optimizer):
    model = Model()
    first, *rest = model
    optimizer = make_optimizer([{"params": rest}, {"params": [first], "lr": RATE / 2}], RATE)
    return model, optimizer, optim.lr_scheduler.ExponentialLR(optimizer, 0.99)


def state_of(model, optimizer):
    tensors = [{"weight": each.detach(), **optimizer.state.get(each, {})} for each in model]
    return [{name: it.clone().numpy() for name, it in each.items()} for each in tensors]


def plain(make_optimizer, steps=STEPS, between=None):
    (model, optimizer, scheduler), kept = made(make_optimizer), {}
    for step in range(1, steps + 1):
        optimizer.zero_grad()
        model.loss(step).backward()
        optimizer.step()
        scheduler.step()
        between and between(step, model, optimizer, kept)
    return state_of(model, optimizer)


def train(make_optimizer, pin, between=None, until=None, **options):
    update.LEAST_VALUES = 0
    (model, optimizer, scheduler), kept = made(make_optimizer), {}
    options |= {"max_steps": 10**6 if until else STEPS, "accumulation": pin[1], "pin": pin}
    job = Job(model, optimizer, DataLoader(range(1 << 16)), scheduler=scheduler, **options)
    for step in job.steps():
        for _ in step:
            step.backward(model.loss(job.progress.step + 1), count=1)
        if (result := step.commit()).applied:
            between and between(result.step, model, optimizer, kept)
            until and until(result.step) and job.stop()
    return job.progress.own_steps, state_of(model, optimizer)


def train_in_session(make_optimizer, pin, between=None, until=None, before=None):
    """The script steps by itself, and calls `between` before its update ends."""
    update.LEAST_VALUES = 0
    (model, optimizer, scheduler), kept = made(make_optimizer), {}
    options = {"max_steps": 10**6 if until else STEPS, "accumulation": pin[1], "pin": pin}
    data = Resumable(DataLoader(range(1 << 16)))
    session = Session(model, optimizer, data, shared={"lr": scheduler}, **options)
    for step in session.steps():
        number = session.progress.step + 1
        for _ in step:
            (loss := model.loss(number)).backward()
            step.record(loss)
        with step.update() as has_gradients:
            if has_gradients:
                before and before(number, model)
                if between is keeps_gradients:  # The step itself must leave them as they were.
                    between(-number, model, optimizer, kept)
                optimizer.step()
                between and between(number, model, optimizer, kept)
        for _ in range(step.schedule_steps):
            scheduler.step()
        step.result.applied and until and until(number) and session.stop()
    return session.progress.own_steps, state_of(model, optimizer)


def keeps_gradients(step, model, optimizer, kept):
    kept[step] = model[0].grad, model[0].grad.clone()
    assert all(torch.equal(*each) for each in kept.values())


def goes_on_after_its_step(step, model, optimizer, kept):
    if step % 3 == 0:
        model[0].data.add_(optimizer.state[model[0]]["exp_avg"].mul_(0.5), alpha=RATE)
    if step == 4:  # At the same rates, whether the scheduler has stepped or not.
        first, second = (mock.patch.dict(it, lr=RATE) for it in optimizer.param_groups)
        with first, second:
            optimizer.step()


def edits_state(step, model, optimizer, kept):
    first, fifth = (optimizer.state[model[number]] for number in (0, 4))
    match step:
        case 1:
            kept["view"], kept["all"] = first["exp_avg"].view(-1), deepcopy(optimizer.state_dict())
        case 2:
            kept["view"].mul_(0.5)
            first["step"].zero_()
        case 3:
            kept["old"], fifth["exp_avg"] = fifth["exp_avg"], torch.ones(SHAPES[4])
            del optimizer.state[model[5]]
        case 4:
            fifth["exp_avg"] = kept["old"]
            first["exp_avg_sq"].numpy()[::2] += 1
        case 5:
            model[4].data.add_(fifth["exp_avg"])
            optimizer.load_state_dict(kept["all"])


def holds_aliases_of_state(step, model, optimizer, kept):
    assert model[0]._version > kept.get("version", -1)
    kept["version"] = model[0]._version
    match step:
        case 1:
            kept["parked"] = {name: it.detach() for name, it in optimizer.state[model[0]].items()}
            optimizer.state.clear()
        case 3:
            optimizer.state[model[0]] = {name: it.clone() for name, it in kept["parked"].items()}
            kept["view"] = optimizer.state[model[0]]["exp_avg"].view(-1)
        case 4 | 5:
            kept["view"].mul_(0.5)


def edits_weights(step, model, optimizer, kept):
    model[0].data.clamp_(-1, 1).add_(model[0].grad.mul_(0.01))
    model[4].data = model[4].data * 0.5


def is_unshardable_at_times(step, model, optimizer, kept):
    if step == 2:
        kept["hook"] = optimizer.register_step_post_hook(lambda *_: model[5].data.mul_(0.5))
    if step == 3:
        kept["hook"].remove()
        model[0].data = model[0].data.t().contiguous().t()
    if step == 4:
        model[0].data = model[0].data.contiguous()


def writes_through_a_view(step, model, optimizer, kept):
    view = kept.setdefault("view", model[0].detach().numpy())
    assert (view == model[0].detach().numpy()).all()
    view[300, step] = step


def forks(step, model, optimizer, kept):
    """The child reads the state three steps later, as one that saves it might."""
    if step == 2:
        before, (reader, kept["writer"]) = state_of(model, optimizer), os.pipe()
        if not (child := os.fork()):
            os.read(reader, 1)
            os._exit(pickle.dumps(before) != pickle.dumps(state_of(model, optimizer)))
        kept["child"] = child
    if step == 5:
        os.write(kept["writer"], b"!")
        assert os.waitpid(kept["child"], 0)[1] == 0


class Subclass(optim.AdamW):
    pass


ADAMW = partial(optim.AdamW, fused=True)
# The arguments of `train`, and how many of its steps are sharded.
CASES = {
    "AdamW": (optim.AdamW, EXACT, None, STEPS),
    "fused": (ADAMW, EXACT, None, STEPS),
    "amsgrad": (partial(optim.Adam, amsgrad=True, weight_decay=0.1), EXACT, None, STEPS),
    "SGD": (optim.SGD, EXACT, None, STEPS),
    "dampened": (partial(optim.SGD, momentum=0.9, dampening=0.5), EXACT, None, STEPS),
    "nesterov": (partial(optim.SGD, momentum=0.9, nesterov=True, foreach=True), EXACT, None, STEPS),
    "RMSprop": (partial(optim.RMSprop, centered=True, momentum=0.5), EXACT, None, STEPS),
    **{
        kind.__name__: (kind, EXACT, None, STEPS)
        for kind in (optim.Adadelta, optim.Adagrad, optim.Adamax, optim.NAdam, optim.RAdam)
    },
    "16 bits": (ADAMW, HALVED, None, STEPS),
    "accumulated": (ADAMW, (16, 3), None, STEPS),
    "edited state": (ADAMW, EXACT, edits_state, STEPS),
    "aliased state": (optim.AdamW, EXACT, holds_aliases_of_state, STEPS),
    "edited weights": (ADAMW, EXACT, edits_weights, STEPS),
    "view": (ADAMW, EXACT, writes_through_a_view, STEPS),
    "fork": (ADAMW, EXACT, forks, STEPS),
    "streamed fork": (ADAMW, STREAMED, forks, STEPS),
    "lookahead": (ADAMW, BOLD, None, STEPS),
    "unshardable at times": (optim.AdamW, EXACT, is_unshardable_at_times, STEPS - 2),
    "subclass": (Subclass, HALVED, None, 0),
    "streamed": (ADAMW, STREAMED, None, STEPS),
    "streamed subclass": (Subclass, STREAMED, None, 0),
    "session": (optim.AdamW, EXACT, keeps_gradients, STEPS),
    "session at 16 bits": (ADAMW, HALVED, keeps_gradients, STEPS),
    "session of NAdam": (optim.NAdam, HALVED, goes_on_after_its_step, STEPS),
    "session with edited state": (ADAMW, HALVED, edits_state, STEPS),
    "session that streams": (ADAMW, STREAMED, keeps_gradients, STEPS),
    "session that streams and edits": (ADAMW, STREAMED, goes_on_after_its_step, STEPS),
    "session of a subclass": (Subclass, STREAMED, None, 0),
}


def assert_like_plain(state, expected, pin):
    if pin[2:]:  # Coding moves the weights a little, but a lost step would move them by the rate.
        weights = [[each.pop("weight") for each in it] for it in (state, expected)]
        torch.testing.assert_close(*weights, rtol=0, atol=RATE / 20)
        torch.testing.assert_close(state, expected, rtol=1e-5, atol=1e-5)
    else:
        torch.testing.assert_close(state, expected, rtol=0, atol=0)


def all_cases(ports):
    """Rank 1 is alone in its pod, so it updates the whole model."""
    commit, commits, outcomes = ShardedOptimizer.commit, Counter(), {}
    for (name, (make_optimizer, pin, between, _)), port in zip(CASES.items(), ports, strict=True):
        ShardedOptimizer.commit = lambda self, name=name: (commits.update([name]), commit(self))
        os.environ["COTUNE_PORT"] = str(port)
        _, state = (train_in_session if "session" in name else train)(make_optimizer, pin, between)
        try:
            if pin != BOLD:
                assert_like_plain(state, plain(make_optimizer, STEPS, between), pin)
            outcomes[name] = commits[name]
        except AssertionError as error:
            outcomes[name] = str(error)
    return outcomes


def on_one_machine(folder, workers):
    launcher = Launcher(folder, "cotune", workers)
    launcher._pods = 2
    launcher.environment["COTUNE_MACHINE"] = "one"
    return launcher


@pytest.fixture(scope="module")
def outcomes(tmp_path_factory):
    launcher = on_one_machine(tmp_path_factory.mktemp("sharded"), 3)
    launcher.environment["COTUNE_HISTORY"] = ""
    return launcher.run(all_cases, [free_port() for _ in CASES])


@pytest.mark.parametrize("name", CASES)
def test_it_ends_as_plain_pytorch_does(outcomes, name):
    sharded = CASES[name][-1]
    assert [each[name] for each in outcomes] == [sharded, 0, sharded]


def giving_up(name):
    """As if the generation had ended just after each worker had stepped its shard."""
    gather = MachineGroup.gather
    MachineGroup.gather = lambda self, phase, *rest: (
        self.leave() if phase == "step" else gather(self, phase, *rest)
    )
    make_optimizer, pin, *_ = CASES[name]
    assert_like_plain(train(make_optimizer, pin)[1], plain(make_optimizer), pin)


def test_a_step_that_is_given_up_leaves_the_gradient_as_it_was(tmp_path):
    (launcher := on_one_machine(tmp_path, 2))._pods = 1
    launcher.run(giving_up, "nesterov")


def with_noise(ports):
    """Only ranks 0 and 1 share a machine. Rank 2 is in their pod, and votes on their weights."""
    rank, loss, ends = int(os.environ["RANK"]), Model.loss, []
    os.environ |= {"COTUNE_POD": str(max(rank - 2, 0)), "COTUNE_MACHINE": str(max(rank, 1))}
    Model.loss = lambda self, step: (
        loss(self, 3 * rank + step) * (nan if (rank, step) == (1, 4) else 1)
    )
    for pin, port in zip((EXACT, (2, 1), (1, 1, "split")), ports, strict=True):
        os.environ |= {"COTUNE_PORT": str(port), "COTUNE_HISTORY": ""}
        ends.append(train(optim.AdamW, pin, max_grad_norm=1.0)[1])
    return ends


def test_sharded_and_whole_agree_through_clipping_pooled_moments_and_a_skipped_step(tmp_path):
    ends = on_one_machine(tmp_path, 5).run(with_noise, [free_port() for _ in range(3)])
    torch.testing.assert_close(ends[:2], [ends[2]] * 2, rtol=0, atol=0)


def weighs_both_ways():
    """Returns, for each step, whether the moments were read from the machine's memory."""
    weigh, shared = Statistics._adam_weights, []

    def both_ways(self):
        shared.append(bool(self._shared_moment("exp_avg_sq")))
        with mock.patch.object(self, "_shared_moment", lambda _: None):
            expected = weigh(self)
        assert np.array_equal(weigh(self), expected)
        return expected

    Statistics._adam_weights, statistics.REWEIGH_EVERY = both_ways, 1
    train(ADAMW, HALVED, halves_a_moment)
    return shared


def halves_a_moment(step, model, optimizer, kept):
    if step == 4:
        optimizer.state[model[0]]["exp_avg_sq"].mul_(0.5)


def test_the_noise_scale_is_weighed_by_the_moments_that_the_script_sees(tmp_path):
    (launcher := on_one_machine(tmp_path, 2))._pods = 1
    assert launcher.run(weighs_both_ways) == [[False, False, False, True, False, True]] * 2


def steps_by_other_views():
    """They begin at the addresses of what they replace."""

    def twist(step, model):
        model[0].grad = model[0].grad[:1].expand(SHAPES[0]) if step == 2 else model[0].grad
        model[5].grad = model[5].grad.view(SHAPES[5][::-1]).T if step == 4 else model[5].grad

    model, optimizer, scheduler = made(optim.AdamW)
    for step in range(1, STEPS + 1):
        optimizer.zero_grad()
        model.loss(step).backward()
        twist(step, model)
        optimizer.step()
        scheduler.step()
    _, state = train_in_session(optim.AdamW, EXACT, before=twist)
    assert_like_plain(state, state_of(model, optimizer), EXACT)


def test_a_gradient_that_is_replaced_by_a_view_of_itself_counts_as_changed(tmp_path):
    (launcher := on_one_machine(tmp_path, 2))._pods = 1
    launcher.run(steps_by_other_views)


def shows_its_undo():
    """Returns how many tensors were copied in each step, so that it could be taken back."""
    land, take, copied, before = Streamed.land, Backup.take, [], [{}]

    def checked(self, *arguments):
        part = self._learner.optimizer_part
        torch.testing.assert_close(part.state_dict()["state"], before[-1], rtol=0, atol=0)
        before.append(deepcopy(part.uncommitted()["state"]))
        return land(self, *arguments)

    Streamed.land = checked
    Backup.take = lambda self, them: copied.append(len(them)) or take(self, them)
    train_in_session(ADAMW, STREAMED, goes_on_after_its_step)
    return copied


def test_a_streaming_session_copies_its_state_only_once_it_has_written_there(tmp_path):
    assert on_one_machine(tmp_path, 4).run(shows_its_undo) == [[0, 0, 0, 21, 21, 0]] * 4


def streams_factors():
    layout.SHARD_VALUES, landed, land = 2**18, [], tiles.land
    tiles.land = lambda *given: landed.append(given[1].number) or land(*given)
    # Factors begin once the pin's opening has fallen under 2 bits.
    states = train(ADAMW, (0.25, 1, "split"), until=lambda step: step >= 16 + STEPS)[1]
    return [each["weight"] for each in states], set(landed)


def test_workers_that_share_a_landing_of_factors_end_as_one_that_lands_all(tmp_path):
    weights, shards = zip(*on_one_machine(tmp_path, 3).run(streams_factors), strict=True)
    assert [*map(len, shards)] == [2, 4, 2]
    torch.testing.assert_close(weights[1:], weights[:-1], rtol=0, atol=0)


def writes_on_one_rank(step, model, *_):
    if (step, os.environ["RANK"]) == (2, "1"):
        model[4].data[0] += 1


def test_a_write_on_one_rank_is_not_hidden(tmp_path):
    (launcher := on_one_machine(tmp_path, 2))._pods = 1
    with pytest.raises(RuntimeError, match=r"weights.* differ"):
        launcher.run(train, ADAMW, EXACT, writes_on_one_rank)


def struck(folder, loop, make_optimizer, pin, number=None, sent=signal.SIGKILL):
    """In its third step, this process signals itself at the chance with that `number`.

    There is one before and after each wait for the machine, and one amid each shard's writing.
    If there are fewer, the job ends.
    """
    steps, chances = [], count()

    def chance(name):
        if len(steps) == 2 and number in (next(chances), name) and not (folder / "struck").exists():
            (folder / "struck").write_text(name)
            os.kill(os.getpid(), sent)

    def gather(group, phase, content=b"", wait=MachineGroup.gather):
        chance(f"before {phase}")
        notes = wait(group, phase, content)
        if phase in ("step", "move"):
            chance(f"after {phase}")
        return notes

    def tear(group, *targets):
        for target, (index, start, stop) in product(targets, group.shard):
            target.flat[index][start:stop] = float("nan")
        chance("amid a write")
        for target, (index, start, stop) in product(targets, group.shard):
            target.flat[index][start:stop] = float("inf")

    def copy_shard(group, target, source, copy=MachineGroup.copy_shard):
        tear(group, target)
        copy(group, target, source)

    def step_natively(sharded, state, *rest, step=ShardedOptimizer._step_natively):
        tear(sharded._group, rest[-1], *state._new.moments.values())
        step(sharded, state, *rest)

    def until(step):
        steps.append(step)
        (folder / f"{os.environ['RANK']}-at-{step}").touch()
        if number is None:
            time.sleep(0.05)
        return number is not None and len(steps) > 4

    MachineGroup.gather, MachineGroup.copy_shard = gather, copy_shard
    ShardedOptimizer._step_natively = step_natively
    steps_taken, state = loop(make_optimizer, pin, until=until)
    assert_like_plain(state, plain(make_optimizer, steps_taken), pin)


def assert_no_step_was_lost(folder):
    history = read_history(folder / "history")
    assert check(history).violations == []
    assert {each.steps_done_again for each in regroups(history)} == {0}


def await_file(path):
    deadline = time.monotonic() + 90
    while not path.exists():
        assert time.monotonic() < deadline
        time.sleep(0.05)


@pytest.mark.parametrize(
    ("loop", "make_optimizer", "pin", "phases"),
    [
        (train, ADAMW, (16, 3), {"scale", "step"}),
        (train, ADAMW, (8, 3, "on-time"), {"scale", "step", "commit", "copy", "move"}),
        (train_in_session, ADAMW, (8, 3, "on-time"), {"follow", "step", "commit", "move"}),
        (train, Subclass, (8, 3, "on-time"), {"follow", "commit", "copy", "move"}),
    ],
    ids=["summed", "streamed", "streamed session", "streamed subclass"],
)
def test_a_kill_in_any_phase_loses_nothing(tmp_path, loop, make_optimizer, pin, phases):
    launcher, arguments = on_one_machine(tmp_path, 4), (tmp_path, loop, make_optimizer, pin)
    met = set()
    workers = [launcher.start(rank, struck, *arguments) for rank in range(3)]
    try:
        for number in count():
            workers[3:] = [launcher.start(3, struck, *arguments, number)]
            workers[3].process.join(90)
            if not (tmp_path / "struck").exists():
                break
            met.add((tmp_path / "struck").read_text())
            (tmp_path / "struck").unlink()
        for worker in workers:
            worker.result()
    finally:
        for worker in workers:
            worker.kill()
    assert met >= {"amid a write", *(f"before {phase}" for phase in phases)}
    assert_no_step_was_lost(tmp_path)


@pytest.mark.parametrize("pin", [(16, 3), (8, 3, "on-time")], ids=["summed", "streamed"])
def test_a_writer_that_wakes_after_the_others_went_on_spoils_nothing(tmp_path, pin):
    launcher, arguments = on_one_machine(tmp_path, 4), (tmp_path, train, ADAMW, pin)
    workers = [launcher.start(rank, struck, *arguments) for rank in range(3)]
    workers.append(launcher.start(3, struck, *arguments, "amid a write", signal.SIGSTOP))
    try:
        await_file(tmp_path / "1-at-4")
        assert (tmp_path / "struck").exists() and not (tmp_path / "3-at-3").exists()
        os.kill(workers[3].process.pid, signal.SIGCONT)
        for worker in workers:
            worker.result()
    finally:
        for worker in workers:
            worker.kill()
    assert_no_step_was_lost(tmp_path)


def outlasts_a_generation(folder):
    """In the third update, rank 3 is killed, and rank 2 goes on once the generation is ending."""
    rank, step, commit, commits = (
        os.environ["RANK"],
        ShardedOptimizer.step,
        ShardedOptimizer.commit,
        [],
    )
    wind_down = Machine.wind_down

    def held_up(*arguments):
        if (rank, len(commits)) == ("3", 2):
            await_file(folder / "updating")
            os.kill(os.getpid(), signal.SIGKILL)
        if (rank, len(commits)) == ("2", 2):
            (folder / "updating").touch()
            await_file(folder / "ending-0")
            await_file(folder / "ending-2")
        return step(*arguments)

    Machine.wind_down = lambda self: ((folder / f"ending-{rank}").touch(), wind_down(self))
    ShardedOptimizer.step = held_up
    ShardedOptimizer.commit = lambda self: (commits.append(self), commit(self))
    assert_like_plain(train(ADAMW, (16, 3))[1], plain(ADAMW), HALVED)
    return len(commits), len(set(commits))


def test_a_machine_keeps_its_update_and_its_memory_when_another_loses_a_worker(tmp_path):
    launcher = on_one_machine(tmp_path, 4)
    workers = [launcher.start(rank, outlasts_a_generation, tmp_path) for rank in range(4)]
    try:
        assert [worker.result() for worker in workers[:3]] == [(STEPS, 1), (2, 1), (STEPS, 1)]
    finally:
        for worker in workers:
            worker.kill()
    assert_no_step_was_lost(tmp_path)


def streams_through_a_generation():
    """Rank 3 is killed in its third update, so the other pod waits with a step that never lands."""
    update, calls = Streamed.update, Counter()

    def fatal(self, *arguments):
        if (os.environ["RANK"], self._step) == ("3", 2):
            time.sleep(0.5)
            os.kill(os.getpid(), signal.SIGKILL)
        return update(self, *arguments)

    def count_calls(owner, name):
        call = getattr(owner, name)
        setattr(owner, name, lambda *its, **kept: calls.update([name]) or call(*its, **kept))

    Streamed.update, pin = fatal, (8, 3, "on-time")
    count_calls(MachineGroup, "allocate_copies")
    count_calls(ShardedOptimizer, "__init__")
    for name in "read_parameters", "write_parameters":
        count_calls(Copy, name)
    count_calls(Backup, "take")
    assert_like_plain(train(ADAMW, pin)[1], plain(ADAMW), pin)
    return calls


def test_a_streaming_machine_makes_no_copy_as_it_begins_or_when_another_loses_a_worker(tmp_path):
    launcher = on_one_machine(tmp_path, 4)
    workers = [launcher.start(rank, streams_through_a_generation) for rank in range(4)]
    try:
        once = {"allocate_copies": 2, "__init__": 1}  # As the job starts, and as it streams.
        assert [worker.result() for worker in workers[:3]][::2] == [once] * 2
    finally:
        for worker in workers:
            worker.kill()
    assert_no_step_was_lost(tmp_path)


def streams_a_table(least_values):
    update.LEAST_VALUES = least_values
    torch.manual_seed(0)
    table, loader = nn.Embedding(2000, 16), DataLoader(torch.randint(2000, (900,)), 16)
    model = nn.Sequential(table, norm := nn.LayerNorm(16))
    optimizer = optim.AdamW([{"params": norm.bias}, {"params": [table.weight, norm.weight]}])
    job = Job(model, optimizer, loader, pin=(1, 1, "split"), max_steps=12)
    for step in job.steps():
        for rows in step:
            step.backward(model(rows).square().sum(), count=len(rows))
        optimizer.param_groups[0]["lr"] *= step.commit().step < 6  # Its distance then lands whole.
    return nn.utils.parameters_to_vector(model.parameters()).detach().numpy()


def test_a_shared_update_pools_the_moments_that_a_whole_one_does(tmp_path):
    launcher = Launcher(tmp_path, "cotune", 3)
    launcher.environment["POD_SIZE"] = 2
    shared, whole = (launcher.run(streams_a_table, least)[0] for least in (0, 1 << 30))
    assert (shared == whole).all()
