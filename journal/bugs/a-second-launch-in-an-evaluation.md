# A second launch in a long evaluation lost steps, and both launches used the grant

**Ids:** rates/1, cluster/8, rates/4. **State:** fixed. A model found them.

**How it showed.** After two minutes, the second launch began at the checkpoint. The first's collectives went on at the whole ceiling beside it.

**Cause.** A lead gave way after 120 s, though its save only waited for the script. A generation that closed left its pacer at the grant.

**Fix.** The two minutes count only while a fault hinders the save. A generation that closes before the job's end lowers its pacer to 4 kB/s, and a paced call raises once its launch has failed.
Interrupting the script was considered, and not tried: a rank that waits in a collective cannot be interrupted.

**Cost.** A second launch waits for the whole evaluation, so a script that hangs between steps must be killed. Collectives crawl between generations. Neither was measured.

**Tests.** tests/lab/explorer/test_stopping.py. No test covers the paced call that raises.
