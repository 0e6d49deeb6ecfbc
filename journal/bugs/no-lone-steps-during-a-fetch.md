# The lead's pod did not train alone if the spine failed during a fetch

Ids: mirror/10. State: fixed.

A model found it from outside, with a second outage during the transfer that follows the first.

The pod went alone only if its ranks held the new generation's own position. They get that when the opening commits, which waits for the other pod.
It now also goes alone from the state that the generation was to carry. The other pods, which then hold an earlier generation's state or none, await it like any others of its launch.

Test: `test_it_trains_on_if_the_spine_fails_while_the_others_fetch_its_state`.
