# A transfer that was reset at one end waited two minutes

Id: K15. State: fixed.

A model found it in the audit, at seed 6102, once that had firewalls that reject. Three seconds of resets kept `heavy` from taking up its state for 137 s.

The firewall reset the giver's end of the connection. The taker only reads, so nothing told it, and it waited out the 120 s that a giver may need for its own fetch.
It now has the kernel probe a connection that is idle for 4 s, and a reset answers that.

Cost: two small packets every 4 s, for each shard that is awaited. That was not measured.

Test: `tests/worker/test_relay.py`.
