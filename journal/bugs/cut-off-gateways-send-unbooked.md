# Cut-off gateways send a little that is not booked

Ids: K28. State: open.

A model found it by reading, while holding the fifth promise against the books of a capped link. These are booked: the half that a silent launch keeps, at the ceiling that it last heard; and the 7 s in which gateways that a crew has dropped may not yet have noticed. Two things are not.

- Once they have noticed, such gateways still send 4 kB/s a pod, for their heartbeats and the rest of one round, while the new generation has the whole grant. To book that, the controller would have to know when they stop.
- A lead's exit frees its share after 2 s. If two other pods, or one and the store, have just been cut off from the lead but not from each other, they do not see that exit. They can send the rest of one round or upload for up to 10 s. Closing this would make every killed job of that shape hold its share for those 10 s.

Neither has been seen in a live run, and no fix was tried.

Expected to fail: `test_gateways_that_a_crew_has_dropped_keep_room_for_their_trickle`, `test_a_leads_exit_frees_nothing_that_cut_off_gateways_may_still_use`.
