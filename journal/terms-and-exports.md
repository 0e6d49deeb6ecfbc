# Terms that an operator gives, and exports that transformers opens

## A LoRA export gave a random model

A user copied the base's `config.json` into a LoRA export, and `from_pretrained` gave a loss of 11.2 against 1.29. `model.safetensors` had PEFT's names, which transformers passes over.

| option | what happens |
| --- | --- |
| keep that file, and add only the adapter's files | as `save_model` does, but a copied config still gives a random model, and a base that the script changed is lost |
| keep it, and point `transformers_weights` at a second copy of the base | a third copy of the weights on disk, and a copied config undoes it |
| **put the base in `model.safetensors`, under its own names** | right in each of those cases. Wrapping by hand and calling `load_state_dict` now fails with an error |

Only the last was built. On a one-layer GPT-2 after 122 steps, the export and `save_model` both give a loss of 1.96824, and the base 6.13.

An operator's machine may lack PyTorch, so the workers describe the folder once, as the job starts: its small files, and each weight's name. That goes in every checkpoint's first shard.

A wrong guess: that PEFT's own names suit transformers' loader. In transformers 5.27 it passes over DoRA's magnitudes unless their names end in `.weight`. PEFT reads both.

Another: that every adapter can lie beside its base. PiSSA and OLoRA take their first value out of the base at each load, so the export's base lost it twice, and logits were off by 0.04 and 0.02. A second adapter was left out, even if it was the one trained (0.23). Such models are now exported whole, under their own names.

An export with PEFT's names and no config, as of a checkpoint from before 0.6.0, still gave a random model once a config was copied in. Another name for its file would have broken the documented `load_state_dict`.
So it gets an `adapter_config.json` of no known type, on which `from_pretrained` fails with the remedy. That needs PEFT to be installed where it is loaded. Prompt and prefix tuning now lie beside their base, as PEFT only copies their table.

## The folder is that of the step

The description from the job's start went stale: a classifier sets `problem_type` in its first pass.

| option | what happens |
| --- | --- |
| call the model's `save_pretrained` for each header | it writes only on rank 0, may meet the other ranks, and needs a disk while a signal waits |
| describe all again when something changes | the tokenizer is saved and compressed again, most likely in a signal's save |
| **keep the first description, and put each changed configuration's text in the header** | no disk, and 0.6.0 still reads the checkpoint |

Only the last was built. The tokenizer and the adapter's configuration stay as they were at the start.

A wrong guess: that a `tokenizer_config.json` that cannot load is the way to bar an empty vocabulary. `AutoPeftModel` loads the tokenizer whenever that file exists, so it is `tokenizer.json`.
Of 25 kinds of model, 23 then failed with its words, and the other two with errors of their own.

## Terms

Narrowing the settings in the controller alone would have been a few lines. It cannot widen them, which is what advice asks for: the lead refuses what its own spec forbids, and a tolerance turns on
rehearsals, whose samples change the size of every worker's tally. A streaming worker also picks its own bits, down to its spec's floor. So all workers must change at one step, and a new generation already gives that.
The controller, the lead and each worker call the same function, `under`, on the spec that the script gave. The price is one regroup, which loses no step.

A wrong guess: that a lower tolerance can only close settings. A script's `tolerance=0, min_bits=0.5` means that the floor alone decides, so an operator's `tolerance=0` opened coarse sums that 0.06 had barred. The floor now rises to the safe bits in that case.
