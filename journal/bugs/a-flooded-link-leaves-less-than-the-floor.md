# A flooded link leaves less than the floor

Ids: K36. State: open.

A model found it in live runs. Beside UDP tenants that fill a link, or TCP tenants that fill a deep buffer, two jobs get about a quarter of `min_share`.

TCP cannot hold that share at the loss that taking it causes, and plain sockets do no better. [Four attempts failed](../yielding-sender.md#a-link-that-udp-floods), and no more were made this time. It needs a transport over UDP, or a queue of the fleet's own in the switch.

Expected to fail: `test_the_fleet_gets_its_floor_of_a_flooded_link`.
