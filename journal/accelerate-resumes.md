# Accelerate resumes at its place

## The problem

No checkpoint holds a loop's own variables. Up to 0.5.1 a relaunch ran the loop again without training, and read the script's bytecode to guess what that had missed: a count that limits an epoch, a best loss, a late model.
It also patched `open`, so that the past could not overwrite a file. The package grew from 491 to 2,091 lines, and testers still broke it at once. A second zipped loader began again, and paired 14 batches with other rows' targets, at a loss of 0.484 against 0.220.

Now no past is run. The script says where it begins, and the job checks that.

## How a script says so

| option | verdict |
| --- | --- |
| `resume()` returns the place, and the script is believed | A loop that forgets `first_batch` counts its batches from 0, silently. |
| The script must also ask for `first_batch(epoch)`, or skip just that many | Built first. The call shows the epoch too, so `range(epochs)` is caught. A script that asked and then ignored the answer was not. |
| The script must skip just that many, and ask if that is 0 | Chosen. It removed a case from the check. |

The code that opens an epoch runs again in a relaunch. It may zero a registered sum, or shrink a weight. So the state is copied at `resume()` and put back at the first batch. That would also take back a change that was meant, such as a lower rate.
Nothing tells the two apart, so any change is refused until `epoch_changes` names its kind. It is an option of the accelerator, since a script that calls `load_state` needs it too.
Comparing with the values at the epoch's first batch would spare a zeroed sum that refusal, but would take a meant reset for the opening's.

## Scripts that resume by `load_state`

Accelerate's `checkpointing.py` and the copies of `run_clm_no_trainer.py` take their epoch and step from a folder's name. The job's checkpoint may be later, and a job never goes back before it.

| option | verdict |
| --- | --- |
| Load the folder, and train from there | It restarts from before an acknowledged step. |
| Load the checkpoint, and give the rest of its epoch | The script's counts lag. It would write step 47 into `step_40`, and stop late. |
| Acknowledge checkpoints only where the script calls `save_state` | Exact, and never refused. But a first launch cannot know that the script resumes, a signal would lose steps, and a script that saves once would have no checkpoint after that. Not built. |
| Write a folder as a signal is served | It would spare the refusal below. But it guesses a name unasked, spends the grace, and a kill could leave half a folder as the newest. Not built. |
| Go on from the later of the two, and check the skip | Chosen. |

`save_state` adds a small file for each rank, with the job's counts and the data's place. A folder that is later than the checkpoint, as after a kill, is thus a whole state. Stock lacks that place, so its resumed shuffle is another.

If the folder is earlier, `load_state` loads the checkpoint, registered objects included. A script that then skips just the checkpoint's batches can only have learnt that from such an object, unless the count is 0 or the folder's own. All else is refused.
The refusal first writes the checkpoint as a folder, so the next launch needs no edit. It does not at an epoch's end: the script would begin the next epoch, and omit the code that closes this one.

## A `break`

A generator cannot tell a `break` from an error, nor an epoch's limit from the end of training.

| the loop was left | a relaunch |
| --- | --- |
| with a step open | begins that step again, so the script decides again. No guess is needed |
| after a step, on some ranks only, or by a known error | goes on in that epoch |
| after a step on all ranks | asks for `after_break`, unless an earlier epoch was cut at the same batch |

At first, a signal that followed was taken as proof of a `break`. An error that all ranks had caught then cost the rest of its epoch, silently.

## Aborted steps

Their batches used to come again. `enumerate`, `islice` and a zipped loader then ran ahead, with no error.

| option | verdict |
| --- | --- |
| End the launch | Any short cut of the network, and any regrouping, would cost a relaunch. |
| Send the job's own sum again | The exchange may overwrite it. |
| Copy the worker's gradient in a hook, and send that again inside `backward` | Built first. A step took 3 to 19% longer for a small model, and 1 to 11% for a large one. |
| Keep the tensors that the job has just added to its sum | Chosen. It costs a gradient's memory, and an addition for each further micro-batch. The small model's step took 6 to 17% longer, about 1 ms; the large one's from 15% less to 2% more. |

Those are three alternating pairs each, of live training on a busy machine: two workers, one micro-batch, and eight linear layers of width 64 or 1,024. The noise is as large as most of the differences.

One abort does need new passes: the job finds that ranks began a step with different buffers, and redoes it after a broadcast. Broadcasting always would add a round trip to each step of any model with a buffer. So that script is refused, and told to ask for it in Accelerate's own words.
A job that goes back to a checkpoint cannot take the loop with it, so the launch ends.

## Other loaders, and late parts

A reading of another prepared loader that is open at an update is saved, as its generators at the opening and its count. A relaunch reads up to there again. `cycle` keeps its own copy of the batches, which no checkpoint holds. It is refused when training goes on after the loader has run out.

Whether a model that is prepared in the loop teaches or only evaluates cannot be known. A relaunch would lack it either way, and could not be mended then. So the first launch is refused, at its next backward pass.

## Wrong guesses

- I expected the package to fall under 900 lines. The five files of guesses had 887, and their going left 1,204. It ends at 2,004: folders, second loaders and aborts had been wrong or refused, and making them exact took most of that back.
- Letting a script fetch a step's batches first still left it 1e-3 from stock. Once the last batch is fetched, stock's `accumulate` updates for each batch in hand. The job now splits that step too.
- A script that replaces its kept iterator closes the old one only after the code that ends the epoch. That passed for leaving the loop, so a relaunch would have run the code twice.
- A test of a repeated second loader differed from stock with no fault at all. Stock ends a step wherever the loader that was opened last ends, even in mid-accumulation. The job does not follow that.

## What a tester then found

Each was a relaunch that ended wrongly, and exited with 0.

| the script | what happened | now |
| --- | --- | --- |
| loops `while step < limit`, and then loads its best state | with no step left, that load passed for a resume and loaded nothing. The last epoch's closing code was left out too | it loads; and the omission is refused |
| counts from `place.step` up to `epochs * len(loader)` | on twice the workers it ended after 2.5 of 4 epochs | `fitted_schedule` is asked for |
| registers its rank's sum of losses | all ranks got one rank's | each saves its own copy, up to 64 KiB. Treating all as `state` would make every kill cost the steps since the checkpoint |
| lowers its rate after `resume()` | that was taken back | refused, unless `epoch_changes` names the optimizer |
| draws the epoch's data as it opens it | it drew other data, and a weight ended 0.18 off. 0.5.1 was exact | it gets the generators from before the last closing code, and their hashes at the first batch show whether that was right. If not, it is refused |

The last check also refuses a harmless draw, such as a first evaluation's. Nothing marks where the opening code begins.
