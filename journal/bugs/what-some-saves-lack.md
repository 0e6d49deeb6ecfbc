# What some checkpoints and exports lack

Ids: none. State: open.

A model found each of these while it fixed a bug of the same kind. No fix was tried. The tests are expected failures, in `tests/pytorch/test_open_saves.py` but for the last.

| how it shows | cause | test |
| --- | --- | --- |
| An export lacks a token that was added in the loop | The tokenizer's files are made once, as the job begins | `test_an_export_has_the_tokenizer_as_of_its_step` |
| After PEFT's `merge_adapter()` in the loop, a relaunch counts the adapter twice | The merge keeps every name, and so passes for any other write to the weights | `test_no_checkpoint_holds_an_adapter_that_was_merged_in_place` |
| Under Accelerate, a second loader's dataset draws its first numbers again after a resume | Only the generators of that loader's order and seeds are saved | `test_a_generator_in_a_second_loaders_dataset_is_resumed` |
| A generator in `state` begins again in a job that starts from a trainer's own checkpoint | The job's note in that checkpoint holds only objects | `test_a_generator_in_state_goes_on_from_a_trainers_own_checkpoint` |
| Under FSDP2, all ranks get one rank's `to_local()` tensor back in a Lightning callback | A plain tensor is taken to be the same on all ranks | `test_each_rank_of_a_sharded_job_gets_its_own_rows_of_a_callback_back` |
| A pod that needs over half of a signal's grace to catch up is left out of the save, and then draws other numbers | The other half is kept for the save | `test_a_signals_save_has_the_step_of_a_pod_that_is_slow_to_catch_up` |

Two more have no test. A checkpoint that 0.6.0 wrote exports its first configuration, as it holds no other. A sharded job's `shared` and `state` are in no checkpoint of its trainer's.
Two tries to show that were refused first: Lightning's `ckpt_path` with `ModelParallelStrategy`, and Hugging Face's `save_strategy` with a sharded model.
