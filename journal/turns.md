# Taking turns on a link

Two jobs that send together both finish late; if one goes first, it finishes early and the other no
later. Two ways to bring that about were built on the real sender, in commit `43c07f1`:

- **Slots.** Each job has a part of a repeating period, as long as its share of the demand. Inside it
  the job has 64 times the weight that it has outside, so an unused slot is not wasted. Slots would be
  saved in the configuration, and need clocks that agree; the benchmark handed them out directly.
- **Insistence.** A transfer's weight is a negative power of the share of it that is left. It needs no
  message, clock or controller.

Geometric mean of step time in seconds. Live, 100 Mb/s, 80% UDP load, mean of three seeds of 20 s
(`benchmarks/sharing.py --insistence N --slots PERIOD` at that commit):

| load | no turns | slots, 1 s | slots, 2 s | insistence 1 | insistence 2 | insistence 3 |
| --- | --- | --- | --- | --- | --- | --- |
| 40 uneven jobs, link always wanted | 1.244 | 1.244 | 1.238 | 1.231 | 1.208 | 1.198 |
| 40 uneven jobs, light | 0.872 | 0.874 | 0.874 | 0.870 | 0.872 | 0.869 |
| 8 equal jobs | 1.155 | 1.066 | 1.076 | 1.033 | 1.013 | 1.006 |
| 4 uneven jobs | 0.771 | 0.760 | 0.774 | 0.764 | 0.756 | 0.762 |

Other tenants kept 0.996 or more in every cell.

Insistence stays, and slots were removed in `bb97883`. Slots help only equal jobs whose step matches
the period, and even there they gain two thirds as much. A power of 3 is within 1% of 2, and
stretches weights over a range that the buffer cannot express, so it is 2.

Insistence uses the share left, not the bytes left. Bytes would favour small jobs by themselves, but
would behave differently at each scale. The planner can do the same through `priority`.

On a link that is always wanted, turns cannot add throughput, so their gain there is only 3%.

## Once the pod is fast

With the counted costs and the corpus, jobs spend 1 to 8% of their time waiting for the spine, and that bounds what the
rate knob can gain. Ceilings never bound. Time to loss over `joint`'s, simulated, as the mean and range of three or four
seeds (`python benchmarks/rate_knob.py SCENARIO`):

| scenario | waiting for the spine | no priorities | no turns | neither |
| --- | --- | --- | --- | --- |
| `larkspur.toml` | 1% | 1.04 (0.98 to 1.13) | 1.02 (1.01 to 1.03) | 1.06 (1.01 to 1.16) |
| Larkspur on a measured 4-core worker | 1% | 1.02 (0.99 to 1.08) | 0.99 (0.95 to 1.03) | 1.00 (0.97 to 1.03) |
| `live/spikes.toml` | 8% | 1.01 (0.95 to 1.05) | 0.95 (0.81 to 1.01) | 0.96 (0.84 to 1.02) |

In live replay of `live/spikes.toml`, one run each on two machines, `joint` took 325 s, and 317 s with neither
(`joint-no-priority`, `INSISTENCE = 0`). The differences exceed the time spent waiting, so they mostly show the tuner taking
another path. No gain is shown beyond that noise.
