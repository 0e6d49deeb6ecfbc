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

A hang is told from an evaluation by where the script is: inside its micro-batches, or between steps. Processor time cannot tell them apart, as a hung accelerator's host spins.
The hung worker leaves by itself, which works for the lead too.

A slow worker is not dropped, but given no micro-batches. It stays in step, so it ends with the final weights. Finding it in three timings rather than five was tried, and failed the test that a
hitch of three steps changes nothing. A machine whose update and exchange are slow too still holds the job up by that much.

## The leader

Leads already call every replica, so a standby can count the jobs that hear no leader. It takes the seat by comparing the term and not the sequence number, which a busy leader moves faster than it can be read.

The first version deposed two leaders in 8 s when 400 leads all called again at once, live: standbys answered their handshakes while the leader was still reading backlogs. A leader now says if it is swamped, and then gets 30 s.

## What went wrong on the way

- The watchdog's pings said that no rank was missing, so a side that was left behind stopped holding back, and passed its grant.
- A worker that was set aside at the end was told that the job had finished, and returned with old weights.
- Taking a worker back for the end cut streaming pods' last settling short, and the job went back three steps. Any late joiner could do that before.
- A dead launch's request, held up by a partition, fenced the live launch after it. A request now ends with its connection.

The explorer found all four.
