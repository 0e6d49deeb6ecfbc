# A micro-batch was taken for hung after 10 s

State: fixed. A model found it in the explorer's seed 7301673, once a hung pod had to hang for 20 s to excuse anything.

**How it showed.** After a run of cuts, a pod's only worker was set aside 11 s into a micro-batch, and its streaming job went back four steps. An evaluation before the micro-batch does the same.

**Cause.** The lead counted the 20 s from the job's last step, and asked only half of that of the micro-batch itself.

**Fix.** Each worker says in its `Pong` how long its script has been in its micro-batches. That must reach the limit too.

**Cost.** One more number in a `Pong`. A hang that follows a standstill is found up to half of the limit later.

**Test.** `test_a_micro_batch_after_an_evaluation_gets_all_of_its_20_s`. It was not run live.
