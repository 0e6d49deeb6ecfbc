# The protocol between a lead and the controller

## Problem

The obvious protocol has a message for each event: take, miss, taken, confirm, ask for a generation, publish a
checkpoint. Each needs its own retry and its own answer to "what if it comes twice, late, or at another
leader".

## Choices

**State, not events.** There is one message each way. A `Report` says where the lead stands, and an `Update`
carries the job's last saved entry. A failover is then no special case: the lead sends its usual report.
Three things still needed care:

- A late request for a generation would fence a healthy one. So a request names the generation that it
  follows, and carries a token by which the lead knows its own.
- An update that is behind the lead may just be slow. So the controller echoes the highest entry number
  that it has heard of, and only a ledger behind *that* is an alarm.
- Measurements are a stream, not a state. Each batch names the one before it, and a gap asks for all again.

**One transaction in flight, comparing one serial.** Comparing each job's last entry number leaves the
writes that add no entry (periodic memory, pins) unordered: a late one could put back an older memory after
the lead had been told to forget its measurements. One serial orders everything, and lets the shared memory
ride in the same transaction as any job's change.

The first version retried a write that timed out, and confirmed it with a second write if the retry met a
conflict. The ledger client turned out to do that itself, so any outcome but "saved" now ends the term, and
the controller has no code to roll anything back.

**A channel to every replica.** With one connection, a lead finds out about a paused leader only by a
timeout, and then 400 leads dial the next replica together. With a channel to each, the new leader says so
and is heard at once. It costs a standby about 8 MB for 400 leads. The single connection was not built.

**The effective step errs early.** A miss costs one more write, about 10 ms. A step too many can cost a
minute. With 400 stand-in jobs on a busy machine, 9% of changes were deferred.

## What was wrong at first

- A divergence was saved only with the restart that followed it. Losing the lead and then the leader in
  between lost the lesson, and the trial ran again. It is now saved at the first loss that is not finite.
- A new lead whose workers had been in a generation that the ledger lacked was refused for good. A deposed
  leader can say that too, for up to 3 s, and would have ended a healthy job. The lead now logs it and waits.
- A pending version is never skipped, so one that changes only the grant carries the bad setting into the
  generation after a divergence. Skipping it would break a promise. Instead the controller writes no such
  version once a step looks unhealthy, and one that is already saved runs for an empty round.
- Ended jobs were forgotten after 200, final checkpoint and all. That bounds the store by deleting what was
  confirmed as saved. Now an old job shrinks to one record and its last checkpoint, and deleting is the
  operator's choice.

## Does the learning survive?

Simulated: one job under `joint`, whose cheapest rung stalls or diverges at about 170 s, with the leader or
every replica killed at each of 15 moments. No run of the 60 entered the bad setting again. With a controller
that loads no memory, all 44 runs with a fault after the lesson did, and took up to 1,869 s instead of 1,257.
`tests/control/test_joint_failover.py` keeps four of these, and the broken build.

## Changing a configuration

Each job has a log of numbered entries: `generation`, `change`, `deferral`, `checkpoint` and `finish`.

1. The leader writes version v + 1 for a step S. It tells the lead once a majority of replicas hold it.
2. The lead takes it if it has not yet announced step S. A lower ceiling is obeyed on arrival.
3. Otherwise the lead reports a miss. If the missed entry is still the last, the leader saves a deferral:
   the same version at a later step, with twice the margin.
4. The version is pending until a round has committed under it. A job has at most one pending.

S is the first step not yet announced, plus the steps that fit into one ledger write and the lead's
reporting delay (at most a quarter of a control interval). With steps of a second or a minute, that is the
very next step.

So that a pending version cannot lead back into a divergence, no version that keeps the setting is written
while a job's last step was skipped or its loss is not finite. One that is pending all the same runs for
[an empty round](bugs/a-divergence-withdraws-a-saved-version.md) after the restart.

Every worker keeps the last steps that had no finite loss, and gives them to the next lead. So a divergence
reaches the ledger even if no controller was up and the lead then died, provided that one worker lives.
