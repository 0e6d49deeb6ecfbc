# Only a signal saved the last step

Ids: crew/5, record/5, crew/8. State: fixed.

Models found these, testing from outside. One bad batch in the step of a handover, or in a streaming job's last step before a signal, lost all
steps since the checkpoint. So did a signal that came while a second launch waited. By reading, so did a peer's error, a refusal, a fence and
a rank that stayed away.

A second launch had a way of saving of its own, which gave up at any surprise. The other ends had none. A generation that had ended on a
skipped step tried a further one only if its lead had not seen the skip.

Now the lead winds a launch up as it does for a signal (`membership/way_out.py`), and the handover's own path is gone. A crew in doubt takes further
steps unless four have failed. A worker that is told to stop stashes any step that the store lacks (`Member._part`).

Cost: a failing job ends up to two minutes later, and may leave a stash. A handover takes one more generation, and redoes the step under way.
A skipped step is still not saved if too few ranks are left to take another.

Tests: `tests/lab/explorer/test_ways_out.py`. The explorer has the fault `script_error`, checks every worker that ends with an error, and no
longer stops checking signals after a bad batch.
