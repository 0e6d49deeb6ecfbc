# A contract for data

## The problem

Up to 0.4.0 the job resumed any loader by guessing. It saved samplers' lists and numbers, logged and repeated `set_epoch` calls, tried in a fork whether they built on each other, and read samples in a fork to tell
datasets apart. Each guess had a limit, past which a resume had other data without a word: 10,000 items, 30 epochs, a dataset on a server, a setting with "random" in its name.

## Options

| option | for | against |
| --- | --- | --- |
| require `state_dict` of every loader | least code | a stock `DataLoader` has none, and a state cannot be split anew for other workers |
| refuse every sampler and stream of the script's own at the start, unless it has a state or is declared | no refusal comes late | most of them carry nothing, and were never at risk |
| check what can be checked, and refuse the rest at the start | only scripts that were at risk change | a sampler that carries its order is refused only at a resume |

The third was built. A sampler's indices and a stream's first batch show another order. Nothing shows what `set_epoch` has done to a dataset's samples, so that is refused at the start.
A late refusal loses no step, as `data_order="any"` goes on from the same checkpoint.

## What was not obvious

- **Between epochs there is nothing to compare,** so the job reads the last epoch's order again. If a new process repeats it, the order does not depend on earlier epochs. Epoch 0 always repeats, so it is read through, which also leaves a carrying sampler as it was.
- **A state at an epoch's end is ambiguous.** Loaded into torchdata's `StatefulDistributedSampler`, it makes the next epoch empty; a corpus that goes on needs it. So a loader goes back to before its last read, and reads to its end. A part's state is loaded only where it differs
  after the replay, and an opening state that gives another order is tried once more as a new part's.
- **A loader may shuffle in its first read,** from a generator that its state leaves out. The batch that was read ahead is hashed, and if it comes otherwise, the read is made again with the generators of the epoch's opening.
- **Loading a state can draw numbers.** Under Lightning, a real `StatefulDataLoader` skipped an epoch's shuffle at a resume between epochs, until its state was loaded inside the replay. The tests' stand-ins had not shown that.
- **Hugging Face's streams have a state that drops their shuffle's buffer,** by their own docs. They repeat their order, so they are still read again.

Real `StatefulDataLoader`s, with and without processes, and Hugging Face datasets and streams, resumed with an unbroken run's samples and random numbers under `Job` and Lightning, on one worker, in mid-epoch and between epochs. The tests use stand-ins, as neither package is a dependency.

## Cost

A resume between epochs draws the last epoch's indices again. It reads a stream's last epoch again if that was the first, or if the stream has a state but its loader has none; otherwise one batch.
A stock loader's step costs what it did: 0.13 to 0.25 ms for 0.17 to 0.29, in three runs each. The job saves no generator in a stateful loader's processes, so their augmentation differs after a resume.
