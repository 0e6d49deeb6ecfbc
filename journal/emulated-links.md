# Emulated links and other tenants

## Problem

Every live figure depends on the links holding their rate, on the tenants offering the load that the
scenario names, and on byte counts that the code under test cannot make up. All of that must hold
on a machine whose two cores are full, and beside other runs.

## Tenants: who sets the pace

| option | result |
| --- | --- |
| A Python loop that sends on absolute deadlines | Not built. Earlier measurements showed it falling to 379-621 of 700 Mb/s when starved, and after a late wake-up it must either burst or lose load. For TCP it also has to guess the share of headers and acknowledgements, and an error of 3% at 90% load is 27% of the free capacity |
| Keep the sockets full, and let a token bucket on the tenant's own cable release the load | Within 0.1 points of loads from 2% to 95%, at 100 Mb/s and 1 Gb/s, UDP and TCP, for 3 to 14% of a core. **Chosen** |

Two mistakes on the way. To end a burst we first stopped the feeder and let its backlog drain. The
backlog is sized for a full link, so a TCP burst of 5% ran on for over a second; the generator's own
check reported +28%. A load of 0 is now a trickle. And a token bucket does not look at a new rate
until its old timer fires, which at a trickle is seconds away, so each change sends one empty
datagram to wake it.

## Counting a job's bytes

A device's counters count one header for a large send that becomes many frames, which is 4% too
little. A queue's counters count them all. Each host therefore has a cable used only for the spine,
with a queue that delays nothing. Running `tc -s` for 80 hosts four times a second would take over a
core, so the counters are read over netlink.

## Leaving nothing behind

Named namespaces (`ip netns add`) outlive a killed run and collide between runs. Ours are held only
by file descriptors, inside a PID namespace whose first process dies with the command.

## Several machines

Each machine runs the same command and works out its own share, and VXLAN joins its routers to the
first machine's. The alternative, an agent on each machine that starts what it is told to, would be a
remote shell with a home-made lock. All spine traffic passes through one machine, which is what
makes the link one queue.
