# Priorities that did not hold

**Problem.** The objective is a geometric mean, so on a full link light jobs should finish first. The planner gave priorities for that, and the simulator obeyed them.
A sum by hand showed that the headline fleet's 108 s under the cautious coder was no better than equal shares would give (94 s), where a strict order would give about 60.

`benchmarks/sharing.py --protect --megabits 671 --jobs 12 --kilobytes 250 --compute 0.05 --spread 1 --priority 16 1 0.0625` then gave transfers of 0.18, 0.17 and 0.23 s.
So 256 to 1 gave 1.3 to 1. Priorities had been measured only on a shared queue.

**Cause.** A protected link has a standing queue of about 50 ms, so a transfer lasts three or four round trips. Each began at the least window, and a weight moves the window by only 5% a
round trip for each factor of e.

## What was tried

Live senders on an emulated, protected link under loads of 70 to 95%, with sleep for compute and the planner's rule for priorities. Twelve jobs of 110 to 690 kB take 100 steps at 671 Mb/s.
Figures are the geometric mean of their seconds, from one run each on a busy machine.

| | seed 1 | seed 2 | free capacity used |
| --- | --- | --- | --- |
| equal priorities | 28.5 | | 0.97 |
| before | 28.4 | 27.3 | 0.94, 0.92 |
| the window is kept, weights are squared, and the queue is shorter | 24.1 | | 0.96 |
| that, with priorities by rank | 25.0 | | 0.89 |
| by rank, with twice the gain and a far shorter queue | 21.1 | | 0.94 |
| **the window is kept, weights go to the fourth power, and the queue is a little shorter** | 22.0 (by rank) | 21.3 | 0.95, 0.96 |
| that, and low priorities give up their floors | | 19.1 | 0.94 |

Keeping the window did nothing for priorities by itself.

## What it costs

| seed 2 | before | chosen | with floors given up |
| --- | --- | --- | --- |
| 40 jobs of 8 to 80 kB at 100 Mb/s: seconds; capacity used | 23.4; 0.88 | 23.0; 0.76 | 22.7; 0.68 |
| the three heaviest of those that were sampled, in seconds | 27, 31, 25 | 33, 38, 37 | 40, 47, 39 |
| twelve jobs of 14 to 86 kB at 671 Mb/s | 17.1 | not run | 17.5 |

So it pays where the link is always full, and elsewhere the heaviest jobs lose more than they should. Floors stay whole for that reason, and because a grant promises them.
Jobs that send only what fits [neither gain nor lose by priorities](scarce-fleet.md) in the mean, while the heavy ones wait longer. So they get none.
Links with a shared queue are unchanged. One batch of runs overloaded its cores, and was thrown away.
