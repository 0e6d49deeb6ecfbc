# The manual's `devices=1` crashed with several workers on a machine

Ids: newcomer/3. State: fixed.

A model found it as a new user. The manual said to give Lightning `devices=1` and the workers as `num_nodes`. Each worker whose local rank was above 0 then raised `IndexError`, as Lightning looks up its device by that rank.

The manual now gives Lightning's own rule. With a ticket, the old one is turned into that, and is refused by name if the machines' workers do not divide.

Test: `test_lightning_takes_a_machines_workers_as_nodes` in `tests/pytorch/test_trainer_relaunches.py`.
