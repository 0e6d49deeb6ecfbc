# A gradient that the script preconditioned was summed at 16 bits

Ids: numerics/1. State: fixed, but for two steps of an edit that begins in mid-run.

A model found it, testing from outside. A `Session` and a Lightning hook multiplied `.grad` by an inverse covariance before a stock SGD. DDP ended at 2.04, and the job at 4.84, above the untrained model.

Only the optimizer's type was judged, once. The watch for edits ran only at a rung with a bound, and nothing at 16 bits heeded it.

The watch now runs at every lossy step, and also sees a step by hand. What it finds is a `Doubt`. The lead takes all but 32 bits out of what its job calls harmless, and asks for a new generation, so the controller
moves the job by a saved version. A controller of 0.5.0 obeys that too. A worker cannot change its codec by itself, as that would mix a round. A job that may edit, and has no option, opens at 32 bits.

The controller keeps a doubt for later launches of the same recipe. Its test also showed that a relaunch with fewer settings made the tuner raise an `IndexError`, if a step was reported before the next pass. That is fixed too.

An edit that begins in mid-run meets two rounded steps, as the second is ordered before the first is applied. Two ways to spare the second were built, and both were taken back.
Having the lead end the generation at once aborted that step, which crashed a script that reads `.grad` without asking whether there is one. So workers then waited 3 s for the end before they began it.
A model that tested this delayed the lead by 4 s. Another rank entered the step's own collective, which the lead never joined, and the job hung. All ranks must first agree to leave the step out, which takes another round.

**The first step cannot be spared.** The edit shows only once the script has made it, with whatever else its block does, and a block cannot be run twice. A read of `.grad` does not foretell it, as a clip reads too.
Only 32 bits for every `Session` and trainer would do, and the manual promises those 16. In a plain loop of the finder's model at three seeds, one rounded step at the full rate cost 0.2%, two 0.8%, and all 200 over 140%.

Only the lead's doubts counted at first, so a tester's edit of another rank's FSDP2 shard was never heeded. Each rank's next tally now says what it has seen, in 4 bytes. The lead hears a step later than it would see, so such an edit meets three rounded steps.
More steps are rounded while no controller answers. An edit that turns the gradient by under 5% of its energy is not seen.

Cost: such a job sends 32 bits, unpacked. Every `Session` and trainer on a slow link sends its first few steps so, and samples 256 values of each tensor four times in each lossy step, which runs its optimizer uncompiled. That time was not measured.

Tests: `test_the_lead_hears_of_an_edit_that_only_another_rank_can_see`, `test_a_doubt_outlasts_its_launch_unless_the_owner_overrules_it`, `test_a_script_that_preconditions_its_gradient_gets_exact_sums`, `test_a_script_that_may_edit_its_gradient_takes_its_first_step_exactly`, `test_a_step_by_hand_is_an_edit_and_a_step_left_out_is_not`.
