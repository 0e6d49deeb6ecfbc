# The documents disagreed

Ids: K48. State: fixed.

A model that listed the promises found 20 places where two documents said different things.

The product now keeps the stronger statement on signals, second launches, a rank's own `state`, the halving of a cut-off job, and the default's harm. Where it cannot, the README has a known issue: the time on an idle link, a streaming pod's unlanded
progress, and `torch.distributed` groups. The runbook, the tuner's page, `--help` and the README no longer claim more than the pages that they disagreed with.

Some fixes had also weakened the words of docs/promises.md. Those of 0.3.0 are back. Stuck gateways do keep them: in virtual time they slowed 0.6 to 1.8 s after they noticed, and 2 ms after
the lead's connection closed (`tests/lab/explorer/test_holding_back.py`). [A stash with no leader](a-stash-is-seen-only-on-its-machine.md) and [a cut beside a silent launch](two-launches-pass-a-ceiling-that-is-cut.md) did not, and have files of their own.

The figures that predated the fixes have been measured again, or moved to [earlier runs](../earlier-runs.md).
