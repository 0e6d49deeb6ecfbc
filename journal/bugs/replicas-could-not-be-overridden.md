# Some replicas could not be overridden

Ids: operator3/4, operator3/5. State: fixed.

A model found both, testing from outside.

- A replica's disk turned read-only, and another was restarted. The cold restart waited for a promise that could not be written, and `override` refused, as that replica answered. One that cannot write a promise now counts as missing until it can. So does one whose disk gives I/O errors (store3/2).
- With five replicas and two lost, a second `override` replaced the first. They now add up, within the 30 s that an override lasts. `status` names all that are needed in one command.

Cost: none.

Tests: tests/cluster/test_excusing.py. All three failed before.
