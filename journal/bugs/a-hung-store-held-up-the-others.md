# A hung store held up the others, and read `serving`

Ids: vault/3, vault/4. State: fixed.

A model found these as a tester, by stopping one Garage with SIGSTOP, or cutting it off. Pre-empted jobs were not saved within their
grace, and `status` showed nothing.

The supervisor never noticed that its Garage was silent, and remembered a peer as level for good. Clients and peers wait 10 to 20 s for a
silent Garage, but not at all for one that is gone.

A Garage that is silent for 6 s is now killed and started again, with twice the patience if that repeats. Each node asks each peer
every 5 s, and heals again when one is back. With no peer it reads `waiting` and turns callers away at once. `status` names a cut
between two nodes that both serve. It costs those calls, and a restart for a Garage that was only slow.

If a whole machine froze or was cut off, the other Garages still waited 10 s for it in each request, for a minute. Garage has no call to
drop a peer, and its one timeout also bounds the sending of a block. But one that has just started has no connection to wait on. So a node
restarts its Garage, with no catching up, if one peer's supervisor is silent for 3 s, that peer's Garage for 2 s more, and the third answers.

With each of three nodes stopped in turn for 25 s, every small upload took 20 s before. After, only the first was slow: under 1, 8 and
11 s. It costs the uploads that are under way, which begin again.

A store that kept stalling then made every upload begin again, so a node rested for ten minutes after a restart, and a second freeze slowed
it for a minute. Now it never rests, but while stalls recur, each must last twice as long. With three freezes in two minutes, uploads stood
still for 8 s, 8 s, and 11 and 15 s. With a store paused for 9 s in every 12, the others restarted once each, and a job saved 6 times in 75 s.

What is left is the time that it takes to tell a freeze from a stall, and to start Garage again.

Tests: tests/cluster/test_freezes.py and test_store_faults.py. The one that allows the first upload only 9 s is expected to fail now and then.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.
