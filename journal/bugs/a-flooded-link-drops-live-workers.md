# A flooded link drops live workers

Ids: K37. State: open.

A model found it in live runs; [full-links.md](../full-links.md) has the figures. At 110% of UDP with 1 s buffers, every link over the spine breaks and no
ping is answered in 2.4 s, so each side takes the other for lost.

To a worker that is a partition. Waiting longer for pings would slow the recovery from every real one, so it was left. It costs time, and at most
the one step that a partition can. By reading, the other half of the report no longer holds: a worker that is dropped in the last settling raises
from its `commit`, and does not return unsettled weights.

One attempt failed. A gateway counted a broken link as up for four times as long as its last write had taken to be acknowledged, up to 20 s. In a live replay of four workers through 60 s of that flood, the lead
still lost two, with 14 s of such slack. The unchanged build lost none in its one run beside it, so the attempt was dropped.

An outage is now [given longer on a flooded link](../outages.md#floods), by its round trip and by the outages that have ended. That made such drops rarer.
Probes with no data then ended them in three runs of three. A flood that lets not even those through, as under protected tenants, cannot be told from a partition.

Test: the last of `tests/lab/explorer/test_full_links.py`. Expected to fail: `test_a_flood_that_holds_everything_up_for_ten_seconds_costs_no_worker`.
