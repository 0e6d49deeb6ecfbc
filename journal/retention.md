# One rule for retention

**The problem.** `ended_jobs_kept` ranked all ended jobs by age, and deleted the oldest. Each round of testing found a job that should not have been in
that ranking, or had the wrong age in it, and each fix added a case. [Earlier entries](bugs/retention-went-by-old-facts.md) have them. The last two, both found by models:

- Five jobs failed, and the operator cancelled two. A cancelled job no longer counted as failed, so it outlasted the other three, which were deleted. `revoke` deleted a failed job at once.
- Failed jobs that had only a stash pushed each other out, as the branch for jobs with no checkpoint lacked the exemption for failures.

The cause is the default: every job was deletable unless a case exempted it.

**The rule.** A closed job is deleted once N other jobs have since ended well with a checkpoint. A job is closed if its last launch ended well, or was cancelled while
it trained. The record notes that as the ledger's era and the serial of the write. Whatever lacks that note is kept, so a case that nobody thought of now costs room, and not data.

- Only an end that a lead has stated counts, so no command on one job deletes another.
- Serials order the ends. No clock is compared.
- A note of another era is void. A restored ledger cannot know what its jobs did next, so it deletes none of them, and needs no survey of the store first.
- Records of earlier releases have no note. A deletion that such a release began under that key is dropped if the store still has the job whole.
- The cut to one checkpoint after 50 ends follows the same rule. Archiving used to make that cut, so 50 cancelled forks could cost a job its older checkpoints.

**Options.**

| | why not |
| --- | --- |
| One more exemption, for cancelled failures | It is what was done each time before |
| An age, such as 30 days, in place of the count | Cluster files that have the count would silently stop bounding their store, and a leader with a wrong clock could delete everything |
| Only jobs that ended well are ever deleted | It is shorter by a clause. But sweeps cancel most of their jobs, which would then fill the store. To cancel a job that trains is its operator's word that it is over, and it can never resume |

**Costs.** Failed jobs, and those that ended before an upgrade or a restore, stay until `cotune delete`. So does a finished job whose later launch failed.

**The test.** `tests/controller/core/test_retention.py` runs sequences of up to four events against the real controller and lead, and compares the ledger with the rule as
a separate model states it. The events are ends, failures, kills, stops, cancels, relaunches, forks, failovers and restores, and other jobs' ends. Its first version failed in all ten of its cases on 0.5.1.
It found two faults in the new code. With no store, a deletion that fell due during a write waited for the next job's end.
And once a kill was [only silence](goodbyes.md), a killed job was closed by a cancel of its relaunch, though that had taken no step.
