# A lead's news passed for the answer to an inquiry

Ids: none. State: fixed. CI showed it twice, and a model traced it.

**How it showed.** In one run of 70, a second launch with another model was not vetted, so the healthy launch had to save and stand by before the other was refused.

**Cause.** A leader sends a job's news to every connection, also to one whose inquiry has yet to arrive. That news names no doors, and the new process took it for its answer.

**Fix.** It waits for the real answer.

**Cost.** None.

**Test.** `tests/worker/test_asking.py`.
