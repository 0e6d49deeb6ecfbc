# Large `state` that differs by rank is refused late

Ids: K9. State: partly fixed.

A model found it, reading the journal. Ranks compared such state after steps 1 and 16, and then only at a save, which failed the job.

They now compare it after steps 1, 2, 4, 8 and so on. The remedy that the error names also works now: an object that was saved in `state` loads into `shared`.

Open: state that begins to differ between two checks is still refused by the next save. Saving it needs every rank to upload, though only gateways hold a grant. There was no time for that.

Tests: `test_large_state_that_differs_by_rank_is_refused_by_the_first_save_but_can_be_exported`; and the last of `tests/pytorch/test_own_state.py`, which is expected to fail.
