# Caps were booked for the wrong jobs, or at the wrong time

Ids: fleet/1, rates/7, rates/8, rates/9. State: fixed.

Models found these, testing from outside.

| how it showed | cause | fix |
| --- | --- | --- |
| An arrival cut 39 of 40 jobs in one interval | Cuts were exempt from damping, in the policy and in the controller | Both count them as moves. Those that a job waits for go first, and planned moves give way. A cap that is passed still cuts all at once |
| An extra worker halted its job for another's evaluation of 60 s | The lead ended its generation before the next had room | A worker's hello names its pod. The lead asks for room there, and leaves that worker out until it has some |
| A job kept the ceiling of a pod whose worker it had given back | Absent ranks kept their last pods in the job's spec | An absent extra worker counts in the regular ones' pods |
| Three jobs that sent nothing left a fourth a quarter of the cap | A job's own pod was always booked | A job books nothing if its workers and its store are in one pod |

The first test also showed that an observed job took all the room that had been made for others, so 20 such jobs had not all started after 40 s. It now opens at its share.

Not chosen for the joiner: to ask for a generation, and then again without it. Each try would halt the job, and beside a job of long steps none would succeed.

Cost: a newcomer to a full link waits for a few intervals of cuts, and under a cap a joiner from a new pod waits for one more answer. Neither was measured.
The reports of a job that books nothing are under no cap. Three messages gain a field. With a lead or a leader of 0.5.0, a join goes as it did.
A lead that had just taken over took a waiting joiner into its first generation. It now leaves out those of new pods, and asks about them once the job trains. A first fix went by the lead's own last generation, which a replaced rank 0 has not; its test passed without it.
Still open (rates3/2): if every regular rank is a new process, nobody knows that the job has run, and the joiner is in the first generation. To leave it out there would start every launch, capped or not, short of workers.

Tests: tests/controller/core/test_arrivals.py, tests/worker/test_extras.py, tests/lab/explorer/test_waiting_extras.py.
