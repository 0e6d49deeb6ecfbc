# Only a goodbye frees a whole grant

**The problem.** The leader took a closed connection for its lead's exit. It freed the whole grant, showed `failed`, and wrote an end after ten minutes.
A firewall or proxy closes a healthy connection in just the same way. Three guesses had been added to tell the two apart: whether the kernel had bytes unacknowledged, whether the close
was orderly, and whether the machine answered a call. A fourth mechanism took a written end back. [A firewall that refuses calls](bugs/a-presumed-end-stopped-a-live-job.md) still passed for an exit, and broke the fifth promise.

**The choice.** All four are gone.

- A goodbye is a lead's report that it has left its generation, followed by the end of its connection. It cannot send under the grant again without asking. This needs no new message, and leads of 0.5.1 send it after a signal's save.
  A lead that closes while it still runs a generation, as a replaced one does, now sends it too.
- Any other close is silence. The lead has heard no leader since, so within 5.5 s it has halved its rate, and that half is freed then. Where gateways can send without their lead, this takes 10 s.
- The other half stays booked until some worker reports that the generation is over, a relaunch finds a door vacant on its own machine, or an operator runs `cotune release`.
- An end is still written ten minutes after a goodbye or a release, so that the job can be archived. A launch that was wrongly released sees that end and regroups with its steps. If it has finished meanwhile, its own end is written after that one; the first version left it hanging.

**Costs.** When all of a job's workers are killed at once, it reads `out-of-reach`, and strands half of its grant. A relaunch on other machines runs at the other half until a release.
That holds for any ceiling below the link's capacity, with or without a cap. [Leases](leases.md) rejected this for its cost, but the grant is a promise and the speed is not.
The halves compound, as each launch may be alive. A model measured 4.83, 2.5, 1.25 and 0.58 steps a second over three kills, each with a relaunch elsewhere (live training). In simulation, eight jobs that were each killed once left a ninth 0.4% of the cap.
0.5.1 lost nothing in either case. Clusters soon use a machine again, so the leader now has any job that runs on one try the silent launch's doors, by the same proof that a relaunch uses.
That job's word frees the half and changes nothing else, as it could pass the cap by itself anyway. It needs a match among the four machines that are on file for each launch, and a lead of 0.6.
Where every launch gets new addresses, or large jobs seldom share those four, only a release frees a half.
Such a job also counts among the 4,096 until it is launched, released or cancelled. A replaced launch of 0.5.1 says no goodbye, so its half needs a release too.

**Keeping less than half was tried, and undone.** No message can prove that a machine which has vanished is dead, so each silent launch must be booked at what it would send if it lived.
That amount is ours to choose. In 2c8a72a5 the leader told each lead what to keep when it is cut off: half while nothing is stranded, falling in a line to a thousandth when 60% is, but never less than its pings need.
In the controller's own tests, eight kills with moves then left the next launch over 39% of the cap, in place of 0.4%; it was not measured live.
But that narrows the third promise. After one kill of another job, a healthy job that lost the controllers kept a twelfth of its saved rate, and after six under a hundredth, by a figure that no ledger held.
A rate that decays with time was rejected, as it would slow every capped job in a long outage, and would not help against kills in quick succession.

**Also weighed.** A new `goodbye` field would be more explicit, but every signal to a job of 0.5.1 would then strand half a grant. Waiting the full lease of 120 s after a close would hold up a killed job's neighbours for nothing.

**In the explorer.** Seeds 1000 to 1399, half of them with extra workers, broke no promise before or after. The change shifts random draws, though. Seeds 8812 and 7301355, which showed open bugs, now pass, and nothing here mends those bugs.
Seed 20 then showed [two waits for ranks that were not in the job](checks-changed-in-0.6.md#the-explorers-seeds), which are fixed.
That seed also showed that a launch whose lead died before its first report stranded half a grant, though its other workers were in the next group. A shared door now frees it.

Tests: `tests/controller/core/test_hanging_up.py`.
