# A save mixed ranks at different moments

Ids: session/5, session/6, session/14. State: fixed.

A model found all three with one SIGTERM, while one rank evaluated with no `step_done()`. A checkpoint had 5 of 18 moments reset. Another had one rank's older sampler, and could not be resumed.
If rank 0 evaluated, the step was only stashed, without that rank's generators.

The code assumed that a script changes only the first shard and `state`, so an unfinished rank gave all the rest. Where only the gateway may upload, that could be the unfinished rank.

- The save's opening tells all ranks which are unfinished. Those make no shard, and a lead that alone may upload and is unfinished gives way.
- Such a rank votes no hash, as the others may have written to their weights already. That used to fail the job as unsound.
- Its own part is marked. A load takes its generators from that, and the states of its loader from a finished rank's. A rank's own reader counts as `state`, so then nothing is saved.
- It leaves the same part in its machine's stash, unless its loader has a state.

A first version saved nothing if any part of the loader had a `state_dict`. The other rank then stashed the step, and the relaunch gave the unfinished rank new generators, which was the third bug again.

What cannot be had: random numbers that the unfinished script had yet to draw. And if the store is out of reach, an unfinished rank whose machine has no finished one resumes as an absent rank does, with new generators.

Cost: a streaming pod, or a slice, that only unfinished ranks hold is not saved, so such jobs need `step_done()`. A change of lead adds to the save's time, which was not measured.

Test: `tests/pytorch/test_unfinished_ranks.py`.
