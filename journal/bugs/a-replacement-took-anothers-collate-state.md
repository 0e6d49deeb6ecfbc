# A replacement took another rank's collate state

Ids: none. State: fixed.

A model found it by testing a doubt. With dealt batches or a stock `DistributedSampler`, any rank can load any batch, so a killed rank's replacement took its place in the data from another rank.
That is right for a sampler, which all ranks run alike. But a dataset or collate function sees only its own rank's samples. The replacement silently got another's state, and a survivor that had stood in for it had counted its batches too.

Such a state now follows the rule for a rank's `state`: the job trains only with all its ranks, and goes back to its checkpoint after a kill.

Cost: those jobs no longer train through a lost worker, even if the state happens to be alike on all ranks.

Test: `test_data_with_a_state_is_exact`, whose six dealt and strided cases all failed.
