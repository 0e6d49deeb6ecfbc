# The documents disagreed

Ids: K48. State: partly fixed.

A model that listed the promises found 20 places where two documents said different things.

The product now keeps the stronger statement on signals, second launches, a rank's own `state`, the halving of a cut-off job, and the default's harm. Where it cannot, the README has a known issue: the time on an idle link, a streaming pod's unlanded
progress, and `torch.distributed` groups. The runbook, the tuner's page, `--help` and the README no longer claim more than the pages that they disagreed with.

Still to do: most figures of `docs/figures.md` predate the fixes. No test shows this.
