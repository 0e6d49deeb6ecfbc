"""Scripts that touch the weights in ways that streaming cannot serve, on pods of two and of one."""

import os
from itertools import count

import pytest
import torch
from torch import nn
from torch.nn.functional import cross_entropy

from cotune.core.errors import InputError
from cotune.history.check import check
from cotune.history.events import RecipeDeclared
from cotune.history.files import read_history
from cotune.lab.workloads.optimizers import Lion
from cotune.torch import Job
from rigs.ports import free_port
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points, weights

STEPS = 12


def fit(model, optimizer=None, forward=None, before=bool, after=bool, pin=(0.35, 1, "split")):
    optimizer = optimizer or torch.optim.AdamW(model.parameters(), 0.01)
    terms = {"tolerance": 0.02, "iid_data": True}
    # With a budget, an unknown optimizer would not be offered streaming at all.
    terms |= {"max_steps": STEPS} if pin else {"target_loss": 0.0}
    job = Job(model, optimizer, points(200), pin=pin, **terms)
    results = []
    for step in job.steps():
        before()
        for inputs, labels in step:
            loss = cross_entropy((forward or model)(inputs).float(), labels, reduction="sum")
            step.backward(loss, count=len(labels))
        results.append(step.commit())
        after(results[-1].step)
        if not pin and results[-1].step == STEPS - 1:
            job.stop()
    return {"results": results, "weights": weights(model).tobytes()}


def pruning(how):
    model = classifier()
    weight = model[0].weight
    kept = weight.abs() > 0.15

    def mask(*_):
        weight.data.mul_(kept)

    class Masking(torch.optim.SGD):
        def step(self):
            super().step()
            mask()

    class FromScratch(Lion):
        def step(self):
            super().step()
            mask()

    kind = {"subclass": Masking, "from scratch": FromScratch}.get(how, torch.optim.SGD)
    optimizer = kind(model.parameters(), 0.1)

    def add_hook(step):
        if (how, step) in (("hook", 0), ("late hook", 4)):
            optimizer.register_step_post_hook(mask)

    add_hook(0)
    return fit(model, optimizer, after=add_hook) | {"regrown": int(weight[~kept].count_nonzero())}


def overwriting(dtype):
    model, seen = classifier().to(dtype), []
    bias = model[0].bias
    ends = fit(
        model,
        forward=lambda inputs: model(inputs.to(dtype)),
        before=lambda: seen.append(bias.unique().tolist()),
        after=lambda step: step > 3 and bias.data.fill_(step),
    )
    return ends | {"seen": seen[4:]}


def momentum_encoder():
    student, teacher = classifier(), classifier().requires_grad_(False)

    def forward(inputs):
        for own, follower in zip(student.parameters(), teacher.parameters(), strict=True):
            follower.data = follower.data.lerp(own.data, 0.1)
        return student(inputs)

    return fit(nn.ModuleList([student, teacher]), forward=forward)


def end_of_a_table():
    model, table = classifier(), nn.Embedding(1024, 8).requires_grad_(False)

    def forward(inputs):
        table.weight.data[-32:].lerp_(model[0].weight.data, 0.1)
        return model(inputs)

    return fit(nn.ModuleList([model, table]), forward=forward)


def large_average():
    model = classifier()
    model.register_buffer("average", torch.zeros(1024, 32, 8))

    def forward(inputs):
        model.average.lerp_(model[0].weight.data, 0.1)
        return model(inputs)

    return fit(model, forward=forward) | {"weights": model.average.numpy().tobytes()}


def pruning_by_gradients():
    model = classifier()
    weight = model[0].weight
    return fit(model, after=lambda step: step == 4 and weight.data.mul_(weight.grad > 0))


def pruning_once():
    model, kept = classifier(), torch.ones(32, 8, dtype=torch.bool)
    weight, regrown = model[0].weight, []
    weight.register_hook(lambda gradient: gradient * kept)

    def prune(step):
        if step == 4:
            weight.data.mul_(kept.copy_(weight.abs() > 0.15))
        regrown.append(int(weight[~kept].count_nonzero()))

    ends = fit(model, torch.optim.SGD(model.parameters(), 0.1), after=prune)
    return ends | {"regrown": sum(regrown)}


