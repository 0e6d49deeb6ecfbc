# One rank's signal left only a stash while the others evaluated

**Ids:** a part of cluster/4. **State:** fixed for scripts that have called `step_done()`. A model found it.

**Cause.** Only a signalled rank's script was interrupted, and a save needs every rank.

**Fix.** While a signalled worker waits for a save, the lead tells the others so. Each interrupts its script with SIGURG, lends the copy of `step_done()` to the save, and lets the script go on.
A script with its own handler for that signal is left alone. A held script could keep another from its next step, so a save that has not opened ends once no signal waits for it.
A second launch can wait, and so interrupts nobody.

**What is left.** A rank that got no signal is not interrupted inside a step or a collective, or without a copy. The step is then only stashed, and is kept if the signalled rank comes back on its machine.

**Cost.** The evaluation stands still for the save, and a streaming job's weights settle in the middle of it. Neither was measured.

**Test.** `test_one_ranks_signal_is_saved_for_while_the_others_evaluate`.
