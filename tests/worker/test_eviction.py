"""One update may both answer a lead's request and say that another launch waits."""

from cotune.core.configuration import Configuration, Grant, Reason
from cotune.core.entries import Entry
from cotune.core.messages import Update
from cotune.worker.core.lead import Lead
from cotune.worker.core.lead_work import Begin, Evicted
from rigs.toy import JOB, toy_spec


def test_a_lead_begins_its_generation_before_it_gives_that_up_for_another_launch():
    lead, spec, held = Lead(1.0, saves=True), toy_spec(), (1, 5)
    lead.hold(0.0, held)
    lead.request_generation(0.0, spec, "rejoined", 7, after=1, held=(held, None))
    configuration = Configuration(JOB, 2, 1, 6, spec.default, Grant(1, 1), Reason("", ""))
    entry = Entry(2, "generation", configuration, carried=held)
    work = lead.receive(1.0, Update(entry, token=7, evicted=2, asker=8, awaited=held))
    assert [type(each) for each in work if isinstance(each, Begin | Evicted)] == [Begin, Evicted]
