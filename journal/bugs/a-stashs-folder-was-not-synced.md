# A stash's folder was not synced

**Ids:** a part of D4. **State:** fixed. A model found it by reading, and no power cut was tried.

**Cause.** A shard was synced and renamed, but its new name and any new folder were not synced.

**Fix.** The folder and those above it are synced after each rename. The cost was not measured.

**Tests.** tests/worker/test_stash.py.
