# A stalled store stopped new tickets

Ids: stores/4. State: fixed.

A model saw it once, from outside. With one store down, a 9 s stall of another's Garage had the watchdog restart it. `cotune ticket`
was then refused until the first was back, or overridden.

The node forgot whose lists of jobs it had had. It now forgets that only if Garage ended by itself, as on a disk that is gone.

Test: `test_a_stall_stops_no_ticket_while_another_node_is_down`, in tests/cluster/test_store_faults.py.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.
