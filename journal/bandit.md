# How strong the bandit is

**Problem.** The target is that `bandit` takes at least 1.25 times as long as `joint`. That means nothing
unless the bandit is as good as it can be made, and a plain one is hopeless: 45 arms, and one comparison of
two arms by their loss can take more steps than a run has.

**Design.** Arms share evidence through two Bayesian linear models. A Kalman filter follows the loss and its
fall per step, with effects for batch, coarseness and each level of both knobs. A second model gives the
step's time from accumulation and from bits over the link's free share. A draw from both picks the next arm,
at most one step away in accumulation. It sees no gradient statistics, no other job and no prices; with
those it would be `selfish`.

**Sweep.** Simulated, geometric mean of `geomean_s` over generated seeds 0, 1, 2, 4, 5, 8, 11, 12, 17 and 18.
`joint` stood at about 625 s on them at the time.

| bandit | seconds |
| --- | --- |
| first version: opens at 2 bits x2, draws at 0.3 of the posterior's width (`15d5c50`) | 866 |
| the same, drawing at 0.8 | one run unfinished |
| the same, drawing at 0.05 | 846 |
| the same, 25 steps a pull and not 10 | 851 |
| the same, priors on the arms' effects a third as wide | 777 |
| the same, opening at 2 bits x4 | 731 |
| narrow priors, opening at x4, and a 3% bonus for the arm that it holds | 715 |
| drawing at 0.1 (`b8eb61d`) | 688 |
| that, but drawing from the full posterior | 884 |
| that, with wide priors too: textbook Thompson sampling | 888 |
| drawing at 0.1, and dropping an arm whose fall is surely near zero (`4947673`) | **681** |

**What it shows.** Nearly every change that helped made the bandit explore less and trust its prior more.
The loss is so noisy, and bends so much over a run, that the filter credits the bend to whichever arm is
being played. The best bandit is close to a greedy tuner with a fixed guess of the critical batch. Drawing
at 0.03 was another 1% better, which is within the noise of ten scenarios.

The narrow priors had a cost that the sweep did not show: the bandit sat in a stalled arm, and never
finished the corner scenario `large-batch-stalls`. The rule for dropping an arm fixed that. It is still
poor where its guess is far off: 1.3 to 1.4 times `joint` with 15 ms micro-batches or 30 GB gradients, and 3.6 times
with a slow codec.

**Choice.** The strongest one ships, although textbook Thompson sampling (1.42 times `joint` here) would
meet the target and this one (1.09) does not.

**On the corpus.** Those constants came from three recordings, so they were swept again: random combinations on 36 to 40
generated fleets of the open corpus, about 1,500 simulations a round, with each change's effect from a regression
(to about 0.8%).

| change | time |
| --- | --- |
| opening at 1 bit x2, not 2 bits x4 | -6% |
| 20 updates a pull, not 10 | -2% |
| an 8% bonus for the held arm; a milder prior against coarse rungs; dropping an arm sooner | about -1% each |
| second round, with local steps: a narrower prior on the batch's effect | -1% |
| second round: 24 other changes, such as opening with local steps | -0.4% to +9% |

With local steps its regression for the step's time blamed the wrong term, and it never took them up in a test where
they are far quicker. It now times a step by its measured parts. A draw below zero also used to make the slowest arm the best.

## `independent`

Its first version flipped between accumulation 1 and 4 on a grid with nothing between, paid five idle steps
each time, and ran Larkspur into the 48 h deadline. It now skips a move that it would undo at once. That run
also showed that the simulator did not count such idle steps as a stall.
