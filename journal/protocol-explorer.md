# What the protocol explorer runs

**Problem.** The starting design had the explorer drive the pure state machines. That needs a second step
loop in the tests, and the real one, with its cancellations and callbacks, would go unexplored.

**Choice.** The explorer runs the real `run_worker` on an event loop in virtual time. A killed process's
callbacks never run, so no `finally` block tidies up for it, and a paused one's are held. A schedule takes
about 40 ms. The pure machines are searched exhaustively as well.

**What it found.**

- In the product: a replaced worker that reported success (see `ending-a-generation.md`), in 1 of the
  first 4,000 schedules.
- In `cotune check`: a replaced gateway woke up and logged an old cut, and its successor was then held to
  that ceiling. This false alarm came in 1 of 10,000.
- In itself, in 4 of 30,000: three errors that killed processes raised while the loop was being closed, and
  a fenced copy of a job that could not read a checkpoint collected since. The judge now excuses a missing
  checkpoint only if the ledger held a later one by then.

**What broken builds found in the explorer.** Two of them passed at first.

- Dropping early frames hung nothing. Updates took no time, so a parent always began a step before its
  children. Updates and snapshots now take a random time.
- A lead that guesses a missed step passed the exhaustive check at three steps, since the guess lands on
  the fourth. The model now runs to four and five.

**Exhaustive search.** Copying the controller by pickling failed, as it holds views of dictionaries. Each
machine is instead rebuilt by replaying its calls, and each transition is run once and remembered. That
visits 6,000 to 18,000 states a second. A restart of the lead multiplies the states by 200 or more, which
is what limits those models to two or three steps.
