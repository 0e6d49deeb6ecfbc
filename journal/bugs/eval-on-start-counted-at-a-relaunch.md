# `eval_on_start` counted at a relaunch

Ids: loops2/8. State: fixed.

A model found it from outside. Hugging Face evaluates at each launch under `eval_on_start`, which cleared the request for the evaluation that a signal had interrupted. The opening one steps no scheduler and notes no best model,
so `load_best_model_at_end` gave checkpoint 12 for 18, and a plateau's cut was missed. The fixer then found that it also used up an early stop's patience: a run ended at step 4 for 6.

The requests are now put back after it, and so is that patience, unless the script gave `resume_from_checkpoint`. The evaluation itself stays, as after a stock resume, since a callback may count on it.

Cost: none.

Tests: `test_eval_on_start_does_not_stand_in_for_an_interrupted_evaluation` and `test_a_relaunchs_eval_on_start_brings_no_early_stop_nearer`.
