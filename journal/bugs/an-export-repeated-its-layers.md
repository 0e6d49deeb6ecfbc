# An export's layers were repeated twice

Ids: clients/10. State: fixed.

A model found it from outside: with LoRA's `layer_replication`, the export opened with a loss of 1.911 for 1.297.

The base was exported with its layers repeated, and the load repeated them again. To drop the option from the adapter's file would make it wrong beside the original base. So such a model is exported whole, like any whose adapter changes its base, also from a checkpoint of 0.6.0.

Tests: `test_adapters_that_from_pretrained_would_get_wrong_are_exported_as_trained` in `tests/pytorch/test_pretrained.py`.
