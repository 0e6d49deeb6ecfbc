"""Terms that an operator or a ticket gives, and use by owner."""

import pytest
from msgspec.structs import asdict, replace

from cotune.controller.core import retention
from cotune.controller.core.status import fleet_status
from cotune.controller.core.work import Delete, Freeze, Override
from cotune.core.accounts import Account, Totals, Usage
from cotune.core.configuration import Setting
from cotune.core.errors import InputError
from cotune.core.harm import Doubt
from cotune.core.measurements import Measurement, Signals, Transfer
from cotune.core.overrides import Overrides
from cotune.core.terms import Limits, decide_terms, under
from cotune.tuning.limits import runnable
from cotune.worker.core.lead_work import NewTerms
from tests.controller.core.world import SAFE, World, spec_of

STREAMED, LARGER, CODED = Setting(0.5, 1, landing="split"), Setting(32, 4), Setting(8, 1)


def script(**said):
    """The fields of its spec."""
    limits = Limits(has_budget=True, **said)
    spec = spec_of("job", offered=runnable(SAFE, limits), limits=limits.plain)
    fields = asdict(decide_terms(spec, limits).placed(spec.pod_sizes))
    del fields["name"]
    return fields


def give(world, job, *words, resets=False):
    world.command(Override("job", Overrides.parse(words), resets))
    world.settle()
    if job and job.heard_of(NewTerms):
        job.heard.clear()
        job.request("rejoined", job.configuration.generation)
        world.settle()
        job.step(2)
        world.settle()


def runs(world, job, setting):
    world.change(job, setting)
    return job.configuration.setting == setting


@pytest.mark.parametrize("said", [{}, {"target": "held-out"}, {"max_local_steps": 4}])
@pytest.mark.parametrize(
    "term", [{"tolerance": 0.0}, {"tolerance": 0.06}, {"max_accumulation": 4}, {"min_bits": 2.7}]
)
def test_a_term_allows_what_it_would_in_the_script(said, term):
    given, typed = under(spec_of("job", **script(**said)), Overrides(**term)), script(**said | term)
    for name in "offered", "harmless":
        assert {*getattr(given, name)} == {*typed[name]}
    for name in "tolerance", "finite", "fixed_batch", "heeded", "given":
        assert getattr(given, name) == typed[name]
    assert given.minds_drift == (term.get("tolerance") == 0.06)


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize(
    ("setting", "wider", "narrower"),
    [
        (STREAMED, "tolerance=0.06", "tolerance=0.001"),
        (LARGER, "max_accumulation=4", "max_accumulation=2"),
        (CODED, "min_bits=8", "min_bits=16"),
    ],
)
def test_a_term_opens_a_setting_and_closes_it_again(setting, wider, narrower, is_frozen):
    job = (world := World()).start(**script())
    assert not runs(world, job, setting)
    give(world, job, wider)
    world.elect()
    assert runs(world, job, setting)
    world.command(Freeze(is_frozen))
    give(world, job, narrower)
    assert job.configuration.setting == SAFE
    assert not runs(world, job, setting)
    assert not job.heard_of(NewTerms)


def test_terms_outlast_a_failover_and_a_relaunch_until_they_are_reset():
    job = (world := World()).start(**script(max_accumulation=4))
    world.exit(job)
    give(world, None, "max_accumulation=2")
    give(world, None, "tolerance=0.06")
    world.elect()
    job = world.start(**script(max_accumulation=4))
    assert not runs(world, job, LARGER)
    assert runs(world, job, STREAMED)
    give(world, job, resets=True)
    assert job.configuration.setting == SAFE
    assert runs(world, job, LARGER)


def test_a_relaunched_script_outranks_the_terms_that_pass_it():
    job = (world := World()).start(**script())
    give(world, job, "tolerance=0.06")
    world.exit(job)
    job = world.start(**script(tolerance=0))
    assert not runs(world, job, STREAMED)
    assert not job.heard_of(NewTerms)