def aliasing():
    model, other = classifier(), torch.zeros(32)
    bias = model[0].bias
    ends = fit(model, after=lambda step: step == 4 and setattr(bias, "data", other))
    return ends | {"is_shared": other.any() and bias.data_ptr() == other.data_ptr()}


class Viewing(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.1})
        self._views = {weight: weight.data for weight in self.param_groups[0]["params"]}

    def step(self):
        for weight, view in self._views.items():
            view.sub_(weight.grad, alpha=self.param_groups[0]["lr"])


def stepping_old_views():
    model = classifier()
    return fit(model, Viewing(model.parameters()))


def lion():
    model = classifier()
    return fit(model, Lion(model.parameters(), 0.1))


class Clamping(Lion):
    def step(self):
        super().step()
        self.param_groups[0]["params"][0].data.clamp_(-0.1, 0.1)


def pruning_at_the_end():
    class Pruning(Lion):
        def step(self):
            super().step()
            if next(steps) == STEPS:
                weight.data.masked_fill_(weight.abs() < weight.abs().median(), 0)

    model, steps = classifier(), count(1)
    weight = model[0].weight
    return fit(model, Pruning(model.parameters())) | {"zeros": int((weight == 0).sum())}


def unpinned():
    model = classifier()
    return fit(model, Clamping(model.parameters()), pin=None)


def rprop():
    model = classifier()
    return fit(model, torch.optim.Rprop(model.parameters()))


def centred_rmsprop():
    model = classifier()
    return fit(model, torch.optim.RMSprop(model.parameters(), centered=True))


def adafactor():
    model = classifier()
    return fit(model, torch.optim.Adafactor(model.parameters()))


def pre_hook():
    model = classifier()
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    group = optimizer.param_groups[0]
    optimizer.register_step_pre_hook(lambda *_: group.update(lr=group["lr"] / 2))
    return fit(model, optimizer) | {"lr": group["lr"]}


def logging_hook(rank):
    """On one of the two workers of a pod, once the match is known."""
    model = classifier()
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)

    def add_hook(step):
        if (step, int(os.environ["RANK"])) == (3, rank):
            optimizer.register_step_post_hook(lambda *_: None)

    return fit(model, optimizer, after=add_hook)


def masked_class(mask):
    model = classifier()
    model[-1] = nn.Linear(32, 4)
    model[-1].bias.data[3] = mask
    return fit(model)


def evaluating_other_weights():
    model = classifier()

    def evaluate(_):
        for weight in model.parameters():
            backup = weight.data.clone()
            weight.data.zero_()
            weight.data = backup

    return fit(model, after=evaluate if os.environ["RANK"] == "0" else bool)


def undisturbed():
    return fit(classifier())


def adversarial():
    """Each rank tries other weights inside a step. One step is spoiled."""
    model, calls = classifier(), count(1)
    weight = model[0].weight

    def forward(inputs):
        backup = weight.data.clone()
        weight.data.add_(int(os.environ["RANK"]))
        weight.data = backup
        return model(inputs) * (torch.nan if next(calls) == 3 else 1)

    return fit(model, forward=forward)


PRUNINGS, DTYPES = ("hook", "late hook", "subclass", "from scratch"), ("float32", "bfloat16")
CASES = {how: (pruning, how) for how in PRUNINGS}
CASES |= {name: (overwriting, getattr(torch, name)) for name in DTYPES}
WRITERS = momentum_encoder, large_average, pruning_once, pruning_by_gradients, stepping_old_views
CASES |= {each.__name__: (each,) for each in (*WRITERS, aliasing, rprop, lion, unpinned)}
CASES |= {each.__name__: (each,) for each in (pruning_at_the_end, end_of_a_table)}
CASES |= {each.__name__: (each,) for each in (centred_rmsprop, adafactor)}
CASES |= {"pre_hook": (pre_hook,), "-inf": (masked_class, -torch.inf), "-1e9": (masked_class, -1e9)}
CASES |= {each.__name__: (each,) for each in (evaluating_other_weights, undisturbed, adversarial)}
CASES |= {"hook on the head": (logging_hook, 0), "hook on another": (logging_hook, 1)}
STREAM_ON = "lion", "evaluating_other_weights", "undisturbed", "adversarial", "stepping_old_views"
STREAM_ON += "hook on another", "pruning_at_the_end"
NEVER_STREAM = "hook", "subclass", "rprop", "unpinned", "pre_hook", "-inf", "-1e9"
NEVER_STREAM += "centred_rmsprop", "adafactor"


