# How the tuner learns what a setting is worth

*This learner was replaced: see [measuring-slowdowns.md](measuring-slowdowns.md).*

**Problem.** A trial judged by its own loss slope needs more steps than a run has left, and the two
gradient signals can be absent or a hundred times off. The codec error misleads even when it is
right: 1 bit with error feedback reads 7 and is nearly free, while top-k reads 1.8 and needs two to
seven times the steps.

**Choice.** One Gauss-Newton fit of a smooth loss curve and a set of corrections to the *whole*
history of every job in a family (`tuning/learner.py`). The signals only set the prior. A level of
loss is far less noisy than a slope: two relatives on different settings show a 2.5-fold penalty
through a loss noise of 0.22 in 300 steps (`tests/tuning/test_learning.py`). Particles were considered and
not built: a family's evidence would collapse them in about 150 dimensions, and each refit would
cost several times as much.

All figures below are simulated. They are `joint`'s time over `best-fixed`'s, on Larkspur and 15 honest
congested scenarios of seeds 0 to 28 unless they say otherwise. One scenario moves by 2 to 3% with any
change at all, so differences under 0.5% mean nothing.

| step | time |
| --- | --- |
| the prior alone, with codec priors flat over the run | 0.949 |
| with learning, once false stalls were cured ([stalls.md](stalls.md)) | 0.957 |
| trials, and codec priors that follow the phase: low rank is cheap early, quantisers late | 0.933 |
| critical batch at 2.6 times the noise scale late in a run, not 2 (2.3 in the end) | 0.931 |
| the slowest worker's lag grows as the root of the accumulation | 0.928 |
| the oracle, with the same planner | 0.876 |

**What the learning is for.** On honest recordings it gains nothing: on 24 fleets of 40 like jobs, the
prior alone took 0.915 and `joint` 0.926, because the prior was drawn from those same three recordings and
trials are not free. Without learning, some jobs on misleading recordings never finish. The 1% is the premium
on that insurance.

**Wrong guesses.**

- *The constants matter.* They do not. In 3,177 runs that moved about 140 constants at random by a factor
  of 1.5, the only clear effects on honest scenarios were the late critical batch (+0.7% lowered, -0.5%
  raised) and a stall test made too eager (+1.6%), with a standard error of 0.13%.
- *A mixed suite finds the faults.* The worst one showed only in 40 copies of one loud job, in four seeds
  out of eight: see [stalls.md](stalls.md).
- *Risk-neutral choices suit a geometric mean.* A whole family then moves to an untried rung on one
  guess. Charging half the variance, relative to the present setting, gained 0.4%. Charging it relative
  to fp32 gained nothing.
- *The crossing adds to the step.* With 2 to 4 bits it runs beside the sum inside the pod. A job that
  assumes otherwise sends too few bits and never sees its mistake, so the timing model assumes the
  crossing hidden until a longer one shows that it is not.
- *One prior serves all codecs.* Live, on three real models, the first `joint` took 283 s where a pinned
  0.125 bits took 201 s. It opened too coarse, trusted the first slow steps, and changed rung a dozen
  times, dropping the error-feedback residual each time. With priors from recordings of our own ladder and
  a charge for leaving a low-rank rung (`5779f3e`, `12dc27a`) it took 203 to 218 s (live training; machines differ
  by about 15%). [docs/figures.md](../docs/figures.md) has the present figures.
