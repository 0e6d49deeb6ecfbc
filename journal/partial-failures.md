# Training through partial failures

**Problem.** Clean failures cost seconds, but untidy ones stopped a job for as long as they lasted, while it read `running`. In live training of 0.4.0, a one-way cut between two pods
gave no step in 152 s, a flapping machine left 12% of the pace, and a leader that no pod could reach kept its seat.

## Cuts

A worker counted as heard through any chain of links, but the exchange needs the direct one.

| option | result |
| --- | --- |
| route around the cut | Not built. It doubles a third pod's spine traffic, outside any grant. |
| drop one end of each dead link | Not built. Only gateways have links over the spine, so the next gateway fails 7 s later, and so on through the pod. |
| survey all machines at once, and keep the largest set with no cut | Chosen. In the explorer, a cut between two pods of four machines costs one regrouping. |

The survey uses TCP's handshake alone. TLS would cost each machine a millisecond or two for every other, and a flooded queue drops large packets first. A link that stays down for 30 s counts
as cut whatever the survey says, which covers a path that loses only large packets. Ranks with the same cuts are merged, so the search is over a few pods and machines. It is
exact for ten choices, and greedy beyond.

A lead that most cannot reach gives way if its followers reach enough of the absent. It cannot know that those all reach each other, so it does so ever more seldom.
Over 40 random patterns of one-way cuts among three to seven workers, simulated, the set that trains is as large as the one found by enumeration.

## Flapping, hung and slow workers

A wait counted from the loss would take a flapping worker back while its link is down, and the roll call would then wait 12 s for it. So the wait is a time for which it must answer
pings without a gap.

In one of two later runs, the flapping worker was taken back five times in 84 s, and the job made 14% of its pace. A worker that joined and fell silent again before its generation started was never blamed.
[Outages](outages.md) has the cure, and later figures than those below.
joins and falls silent again before its generation starts is never blamed, so its wait would not begin.

A hang is told from an evaluation by where the script is: inside its micro-batches, or between steps. Processor time cannot tell them apart, as a hung accelerator's host spins.
The hung worker leaves by itself, which works for the lead too.

A slow worker is not dropped, but given no micro-batches. It stays in step, so it ends with the final weights. Finding it in three timings rather than five was tried, and failed the test that a
hitch of three steps changes nothing. A machine whose update and exchange are slow too is now [set aside](outages.md#slow-machines).

## The leader

Leads already call every replica, so a standby can count the jobs that hear no leader. It takes the seat by comparing the term and not the sequence number, which a busy leader moves faster than it can be read.

The first version deposed two leaders in 8 s when 400 leads all called again at once, live: standbys answered their handshakes while the leader was still reading backlogs. A leader now says if it is swamped, and then gets 30 s.

## What it gains

Live training of 16 workers on eight emulated machines in four pods, on three shared cores. Seconds are from the fault to the end of the survivors' next step. Those of 0.4.0 are medians of other runs, with 32 to 96 workers.

| fault | 0.4.0 | now | what did it |
| --- | --- | --- | --- |
| a machine is killed | 3.4 | 0.8, 1.0, 1.8 | The lead tries its door, rather than wait a second for its call. |
| with the lead | 5.6 | 2.7, 2.7, 2.8 | An heir waits 1.5 s for the rest, not 3. Without that it took 3.8 s, once. |
| it falls silent | 11.9 | 7.9, 8.3, 8.6, 8.7 | Pings begin after 4 s of quiet, so they have been missed when the link breaks. |
| with the lead | 15.6 | 11.8, 12.1, 14.5, 15.2 | The same. Giving the silent machine's doors 0.3 s and not 1 s showed no gain; the heir's 3 s remain. |
| a partial cut | never | 8.6, 9.8, 10.5 | The survey. |
| a script hangs | never | 22.2, 22.6 | |

A machine that is ten times slower left 0.14 of the pace without it for the first 20 s, and 0.98 in the next minute. One of four that flapped left 62% and 81% of the healthy pace over 84 s, where three workers can make 75%; the
healthy pace was measured on a busy machine. Earlier pings were not tried on a flooded link, where a worker is now dropped after 7 s of total silence and not 10.

## What went wrong on the way

- The watchdog's pings said that no rank was missing, so a side that was left behind stopped holding back, and passed its grant.
- A worker that was set aside at the end was told that the job had finished, and returned with old weights.
- Taking a worker back for the end cut streaming pods' last settling short, and the job went back three steps. Any late joiner could do that before.
- A dead launch's request, held up by a partition, fenced the live launch after it. A request now ends with its connection.

The explorer found all four.