def run_all(ports, folder):
    os.environ["COTUNE_POD"], ends = str(int(os.environ["RANK"]) // 2), {}
    for port, (name, (case, *arguments)) in zip(ports, CASES.items(), strict=True):
        os.environ["COTUNE_PORT"], os.environ["COTUNE_HISTORY"] = str(port), str(folder / name)
        ends[name] = case(*arguments)
    try:
        fit(nn.Sequential(nn.Embedding(8, 3, max_norm=1.0)))
    except InputError as error:
        ends["max_norm"] = str(error)
    return ends


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("writes")


@pytest.fixture(scope="module")
def ranks(folder):
    return Launcher(folder, "cotune", 3).run(run_all, [free_port() for _ in CASES], folder)


@pytest.mark.parametrize("name", [name for name in STREAM_ON if name != "adversarial"])
def test_a_job_that_streams_on_loses_no_step(ranks, folder, name):
    results = ranks[0][name]["results"]
    assert [result.step for result in results if result.applied] == list(range(1, STEPS + 1))
    assert [result.setting.streams for result in results] == [True] * STEPS
    assert len({each[name]["weights"] for each in ranks}) == 1
    assert check(read_history(folder / name)).violations == []


@pytest.mark.parametrize("name", [name for name in CASES if name not in STREAM_ON])
def test_the_job_ends_as_one_model_and_loses_no_step(ranks, folder, name):
    results = ranks[0][name]["results"]
    assert [result.step for result in results if result.applied] == list(range(1, STEPS + 1))
    assert results[0].setting.streams == (name not in NEVER_STREAM)
    assert not any(result.setting.streams for result in results[6:])
    assert len({each[name]["weights"] for each in ranks}) == 1
    assert check(read_history(folder / name)).violations == []


@pytest.mark.parametrize("how", [*PRUNINGS, "pruning_once"])
def test_weights_that_are_masked_end_as_zeros(ranks, how):
    assert ranks[0][how]["regrown"] == 0


def test_memory_that_the_script_gives_a_parameter_stays_its_memory(ranks):
    assert all(each["aliasing"]["is_shared"] for each in ranks)


@pytest.mark.parametrize("dtype", DTYPES)
def test_what_is_written_just_before_the_pods_settle_is_kept(ranks, dtype):
    assert ranks[0][dtype]["seen"] == [[step] for step in range(4, STEPS)]


def test_a_job_ends_with_the_weights_that_its_last_step_pruned(ranks):
    ends = [each["pruning_at_the_end"] for each in ranks]
    assert {(it["zeros"], it["weights"]) for it in ends} == {(127, ends[0]["weights"])}


def test_a_hook_that_only_logs_on_a_worker_that_does_not_vote_changes_nothing(ranks):
    assert all(it["hook on another"]["weights"] == it["undisturbed"]["weights"] for it in ranks)


def test_weights_that_come_back_in_other_memory_change_nothing(ranks):
    for each in ranks:
        assert each["evaluating_other_weights"]["weights"] == each["undisturbed"]["weights"]


def test_so_do_those_that_come_back_inside_a_step_that_is_skipped(ranks):
    assert [result.applied for result in ranks[0]["adversarial"]["results"]].count(False) == 1
    assert len({each["adversarial"]["weights"] for each in ranks}) == 1


def test_a_rate_that_a_hook_writes_is_kept(ranks):
    assert ranks[0]["pre_hook"]["lr"] == 0.01 / 2**STEPS


def test_a_clamp_that_is_seen_under_a_sum_takes_streaming_off_the_offer(ranks, folder):
    offers = [each for each in read_history(folder / "unpinned") if type(each) is RecipeDeclared]
    assert [any(it.streams for it in each.harmless) for each in offers] == [True, False]


def test_a_table_that_rewrites_the_rows_it_looks_up_is_refused(ranks):
    assert all("max_norm, in 0, is not supported" in each["max_norm"] for each in ranks)
