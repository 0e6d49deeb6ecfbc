# DPO as a second stage trained against the wrong reference

Ids: clients2/7. State: fixed.

A model found it from outside: with `precompute_ref_log_probs=True`, the first loss was 0.157 for stock's 0.693.

TRL computes those figures as the trainer is made, before the stage's weights arrive, and keeps no model in which the check for stale copies could find them. The stage is now refused if its load changes the weights that they came from: all, or under PEFT the frozen ones.

Test: `test_a_stage_refuses_a_reference_model_of_the_weights_before` in `tests/pytorch/test_trl.py`.
