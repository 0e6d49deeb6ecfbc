# Racing launches gave up steps that were in reach

Ids: none. State: fixed.

A model found it in a review, in virtual time, with `explore(27, ("relaunch",))`. Five launches of one job raced. After 120 s generation 4 gave up steps 1 to 5 as "silent", though the four ranks that held them were in reach.

The race was not the cause. One update from the controller both granted the lead its generation and said that another launch was waiting. The lead
carried out the eviction first, and so asked for a generation that saves. It then took the old grant for the answer to that request. The real answer
found it running, and was left unused; nothing was ever saved. One second launch at the moment of a regroup is enough.

Now an eviction is carried out after all else that the update brings.

Cost: none.

Tests: `test_racing_launches_give_up_no_step_whose_holders_are_in_reach`, and `test_a_lead_begins_its_generation_before_it_gives_that_up_for_another_launch`.
