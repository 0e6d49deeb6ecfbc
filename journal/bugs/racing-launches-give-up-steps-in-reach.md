# Racing launches give up steps that are in reach

Ids: none. State: open.

A model found it in a review, in virtual time, with `explore(27, ("relaunch",))`. Five launches of one job race. After 120 s generation 4 gives up steps 1 to 5 as "silent", though the four ranks that hold them are in reach. A later generation takes them up again. The cause was not traced.

The same review saw pods pass their grant for 0.8 s at seed 86. That seed shows no breach now.

Expected to fail: `test_racing_launches_give_up_no_step_whose_holders_are_in_reach`.
