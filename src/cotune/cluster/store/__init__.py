"""A store node. `cotune.storage.checkpoints.nodes` has its callers, and its protocol."""
