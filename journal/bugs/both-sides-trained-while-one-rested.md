# Both sides of a partition trained, where one had rested

Ids: mirror/11. State: fixed.

A model found it from outside, with a cut of over 120 s. The resting pod was then given a generation, while the awake one had lost no participant and trained on.

A lead whose pods rest now pings them while it hears no leader. It ends its generation after 100 s, if the ranks that it cannot reach are a quorum. A leader waits 120 s from its last report.
With the resting ranks in touch, it trains on through any outage of the controllers. With `mirror=True` it may go on alone, as promise 3 says.

It costs the steps of an outage beyond 100 s, if the resting pods are cut off from the controllers too.

Tests: `test_the_awake_pod_stops_before_the_others_may_go_on_without_it`, and the one after it.
