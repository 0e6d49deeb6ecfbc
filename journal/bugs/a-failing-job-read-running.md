# A failing job read only `running`

Ids: the explorer's seed 6109087, with `--patient`. State: fixed. A model found it in simulation.

A job had failed, and its workers waited for a long evaluation to end before they could stash. A lead that was ending gave no reason for a standstill, so `status` showed none. It now says that it waits for the stash.

Cost: none was measured. Test: `test_the_schedules_that_earlier_campaigns_failed`.
