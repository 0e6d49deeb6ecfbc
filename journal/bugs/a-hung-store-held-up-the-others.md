# A hung store held up the others, and read `serving`

Ids: vault/3, vault/4. State: partly fixed.

A model found these as a tester, by stopping one Garage with SIGSTOP, or cutting it off. Pre-empted jobs were not saved within their
grace, and `status` showed nothing.

The supervisor never noticed that its Garage was silent, and remembered a peer as level for good. Clients and peers wait 10 to 20 s for a
silent Garage, but not at all for one that is gone.

A Garage that is silent for 6 s is now killed and started again, with twice the patience if that repeats. Each node asks each peer
every 5 s, and heals again when one is back. With no peer it reads `waiting` and turns callers away at once. `status` names a cut
between two nodes that both serve. It costs those calls, and a restart for a Garage that was only slow.

vault/4 is fixed, and vault/3 for a Garage that hangs. If a whole machine freezes or is cut off, the other Garages can still wait 10 s
for it in each request, until they count it as down a minute later. That leaves a save little of its 25 s. Garage has no call to drop a
peer, and its one timeout also bounds the sending of a block, so a shorter one would stop saves on slow links.

Tests: tests/cluster/test_store_faults.py. The one for a frozen machine is expected to fail.
