# An export lacked the model's own code

Ids: clients/12. State: fixed.

A model found it from outside: the export of a model that was loaded with `trust_remote_code=True` named its modeling file, and lacked it.

Only the configuration's code was saved. The library's `custom_object_save` now saves the model's too.

Tests: `test_an_export_has_the_models_own_code` in `tests/pytorch/test_pretrained.py`.
