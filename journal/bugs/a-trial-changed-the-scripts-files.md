# A trial changed the script's files

Ids: K10, loops/9. State: fixed.

A model found it by reading, and another showed it from outside. With `resize_batches=True` and a slow worker, the forked trial ran a loop that renames each sample's file, and the job then failed on those files.

The copy had lost its descriptors, but renaming and deleting need none. An audit hook now ends the copy before anything that Python would do to a file or another process, and its shared mappings are made
read-only. Such a script fails the trial, so all wait for the slow worker. Native code that renames a file by itself is not seen by the hook.

Test: `tests/pytorch/test_dry_run.py`.
