"""A job is offered twins only where it can have them, and their end bars nothing else."""

import msgspec
import pytest
import torch

from cotune.controller.core.advice import terms_of
from cotune.core.jobs import JobSpec
from cotune.core.overrides import Overrides
from cotune.core.terms import under
from cotune.torch import containment
from cotune.torch.tensors.gradients import Gradients
from cotune.torch.twins import room
from tests.pytorch.test_mirroring import terms

COPY = 4 << 20


def landings(spec):
    return {it.landing for it in spec.offered if it.kind.repeats_compute}


def lack(monkeypatch, free, optimizer=torch.optim.AdamW, opening=2 * COPY, frozen=0):
    """The worker has taken two copies of its weights so far. `free` and `frozen` are in copies."""
    model = torch.nn.ParameterList([torch.empty(COPY // 4), torch.empty(frozen * COPY // 4)])
    optimizer = optimizer([model[0]], 0.1)
    monkeypatch.setattr(room, "peak_bytes", lambda: 2 * COPY)
    monkeypatch.setattr(room, "_limits", lambda: [((2 + free) * COPY, 2 * COPY)])
    return room.lack_of_memory(1, Gradients(model, optimizer), optimizer, 2, opening)


@pytest.fixture
def cgroup(tmp_path, monkeypatch):
    names = list(room._CGROUPS[""][1:])
    monkeypatch.setattr(room, "_cgroups", lambda: [(tmp_path, names)])
    return tmp_path


@pytest.mark.usefixtures("cgroup")
def test_all_that_is_yet_to_come_is_counted(monkeypatch):
    # The worker grows to 6, so a twin may take 9. Its lane and weights take 2, and a save 3.
    assert lack(monkeypatch, 17.9) == room.NO_MEMORY and not lack(monkeypatch, 18.1)
    assert lack(monkeypatch, 18.1, frozen=1)
    assert not lack(monkeypatch, 11.1, torch.optim.SGD)
    assert lack(monkeypatch, 7.9, opening=None) and not lack(monkeypatch, 8.1, opening=None)
    # Of the first step's two copies of the gradient, it has taken one already.
    assert lack(monkeypatch, 15.4, opening=COPY) and not lack(monkeypatch, 15.6, opening=COPY)


def test_no_twin_comes_near_a_limit_that_ends_the_whole_container(monkeypatch, cgroup):
    (cgroup / "memory.oom.group").write_text("0\n")
    assert not lack(monkeypatch, 20)
    (cgroup / "memory.oom.group").write_text("1\n")
    assert "memory.oom.group" in lack(monkeypatch, 20) and not lack(monkeypatch, 40)


def test_a_kernel_need_not_tell_a_peak(monkeypatch):
    stock = room._fields
    lacking = "VmHWM:", "RssFile:"  # As under gVisor.
    monkeypatch.setattr(
        room, "_fields", lambda path: {n: it for n, it in stock(path).items() if n not in lacking}
    )
    assert room.peak_bytes() > 1 << 20


@pytest.mark.parametrize(
    ("owner", "name", "value", "why"),
    [
        (room, "peak_bytes", lambda: 1 << 50, room.NO_MEMORY),
        (containment, "has_seccomp", bool, "seccomp"),
        (containment, "_IS_BUILT", False, "not built"),
    ],
)
def test_a_job_that_can_have_no_twin_is_offered_none(monkeypatch, owner, name, value, why):
    monkeypatch.setattr(owner, name, value)
    spec = terms().placed({0: 1, 1: 1})
    assert not landings(spec) and why in terms_of(spec, None).partition("no twins, as ")[2]
    assert landings(under(spec, Overrides(mirror=True))) == {"mirror"}


def test_twins_and_mirroring_end_apart():
    asked, unasked = Overrides(mirror=True), Overrides(max_accumulation=2)
    untwinned = terms().without_twins("memory is short")
    assert not landings(under(untwinned, unasked))
    assert landings(under(untwinned, asked)) == {"mirror"}
    unmirrored = under(terms(), asked).without_mirroring("a pass writes")
    assert not landings(under(unmirrored, asked))
    assert landings(under(unmirrored, unasked)) == {"twin"}


def test_they_end_together_for_a_release_that_has_one_reason():
    def as_of_0_6_0(spec):
        fields = msgspec.to_builtins(spec)
        del fields["why_untwinned"]
        return under(msgspec.convert(fields, JobSpec), Overrides(max_accumulation=2))

    untwinned = terms().without_twins("memory is short")
    assert not landings(as_of_0_6_0(untwinned))
    old = msgspec.structs.replace(terms().without_twins(), why_unmirrored="memory is short")
    assert not landings(as_of_0_6_0(old))
