# A signalled rank did not stash a step that it could have

Ids: K40, and one seed of K39. State: fixed. A model found these in the explorer.

| schedule | cause | fix |
| --- | --- | --- |
| 6925021 | A paused rank woke 4.5 s before its grace ended, and only then heard the signal. It began the usual 5 s of waiting for the store | A signal that is heard just after a nap is taken to be as old as the nap |
| 6942076 | A rank hung with no snapshot, so its one attempt at a stash failed. Its script came back with 4 s to spare | It tries again once the script is back |
| 6957092 | In a job with `state` that needs all its ranks, the lead held the last step and the others found it in their stashes. The job went back, as it had no backups of their loaders | A rank with its own part of that very step needs no backup |

They are cases of `test_a_recorded_schedule_breaks_no_promise`.
