# DPO's synced reference model starts again at a relaunch

Ids: connectors/17. State: open.

A model found it, testing from outside. Only `trainer.model` is saved.

One attempt saved other prepared models with the trainer's state. With a sync at every step and a kill, the weights still ended 7.7e-5 from stock's, where 1e-6 is allowed. The cause was not found, and the attempt was dropped. There is no test yet.
