# Who may change the batch

## The problem

0.2.0 let a job with a target and no budget take a larger batch, unless its rate would fall. To find that out it called
the schedule at 190 places, up to step 10^15. A schedule with state then gave 29 wrong rates in 40, and one with a loop
hung. A rate set by hand, or through `lr=lambda _: get_lr(n)`, was not seen at all: such jobs took 4 to 8 times their
batch, and ended 2.4 and 5.0% above DDP (live training).

## Options

None of the rejected ones was built, so they have no numbers.

| option | verdict |
| --- | --- |
| probe a copy of the function | a closure cannot be copied, and a loop still hangs |
| raise the batch until the rate is seen to fall | too late: a schedule that counts steps has by then been stretched over several times the data |
| show the script one step for each of its own batches | right for any count, but a step's loss and outcome are known only after the exchange |
| keep the batch unless the owner allows another | chosen |

The cost is that default options no longer tune the batch. Scenarios and the lab's steady workloads stand for owners
who have allowed it, so their figures do not move.

Low rungs and local steps change no count, so evidence may still allow them until the first fall in any parameter group.

## With the owner's word

A budget counts the owner's batches, so a schedule that counts steps would be cut off. The job leaves a new float in each
group after an update, and so sees a write of even the same value: a schedule shows itself in its flat phase. An `lr`
function's bytecode tells whether it reads its argument. A script that first writes at a late milestone, which the larger
batch never lets it reach, cannot be told from one with a constant rate. Nor can one that steps its own `MultiStepLR`, which
writes back the very object that it read. Both ended as `finished` before their schedule was through.

So within a budget the batch now grows only if the job holds the schedule. A constant rate must say so, with a `ConstantLR`.
Searching the script's code for `param_groups` would have spared it that, but is a guess: the write may be in any library.

## Knowing a function again

A resume with another batch must know whether the script has refitted its `LambdaLR`, and used to compare values at 14
steps. It now compares the numbers that the function spells out or refers to. A hash of its bytecode would have refused
a resume under another version of Python.
