# Expected failures took any exception, and some tests never ran

Ids: K92 and K93. State: fixed. A model found them, by reading and running the suite.

Thirteen `xfail` marks named no exception, and two of them reported XFAIL when their cluster could not even start. Each now names the one that it raised when it was run without its mark. `tests/test_marks.py` keeps that so.

A skip was no error in CI, so the tests with torchdata's loader and the one of the alerts' rules had never run there. CI now installs torchdata and `promtool`, and passes `--no-skips`. That fails any skip but those for IPv6, user namespaces, `CAP_NET_ADMIN` and a model hub.

Two marks are still not strict, as a clock judges them (K104).
