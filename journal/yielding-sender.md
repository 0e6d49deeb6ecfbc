# The yielding sender

## The problem

Ceilings overlap, so the sender itself must find the free capacity, share it, and get out of the way
of other tenants. On a shared FIFO that tenants fill to 90%, our bytes are a tenth of the queue. A
10 ms buffer at 100 Mb/s holds 83 packets, so the whole fleet may keep about 8 in it, for 40 jobs.
No TCP window can be that small, and a transfer of 20 to 500 kB is over in 7 to 170 writes, too few
for additive increase to find a rate.

All figures are live, from `benchmarks/sharing.py` and `benchmarks/allreduce.py`, single runs of
10 s on a shared 32-core machine. "Used" is the share of free capacity used while a job has bytes.

## Options not built

- **Kernel pacing** (`SO_MAX_PACING_RATE`) counts payload only, lets ten segments out unpaced and
  stalls after a raise. It cannot keep a grant of 15 kB/s.
- **The smoothed round trip in `TCP_INFO`** lags eight acknowledgements: 400 ms for a slow flow,
  against a queue that fills in 100 ms.

So the delay comes from the kernel's acknowledgement timestamps (`SO_TIMESTAMPING`). They give one
exact sample for each write and wake the loop, and they need nothing from the peer's process.

## What was built, in order

| step | 40 jobs, 70% load: used | 4 jobs, 90% protected: used | surges 30 to 95%: tenants kept |
| --- | --- | --- | --- |
| a fractional window, with a delay target that falls with the logarithm of the rate | 0.92 | 0.85 | 0.976 |
| each transfer starts small | 0.92 | 0.83 | 0.995 |
| half the gain, a deeper target, doubling until a queue forms | 0.95 | 0.87 | 0.995 |
| the trailing direction gets a higher target | 0.98 | 0.94 | 0.995 |
| the trailing direction gets a larger window instead, with insistence on | 0.99 | 0.98 | 0.992 |

The main loss was not where I looked first. I tuned gains and pacing for two rounds; the cause was
that a round trip includes the queue of the opposite direction. Whichever direction had the larger
window held the whole target delay, and the other could not fill its link. Both carry equal bytes, so
a gateway can see which one trails. Feeding that into the target put one integrator behind another:
with one job it swung every 150 ms and reached only 0.78 to 0.84 of the link. Scaling the window
directly (`2845571`) gave 0.99 to 1.01.

Where tenants have priority, one packet of ours can wait several buffers' time behind theirs. With
the delay target scaled to three buffers, the median transfer was at the link's limit, which hid a
tail: on a busy machine the mean of 42 transfers was 611 ms for a limit of 430, and the worst 1,307.
With eight buffers and a gentler levelling of the directions they were 424 and 446. A longer
retransmission timeout, my first guess, changed nothing.

## What failed

- **A gain of 3.5**, to react sooner, lowered use to 0.87 through oscillation.
- **Squaring the weight** made four long flows follow their priorities better (1:1.6:2.8:4.5 for
  1:2:4:8, against 1:1.5:1.9:2.5) but cost 8% of use. With 40 jobs a priority of 4 already gives 3.4
  times the speed, so weights stay as given.
- **Smoothing the round trip and jittering pauses**, against a threefold spread between 40 equal jobs
  over 15 s. Smoothing cured a fluid model, and neither helped on real TCP. The spread is a random
  walk: no job stays ahead.
- **Writes of 29 kB at 1 Gb/s** halved CPU time, but the p99 transfer went from 1.1 s to 5 s. After a
  pause TCP sends ten segments a round trip, so such a write took two, which read as a full queue
  and held the flow at its floor. Capped at ten segments, they save a third and cost nothing.
- **Timing from the write on a fast link** took a busy receiver for a queue. Writes of 64 kB or more
  use the kernel's round trip, which is fresh by then.
- **Reaching the floor on an overfull link**: see below.

## A buffer that is deeper than stated

Between two machines on a link of 10 Mb/s with a deep queue, one write of jumbo frames takes longer than the default `buffer` of
10 ms. Every round trip then read as a full queue, and senders stayed at their floor with a fifth of the link free. Any lasting rise
in delay did the same, as the least round trip was never forgotten.

