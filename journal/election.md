# Electing the leading replica

## The problem

From losing the leader to the next saved configuration should take under 2 s, and a slow leader on a loaded
two-core machine should not be deposed.

## Options

**An etcd lease.** The usual recipe. Leases count whole seconds, and etcd renews them all when it elects a leader
of its own, which is exactly what happens when a replica dies. An earlier spike measured 2.3 s with a 2 s lease,
and 3.5 s with etcd's leader lost too. Not built.

**A heartbeat through the ledger, with one timeout.** One number must then be both short enough for the goal and
long enough for a planning pass on a starved machine.

**A heartbeat, with patience that depends on evidence.** Chosen. A replica that is killed, paused or cut off loses
its etcd member too, whereas a starved Python process does not. Standbys wait 0.5 s if the leader's member is also
silent, and 2.5 s if it answers. They count their own successful polls, not seconds, so neither etcd's election nor
a stall of the whole machine counts. The replica beside etcd's leader defers to the other, so the next fault seldom
costs an election in etcd as well.

## One key does three jobs

Every write compares the `seat` key and increments a number in it. That is the fence and the heartbeat. It also
makes a write safe to send again, to another member, after 0.2 s of silence: a second copy finds the seat already
moved to its own number. So the controller never has to work out whether a timed-out write happened; an unknown
outcome only comes with the end of its term.

With one writer, a transaction's conditions can be judged in memory, and waiting transactions merged.

## A wrong measurement

The first run beside six spinning processes on two cores showed a longest gap between writes of 0.08 s, which was
too good. Linux shares the CPU between sessions first, and the spinners were all in one. The benchmark now gives
each its own.

## Leaders that deposed each other for ever

With 400 jobs on a busy machine, one failover never ended: two replicas took the seat in turn every 4 to 5 s, and on another machine
none answered for 300 s. All leads send their backlogs to a new leader at once. Its event loop handled every ready report before the next
step of a heartbeat, so the standby deposed it, and meanwhile the backlogs grew. Loading the ledger was the first suspect, but takes 0.6 s.
The loop then took one report in each turn, which [starved them](bugs/reports-starved-behind-other-work.md). It now takes 10 ms of them.
