# A stalled store stops new tickets

Ids: stores/4. State: open.

A model saw it once, from outside. With one store down, a 9 s stall of another's Garage has the new watchdog restart it. `cotune ticket` is then refused until the first is back, or overridden.

The node forgets whose lists of jobs it has had, though its disk cannot have changed. Not attempted, for lack of time, and it has no test yet.
