from msgspec.structs import replace

from cotune.core.configuration import Configuration, Grant, Reason, Setting
from cotune.core.entries import Entry, Manifest
from cotune.core.measurements import Measurement, Signals
from cotune.core.messages import Update
from cotune.lab.rigs.toy import JOB, toy_spec
from cotune.worker.core.lead import HEALTHY_STEPS, Lead
from cotune.worker.core.round_health import NON_FINITE_LIMIT, Health

LOCAL = Setting(32, 1, 4)
ROUND = Measurement(JOB, 1, 1, 1, LOCAL, 1.0, 1.0, 0.0, (), Signals(1.0))
IDLE = replace(ROUND, signals=Signals(None), updates=0)


def test_rounds_with_no_update_vouch_for_no_snapshot():
    lead, first = Lead(1.0), Configuration(JOB, 1, 1, 1, LOCAL, Grant(1, 1), Reason("", ""))
    lead.request_generation(0.0, toy_spec(local=True), "first", token=7)
    lead.receive(0.0, Update(entry=Entry(1, "generation", first), token=7))
    lead.committed(0.0, ROUND)
    lead.uploaded(0.0, Manifest(1, 1, ()))
    rounds = [IDLE] * HEALTHY_STEPS + [ROUND] * HEALTHY_STEPS
    published = [
        any(it.checkpoint for it in lead.committed(10.0 * step, replace(each, step=step)))
        for step, each in enumerate(rounds, 2)
    ]
    assert published.index(True) == len(rounds) - 1


def test_rounds_with_no_update_hide_no_divergence():
    health, bad = Health(own_accumulation=1), replace(ROUND, signals=Signals(float("nan")))
    assert any(health.diverged(each) for each in [bad, IDLE] * NON_FINITE_LIMIT)
