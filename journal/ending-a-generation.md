# What ends a generation

**Problem.** The starting design ended a generation when a worker was lost, but did not say how loss is
told from a pause or a partition.

| option | a 25 s pause costs | a kill costs |
| --- | --- | --- |
| end it after a timeout (not built) | the pause, a restart, and all work since the checkpoint | the wait for a new process, and the same |
| end it when a new process claims a rank | the pause | the same as above |

A job needs every rank, so it cannot restart before the silent worker is back or replaced. A timeout
therefore gains nothing, and we chose the second. In a live replay (4 jobs of 64 workers, spine 95% full),
pausing a lead for 25 s left a gap of 25.6 s between steps, and isolating a gateway for 25 s left 26.0 s,
both with no restart.

Each rank keeps an idle channel to the lead. A new process makes the lead call the roll, and only when all
have answered does it ask the ledger for a generation.

**Pings on that channel were dropped.** At one every 5 s, a pod of 128 would have sent about 4 kB/s across
the spine outside its grant, and scaled grants go down to 15 kB/s. TCP keepalive finds a rebooted lead.

**Which of two processes holds a rank.** "The later hello wins" can evict a live process for a dead one
whose hello was delayed. Start times would depend on clocks. So a displaced process may come back until its
successor has answered a roll call, which a dead one cannot do.

**Wrong guesses.**

- A worker that had applied its last step took any ending as success. The explorer found a paused worker
  that was replaced, woke up, and returned as finished while the job was redoing those steps. Its launcher
  then stopped restarting ranks. Now only the lead's word, or its long absence, is success.
- A job was given up when one setting diverged twice from one checkpoint, blaming the setting of the last
  bad step. But the tuner has often fled to a good setting by then, so two different bad trials would have
  ended a healthy job. The first bad step is now blamed, and the limit is four.

**Left alone.**

- Survivors hold newer state than the checkpoint, and could restart from it. No later step would vouch for
  that state, and torchrun kills the survivors anyway.
- The verdict costs a step about one extra crossing of the spine (reasoned, not measured): the far pod's
  vote follows its data, and only the commit travels alone. Applying before the verdict would save that,
  but every trainer would need to undo a step.
