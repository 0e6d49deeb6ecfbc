# A kind of step is one module

**Problem.** A step's kind was the boolean `Setting.streams`, read on 125 lines in 47 files. A third kind is planned, the
mirrored step, in which every pod computes every micro-batch and only a hash crosses the spine. It sums inside the pod as a
streamed step does, and holds one model as a summed step does. So each of those lines would have been right or wrong for it by
chance, and each `else` would have taken it for a sum.

## The facts

Each line now asks for the fact that it depends on, from the table in `core/kinds.py`.

| fact | what asks for it | a mirrored step would answer |
| --- | --- | --- |
| `sums_in_pod` | the coder's form and statistics, the rungs on offer, waiting for ballots, what a job of one pod is offered | yes |
| `pods_differ` | settling and uniting, quotas by pod, the need for like data, rehearsals, tolerances, what a trainer takes back | no |
| `sends_weights` | bits that are no rung and fall to fit the link, landings | no |
| `harmless_bits`, through `Setting.can_harm` | what a doubted job may still run | it cannot harm |

The plan had compute as the fourth fact. No line meant that, as both of today's kinds compute once, so it has no column yet.
`sends_weights` was not planned. It equals `pods_differ` in all three kinds, but a line about bits read badly as one about state.
Most lines about harm turned out to mean `pods_differ`: they ask for streaming's own guards, which a coded sum does not have.

`Held.apart` and its kin stay. They say what a worker holds, which outlasts the step that made it so, and they are stored.
`Setting.streams` stays for training scripts. `tests/test_kinds.py` forbids it in the library, and lets a kind be named only as a
key in a table of all kinds.

## Where the kind is stored

| option | what 0.5.1 does with a later kind |
| --- | --- |
| a new field of `Setting` | It drops the field, and reads "32 bits x1". |
| a value of `form` | Not tried. Many lines take any form for a coded sum. |
| a value of `landing` | Chosen. It refuses the message: "Invalid enum value". |

Nothing stored or sent has changed. Configurations at 26 settings were encoded to the same bytes by 0.5.1 and by this code, and
each read the other's.

## Adding a kind

1. Add a row to `core/kinds.py`, and its value of `Landing` to `core/configuration.py`.
2. Write a module in `worker/kinds`, with `step`. `PodRound` has the pod's sum and the ballots.
3. Write an object that follows `Stepping` in `torch/kinds.py`.
4. Write its cost function in `tuning/learning/timing.py`, and the one that learns from its steps.
5. Run `tests/test_kinds.py`. It names each table that lacks the row, those of the simulator and the emulation too.

The mirrored step ([its round](mirrored-rounds.md)) needed more in these places:

- An older controller refuses a whole `JobSpec` that offers an unknown landing. A job must offer the kind only to one that knows it.
- `Setting.__str__`, `Setting.parts`, `tuning.arrays.code` and the parsers of pins know only streaming's landings.
- `PodRound` sums in bfloat16, and `commit` drops the tallies, as a streaming pod's is its own. Its ballots hash the weights
  before the step, and a mismatch fails the job.
- `Timing.observe` learns a micro-batch's time from every kind, and `Quotas` deals each micro-batch once. Both need the fact of compute.
- `lab/replay` and the explorer each model a step again.

## What else changed

Every worker now listens for a pod's round, even one that cannot stream, as under FSDP2. That is one more port on those workers,
and it took seven tests for `None` out of the step loop. Six optional protocols of a trainer became defaults in `Hooks`.

"Mirror" used to mean the upload that a second pod makes to its own store nodes, so that the copy need not cross the spine. That is
now a *preseed*. The fields on the wire keep their old names.

## Evidence, and a wrong guess

After each step that touched training, all 44 of `benchmarks/curves.py`'s curves were equal to the bit to those of the code before it.
Seeded simulations gave the same output before and after the facts (five runs) and the cost functions (seven). Adding 10 ms to the
streamed cost changed four of those seven, so they do see it.

The refactor was expected to add no lines. It added about 160 to `src`: imports and protocols for five new modules, and longer
names. The branches were a line each, so removing them saved little.
