# A trainer's count went back at another size

Ids: scripts/2, scripts/7, scripts/8, scripts/9. State: fixed.

A model found these from outside, by relaunching on other numbers of workers. Each was silent.

A schedule that is refitted to a larger batch rescales the job's count, and the trainers showed that as `global_step`. Hugging Face passed the same numbers again, wrote over its best checkpoint, and loaded a worse model.
Lightning's `WeightAveraging` never updated again. Converting the counts that the libraries keep would have missed those in a script's own callbacks, and in the names of files. So `global_step` and `max_steps` now go on in the first
launch's batches, as they already did where no schedule is refitted. So do `estimated_stepping_batches`, against which a lambda had run down to a rate of 0, and a scheduler's `frequency`.

Hugging Face derives its epochs from `max_steps`, in the new batches, so a relaunch with a smaller batch ended halfway as finished. At another size, `max_steps` alone now ends it.

The property test had drawn only sizes with the same global batch. Seed 14 doubles it.

Cost: a script that halves `eval_steps` along with a doubled batch now evaluates twice as often.

Tests: `test_lightning_counts_on_in_the_first_launchs_batches`, `test_hugging_face_counts_on_in_the_first_launchs_batches`, `test_a_schedulers_frequency_counts_the_first_launchs_batches`, `test_hugging_faces_max_steps_outlasts_the_epochs_of_a_smaller_batch`.
