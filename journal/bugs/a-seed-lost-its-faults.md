# A failing seed lost its faults, and most had no test

Ids: K90, K91. State: fixed.

A model found it by running the seeds that the journal lists: they still failed, and the suite was green. Others had stopped failing though nothing was fixed.

Faults and the network drew from one generator. So a new message in the protocol gave a seed other ranks to kill and other lengths of outage.
A failing schedule is now kept as its list of faults, each with its time and all that it drew, in `tests/lab/explorer/schedules.jsonl`. `benchmarks/explore.py --keep FILE` writes such lines.
All 47 seeds of the journal's last campaigns were recorded on d0c0999a's protocol, and each replay gave the very breaches of its seed.

The network's delays still move with each new message. Under five other sets of delays, 11 of the 47 failed with none, and 9 with all. So the suite runs each schedule under three sets, and an open one under up to 40, until it fails. That takes about 40 s of one core.
A schedule that stops failing is therefore no proof of a fix, and each fix names its cause.

Tests: `tests/lab/explorer/test_recorded.py`. Each open schedule is a strict expected failure, and only for its own kind of breach.
