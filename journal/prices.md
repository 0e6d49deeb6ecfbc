# How the fleet is planned

**Problem.** A job's bytes slow the others, and forty tuners that each react to that move as a herd.

**Choice.** The link is a closed queueing network, solved by mean-value analysis, and the price is the
derivative of the other jobs' weighted log times (`tuning/planning/queueing.py`). The other way, raising a price
until demand fits capacity, gives no price at all on a link that is 80% used, and has no answer for
three jobs. Jobs move one at a time on each link, and the price is solved again after each, so forty like
jobs split between two settings and do not flip together.

Simulated, with the oracle's knowledge, on Larkspur and 15 honest congested scenarios; time over `best-fixed`'s:

| planner | time |
| --- | --- |
| prices as derived, priority as the index to the power 2.5 | 0.881 |
| prices halved; doubled | 0.878; 0.883 |
| a second valued as 1 / sqrt(time), not 1 / time | 0.882 |
| a job also valued for the link that it frees by ending | 0.882 |
| no priority; near-strict priority | 0.885; 0.881 |

Nothing here matters much, because on a typical scenario the link is not what jobs wait for
([headroom.md](headroom.md)). On the eleven most congested scenarios at hand, `selfish` took 1.067 times
as long as `joint`, and up to 1.20. There, floors cut to a fifth, so that priority would act on a link 95% full,
gained 0.4%; they stay whole, as they are what a job has on a full link.

**Tried and dropped.**

- *Aiming at the best setting and walking to it*, in place of taking the best neighbour. It should escape
  a valley such as 0.125 bits x1 to 1 bit x8. Over 49 scenarios it was 0.6% slower: those valleys are
  nearly level, and the far target's gain let more moves past the threshold.
- *Cutting ceilings under congestion.* Senders yield within tens of milliseconds by themselves
  ([yielding-sender.md](yielding-sender.md)), so a ceiling below the link's capacity only loses time.
  Ceilings stay open unless the operator caps the fleet.
- *Overbooking floors on a full link.* The fleet gets only the floors of the jobs that are sending, which
  is less than `min_share`. Larger floors would win that back on average, but not hold the limit at every
  moment, so this was not built.

**Damping.** A dwell from 15 to 60 s after a lasting change in load cut reversals from 0.42 to 0.38 a
job-minute and cost nothing (0.934 against 0.937). Changes of priority and raises of a floor first went out
with every arrival, moving 85 to 95% of a link's jobs in one interval; they now wait for the same budget
as settings do.

**Restarts and the move budget.** Two relatives that diverged together restarted within a second of a planned move:
3 of 11 jobs, a `largest_move` of 0.27. A restart cannot wait, so planned moves now do, where they would take the link
past a quarter. Keeping room only for jobs that are diverging left it at 0.27, as the planned move then came just after
the restarts. Counting also those that restarted since the last pass brought all of 58 scenarios to 0.2 or less, and
changed their time by under 0.1%. Restarts alone can still pass a quarter; delaying them was not tried.

**Planning time.** At 400 jobs on 20 pods the first version took 120 to 220 ms a pass. Nearly all of it was
learning, not planning: refits, stall tests and outlooks. Each now has a budget a pass, most urgent first,
so a large fleet learns a little later and a pass takes a bounded time.
