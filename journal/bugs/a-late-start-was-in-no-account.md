# A late start was in no account, and faults were out of order

Ids: pages/3, pages/4. State: fixed.

A model found these in a report. One job's parts summed to 361 s of 370. An account begins at the first step, and only the table of faults
knew of an outage before it. A run's results now add that same stretch to `faults_s`. The live page lists no such start, and is unchanged.

The table was ordered by episode, so a fault that fell between two of an episode came after both. Rows now go by time, and a later part of an episode names its first.

Cost: one more pass over a run's faults, not measured.

Tests: the last three of tests/history/test_episodes.py, one of them in Chromium.
