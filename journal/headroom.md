# Why the goals for the ratios are out of reach

**Problem.** The goals ask `joint` to be 1.35 times faster than `best-fixed`, 1.67 times faster than the
better single knob, 1.25 times faster than `selfish` and twice as fast as `bandit`. It is 1.13, 1.39, 1.03 and 1.15
on seeds 1000 to 1039; [docs/figures.md](../docs/figures.md) has the present figures. The last two miss their floors as well.

**What is left to gain.** The oracle knows every recording and the future load. Give it a spine a thousand times
as fast, with no other tenant, and no scheduler of the link can do better with the same choices. Simulated, on the
same 28 congested scenarios:

| rival | over `joint` | over the oracle | over the oracle on an unlimited spine | goal |
| --- | --- | --- | --- | --- |
| `best-fixed` | 1.13 | 1.25 | 1.30 | 1.35 |
| `precision-only` | 1.40 | 1.54 | 1.61 | 1.67 |
| `selfish` | 1.03 | 1.14 | 1.19 | 1.25 |
| `bandit` | 1.15 | 1.27 | 1.33 | 2 |

No goal is met even there. This is a measured ceiling and not a proof: the oracle smooths the recordings over a
short window, and one that followed every wiggle would gain a few percent more.

**Why.** The goals were sized on a model in which a step is compute plus transfer. In the real collective the
transfer runs beside the sum inside the pod, about 0.26 s for 1.5 GB, and 1 to 2 bits cost almost no steps. Under
the oracle, jobs spent 4 to 13% of their time with bytes on the spine. Every rival has the same codecs and the same
turn-taking sender, so what the link could give, they already have.

- `selfish` shares all of `joint`'s learning, so the two differ only in prices and priority. Taking the link away
  altogether gains the oracle 4%, which is about all that a 1.05 floor could come from. On the most crowded
  scenarios the ratio is 1.07 ([prices.md](prices.md)).
- `bandit` was tuned until it was nearly a greedy tuner with a good prior ([bandit.md](bandit.md)). The floor of 1.25
  would need `joint` within 2% of the oracle.
- Of the 9% between `joint` and the oracle, part is wiggle. On the wide model the oracle changes rung every 10 to 40
  steps, to ride whichever single recorded run happens to fall faster there. No measurement could foretell that.

**The floors that hold for every scenario.** `best-fixed` is chosen in hindsight, so it never meets a trap. A tuner
must find each one: a minute or more for a stall, and the unsaved work for a divergence. In a run of seven minutes
that alone is more than the 3% allowed. It happened in one scenario of 40. For `repeated_bad_trials`, see
[stalls.md](stalls.md).

**What did move the time** was better codecs, which speed the rivals up as well: see [low-rank.md](low-rank.md) and
[lookahead.md](lookahead.md).
