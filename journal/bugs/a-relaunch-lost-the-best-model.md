# A relaunch lost the trainer's best model

Ids: newcomer/1, newcomer/2, clients/7. State: fixed.

Models found them from outside. On a new disk, Hugging Face ended with the last model under `load_best_model_at_end`, at a loss of 1.337 for 0.628. Lightning forgot its best score whenever the logger made a new folder. After a kill it left `last.ckpt` and `best.ckpt` at step 20 of 80, and wrote `-v1` files.

The cluster's checkpoint named files that nothing checked. A relaunch now finds the best model, copies it into a changed folder, or is refused before it trains. A job knows the files of steps that it has given up. [The design](../the-best-model.md) has the options.

It costs two small collectives for each of the trainer's saves, a copy of the best files when the folder changes, and a key in Lightning's files. A relaunch on an empty disk, which used to train on, now needs the file or `forget_lost_best`.

Tests: `tests/pytorch/test_best_models.py`.