@pytest.mark.parametrize(
    ("said", "word", "why"),
    [
        ({"tolerance": 0.02}, "tolerance=0.03", "says tolerance=0.02, which is a limit"),
        ({"max_accumulation": 2}, "max_accumulation=4", "says max_accumulation=2"),
        ({"min_bits": 8}, "min_bits=4", "says min_bits=8"),
        ({"tolerance": 0}, "min_bits=4", "says tolerance=0"),
        ({"is_pinned": True}, "tolerance=0", "has a pin"),
        ({"may_count_steps": True}, "max_accumulation=2", "stateful_schedule"),
        ({}, "max_accumulation=64", "from 1 to 32"),
    ],
)
def test_what_the_script_says_is_a_limit(said, word, why):
    job = (world := World()).start(**script(**said))
    with pytest.raises(InputError, match=why):
        give(world, job, word)
    assert world.controller.jobs["job"].overrides == Overrides()
    spec = spec_of("job", **script(**said) | {"defaults": Overrides.parse([word])})
    assert {*under(spec, Overrides()).harmless} == {*spec.harmless}


def test_a_tickets_terms_hold_where_nobody_has_given_others():
    defaults = Overrides(tolerance=0.06, max_accumulation=2)
    job = (world := World()).start(**script(max_accumulation=4) | {"defaults": defaults})
    assert runs(world, job, LARGER)
    assert runs(world, job, STREAMED)
    give(world, job, "tolerance=0")
    assert job.configuration.setting == SAFE


def test_a_wider_term_keeps_the_jobs_doubts():
    doubted = spec_of("job", **script()).doubted(Doubt.DRIFT)
    assert not under(doubted, Overrides(tolerance=0.06)).permits(STREAMED, None)


def test_workers_of_the_last_release_are_refused_by_name():
    world = World()
    world.exit(world.start())
    with pytest.raises(InputError, match=r"cotune 0\.5\.1"):
        give(world, None, "tolerance=0")
    job = world.start(**script())
    give(world, job, "tolerance=0")
    world.exit(job)
    old = world.submit()
    world.settle()
    assert old.stopped == "refused"


def test_terms_are_read_as_people_type_them():
    typed = Overrides.parse(["Tolerance = .05, max-accumulation=4", "min_bits=2.7"])
    assert typed == Overrides(0.05, 4, 2.7)
    for word in "tolerance=5", "tolerance=nan", "tolerance", "max_accumulation=1.5", "bits=3":
        with pytest.raises(InputError, match=word.partition("=")[0]):
            Overrides.parse([word])


def test_use_outlasts_a_resize_a_failover_the_archive_and_a_deletion(monkeypatch):
    def used():
        usage = fleet_status(world.controller, world.now).usage
        return {owner: it.worker_s for owner, it in usage.items()}

    monkeypatch.setattr(retention, "WHOLE_ENDED_JOBS", 1)
    job = (world := World()).start("first", owner="vision")
    job.step(4)
    world.settle()
    world.elect()
    world.exit(job)
    world.now += 100
    expected = {"vision": 2 * 5}
    assert used() == expected
    for name, owner in ("first", "speech"), ("second", "vision"), ("third", "vision"):
        job = world.start(name, owner=owner, pod_sizes={0: 2, 1: 2})
        job.finish()
        world.settle()
        expected[owner] = expected.get(owner, 0) + 4
        assert used() == expected
    assert "first" in world.controller.archived
    for name in "first", "third":
        world.command(Delete(name))
        world.settle()
        assert used() == expected
    world.elect()
    assert used() == expected


def test_use_goes_on_from_an_account_of_the_last_release_and_counts_a_step_once():
    account = Account(Totals(compute_s=10, sent_bytes=7), position=(1, 5))
    sent = tuple(Transfer(pod, 100, 0.5, 0, 0) for pod in (0, 1))
    step = Measurement("job", 1, 6, 1, SAFE, 2.0, 0, 0, sent, Signals(1.0, None, (), 0.01))
    for _ in range(2):
        account.charge(replace(step, since_s=3.0), "vision", 4)
        account.add(step, 0.0)
    assert account.by_owner(4) == {"": Usage(40, 7), "vision": Usage(12, 200)}


@pytest.mark.parametrize("said", [{}, {"tolerance": 0.06}, {"tolerance": 0.06, "min_bits": 0.5}])
@pytest.mark.parametrize("min_bits", [None, 0.5, 4])
def test_a_lower_tolerance_never_opens_a_setting(said, min_bits):
    spec = spec_of("job", **script(**said))
    wide, narrow, none = (
        {*under(spec, Overrides(it, min_bits=min_bits)).harmless} for it in (0.06, 0.01, 0)
    )
    assert wide >= narrow >= none
