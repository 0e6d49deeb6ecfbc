# A worker's life as tables

**Problem.** Whether a worker was training, leaving or ending was spread over some twenty flags in six classes, and the lead wrote the
roster's fields. Nothing said which combinations could occur.

| option | result |
| --- | --- |
| one flat machine | Not built. A signal can come at any standing, and a launch can wind up at any point of a generation, so the states multiply to thousands. |
| five small machines in one module, as h11 has for its two roles | Chosen: `worker/core/life.py`. An event that a state does not list raises, and names both. |
| the reasons as states too | Not built. Why a launch ends is text for the user, so it stays data beside the state. |

**Is it the same behaviour?** Simulated: 500 explorer schedules ran before and after, and their whole histories and the workers' ends were hashed. 493 were equal.
The other seven had equal logs, and differed within the measurement of a paused step. Its pause was taken from the real processor clock, which the explorer now replaces too.
Another 1,200 schedules met no rejected event, and took 56 of the tables' transitions.

**The script's thread.** `Tuned` kept five flags of its own: whether that thread was in the job, had been interrupted, or was delivering a signal, and whether the job was over or closed.
They are now two more tables, `Script` and `Custody`. The explorer's workers have no script's thread, and having them step through these two would have checked only the explorer.
So `rigs/explorer/scripts.py` runs a real `Session` of one worker, in real time, through four faulty launches and a clean one. A seed chooses exits, exceptions and signals, which come at five places in the script or at any line of the engine. It also chooses
whether the script's handler returns or raises. All of 24 seeds ended with an unbroken run's weights, to the bit. They reached every state, by 17 distinct transitions. A build that saves before the scheduler has stepped failed the first seed.

Writing the first five tables showed one hole. A worker that had found its weights unsound could still stash them, if the job's end reached it while it was marking its disk.
`Exit` has no way from `unsound` to a stash.
