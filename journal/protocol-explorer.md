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

## What a schedule must show

A seed draws a job of 2 to 16 workers in 1 to 4 pods, and up to 14 faults. It runs in virtual time under
a policy that changes the configuration whenever it may; at odd seeds, into and out of local steps too. Messages are delayed, repeated and reordered
throughout, and each controller replica's clock is off by up to hours.

A schedule passes if `cotune check` finds no breach, every worker's every sum is right, no checkpoint that
later steps vouched for had already diverged or was taken in a risky trial, and the job ends with its last step saved. No
survivor may do a step again without cause, be let go before its step is saved, or keep a step of an undone trial, and only
one side of a partition may train. Each job draws its quorum. One that is saved on the way out just before a divergence
shows is counted, and need not end.
Gateways are taken to send at their full grant, so the explorer tests which grant is obeyed when, and
not the token bucket.

The round model switches configuration at every step, and tries every order of votes, verdicts, cuts
and faults. A fault is an abort, a repeated message or a reset link. In every state all workers have
applied the same rounds, and some move is possible.

The switch model lets any report or update arrive at any later time, any number of times, or never.
`cotune check` judges every state. Its clock stands still, so it says nothing about timing or liveness.
