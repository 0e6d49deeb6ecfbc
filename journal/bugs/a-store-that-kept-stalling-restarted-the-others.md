# A store that kept stalling had the others restart for ever

Ids: probe/1. State: fixed.

A model found it while testing the fix for [a frozen machine](a-hung-store-held-up-the-others.md). With one store paused for 9 s in every
12, both sound ones restarted their Garage at each stall, and a 10 s upload never ended.

A node now rests for ten minutes after such a restart, and twice as long at each repeat. A freeze during a rest is waited for as before
that fix: for up to a minute, at 10 s a request.

Test: tests/cluster/test_freezes.py.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.
