# Small models are slower than under DDP on an idle link

Ids: K35. State: open.

A model found it with `benchmarks/no_harm.py`: on an idle link five small models in six take over 1.05 of DDP's time to their target, up to 1.24.
The job runs at its owner's setting there, so the time is a step's own overhead.

[A cheaper step](../small-step.md) brought about half of `benchmarks/step.py`'s cases within the limit, but not this benchmark. Its ratios are higher, for `ctc-speech` 1.19
against 0.92. The two differ in four ways, whose shares have not been measured:

- **`step.py` pins its job and has no controller, so its sender's floor is unlimited.** Under a real grant the yielding window acts, on loopback too. It made 3 to 6 writes
  of a 1.3 MB gradient and its vote, where there had been 2, and some waited for an acknowledgement. One run on a busy machine was 4% slower for it. The window falls to
  a sixteenth at each round's start, once any round trip has been slow.
- The cluster's six nodes share the workers' four cores. On a busy machine they and etcd took half a core.
- The job and DDP run one after the other, and not in turns, and each only once.
- DDP's page faults vary from none to 6,000 a step, by how its heap happens to lie.

What is left in `step.py` is mostly the cipher, which DDP lacks: 4 to 5 ms for the 5 MB of `vae-strokes`, on a processor without AVX-512.

A later run gave 0.97 to 1.35, with `flow-policy` the worst. Two remedies came next:

- A trace showed that a round trip of 1 ms, which a busy receiver causes, cut the next round's window. A fast sender now keeps its window unless the queue met its target, or a quarter of the buffer.
  A step's writes fell from 12.2 to 5.3, in one run each on a busy machine. Senders under 30 MB/s are as before, and faster ones were not tried beside tenants.
- [The optimizer's step](../native-steps.md) takes 0.3 to 4.5 ms less.

With [huge pages](../idle-link.md) too, 19 of `step.py`'s 24 cases are within the limit. Yet this benchmark, on three busy cores, gave 1.14 for `flow-policy`, 1.051 for `vae-strokes`, 1.14 for `ssm-audio`, 1.16 for `ctc-speech`,
1.30 for `next-item` and 1.33 for `point-clouds`. In turns under a controller, where DDP suffers the cluster too, the last took 46 ms as it had there, and DDP 56 where it had taken 34. So much of that gap is on DDP's side: its page faults, or the cluster.
These runs last only 10 to 20 s, so they may not repay the move into huge pages. A run on a quiet machine, with the cluster on cores of its own, is still owed.

The promise stands as it is, and the benchmark exits with 1. `tests/test_idle_link.py` is expected to fail, though not strictly, as only a clock shows it.
