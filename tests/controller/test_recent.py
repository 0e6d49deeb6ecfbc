"""What a leader keeps of its links for the live report."""

from cotune.controller import live
from cotune.core.measurements import LinkSample
from cotune.history.report.content import LinkPoint
from tests.controller.core.world import World


def test_only_a_links_newest_samples_are_kept(monkeypatch):
    monkeypatch.setattr(live, "_KEPT_SAMPLES", 3)
    controller, recent = World().controller, live.Recent(0.0)
    for now in range(1, 6):
        recent.sampled(now, LinkSample(0, 0.5, 100.0 * now, 50.0), 1000.0)
        sampled, silent = recent.content(controller, now, "", lambda _: ()).links
    assert sampled.points == [LinkPoint(at, 0.5, (2 * at - 1) / 10, 0.1) for at in (3, 4, 5)]
    assert not silent.points