The rule that was missing: a queue that usually stands beyond the buffer and drops nothing is not the fleet's, whose senders have all
yielded, and shows that the buffer is deeper. What never drains of it is then distance, and the buffer is set from the rest. Each
drop halves it again, and bars learning for 10 s. Live, one run each; the emulated link is of 100 Mb/s, with four jobs:

| | before | after | told the truth |
| --- | --- | --- | --- |
| two machines, UDP at 80%: seconds for 1 MB, of at least 4.2 | 14.6 to 15.0 | 10.6, 7.2, then 4.6 to 5.4 | |
| emulated, 130 ms of buffer, load 0.2 and 1.3 by turns: used | 0.46 | 0.53 | 0.55 |
| the same with 0.2 and 1.5, which overflows | 0.18 | 0.18 | 0.24 |
| TCP tenants keep that buffer full: share of `min_share` taken | 0.20 | 0.22 | |

Tenants kept 1.00 in all of these. `sharing.py --buffer 0.13 --stated 0.01` gives the last three.
What failed on the way:

- **Every retransmission as a drop.** A queue that grows quickly sets off needless ones, twice a second, and nothing was learnt.
  A drop now counts only if no duplicate has been reported half a second later.
- **A buffer of twice the queue, on top of the distance,** overshot into losses in the fluid model.
- **Writes of a quarter of the window** are bursts of several buffers on a long path: 0.42 of the free capacity at 130 ms, in that model. They
  are now sized by the part of the window that the buffer holds.

## A link that UDP floods

Two jobs beside UDP at 100 to 140% get a quarter of `min_share`, and forty get 84%. Linear timeouts (0.25), writing at
the floor whatever is in flight (0.26) and BBR (0.08 to 0.19) did not help. Nor did single packets, evenly spaced at
the floor (0.25 to 0.27). A trace of that run shows why: our window stood at 21 to 28 segments, and the kernel's at 4 to 7.

To take 5% of a full FIFO is to make it drop about 5% of all packets, ours among them. A round trip passes four full
queues, 38 ms. TCP then carries about 1.22 segments / (38 ms x √0.05), or 0.2 MB/s a connection, whatever the link's speed.
Plain sockets, with none of our code, do no better. Share of `min_share` that arrives at loads of 1.0 and 1.2, live,
one run of 4 s each (`python benchmarks/flood.py --megabits N --load 1.0 1.2`):

| link | 1 cubic connection | 4 | 16 | 1 BBR | UDP that ignores losses |
| --- | --- | --- | --- | --- | --- |
| 20 Mb/s | 0.12, 0.00 | 0.17, 0.06 | 0.52, 0.10 | 0.07, 0.02 | 1.00, 1.00 |
| 100 Mb/s | 0.69, 0.12 | 1.00, 0.95 | 1.00, 0.92 | 1.00, 0.62 | 1.00, 0.99 |
| 1 Gb/s | 0.21, 0.18 | 0.33, 0.31 | 0.75, 0.46 | 0.13, 0.13 | 0.93, 0.89 |

The middle row flatters TCP: there the emulated tenants send four frames as one, and a lone frame fits where they do
not. At 20 Mb/s all frames are alike, a steady flood refills each slot as it frees, and 32 to 74% of TCP's are sent again.

So the share cannot be had over our connections. By the formula, 5% of 100 Gb/s needs about 3,000, and Larkspur has 160.
It needs a transport of our own over UDP, which ignores losses up to the floor and left tenants 0.93 to 0.97 at
20 Mb/s; or a queue of the fleet's own in the switch, for which `dscp` marks its packets. Neither was built or tried.

## The token bucket

`benchmarks/grants.py` and the live check found four ways past a grant:

- Retransmissions were booked against the idle time before them. After a partition, a sender at its
  full grant stayed 0.4 s ahead for 4 s. They are now repaid when they are seen.
- A write that had been paid for before a thousandfold cut still left after it. It is now forfeit.
- With writes of an eighth of an interval's grant, bytes paid for before a partition could still put a
  sender over a quarter ahead when it healed: for up to 2.6 s, in 2 of 8 runs. Writes are now a
  sixteenth, and stalled bytes are charged again.
- Reading the code for that check showed that a job in one pod had no gateway, so its checkpoints
  crossed the spine unpaced. Its head is now one.

Bytes that sit in a socket through a cut and a partition would burst out when it heals. The
connection is reset instead, at the cost of one redone round.
