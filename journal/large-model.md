# Streaming a 1.5 GB gradient between machines

**Problem.** Streaming had run only on one machine, with small models. [A large step](large-step.md) has what came of this run.

## Method

Live training of a transformer of 379M fp32 parameters, with AdamW and 2,048 tokens a worker and step, at 61689a2. Two pods
of four virtual machines had 8 AMD EPYC cores each, through which their network was tunnelled. On each machine:

```sh
python benchmarks/step.py alone joint 0.35:split diloco16:10 powersgd:4 --width 1024 --layers 26 --vocabulary 50257 \
    --steps 5 --tenant 32 --cluster FOLDER --verbose --hosts ... --machine N
```

The spine was capped at 40 Mb/s, and UDP tenants sent 32. One TCP flow got 7.5 Mb/s: 0.45 bits a value in a step of compute
alone. Three machines of the first pod also ran the replicas and the store, with `buffer = "130 ms"`. Their monitors read
the tenants' nominal rate from a stand-in for Prometheus.

Each contender ran once, one after another, and all but `alone` and the default were stopped after 6 or 7 steps. By themselves the machines took
13.9 to 20.6 s a step, and one's speed drifted by a quarter within minutes. So take a ratio to be good to about 0.1.

## Result

| | s a step | over alone | MB to a pod | peak, GB | loss on the sixth batch |
| --- | --- | --- | --- | --- | --- |
| compute alone, waiting for the slowest | 22.8 | 1 | 0 | 10.9 | 8.085 |
| cotune, pinned to 0.35 bits | 29.3 | 1.29 | 16.7 | 14.3 | 7.906 |
| cotune, default options | 32.3 | 1.42 | 24.5 | 14.5 | 7.904 |
| DDP, PowerSGD of rank 4 | 42.4 | 1.86 | 15.8 | 15.3 | 7.975 |
| Streaming DiLoCo, 4 bits every 10 steps | 48.2 | 2.12 | 19.3 | 16.7 | 7.988 |
| its faster pod, before it had to wait | 27.5 | 1.21 | | | |
| DDP, fp16 hook, with no cap and no tenants | 62.1 | 2.72 | 1,328 | 12.2 | 7.928 |

**The floor of 1.12 for a step is missed.** That of 1.2 for memory is just met, at 1.17 pinned and 1.19 by default.

- DiLoCo's time is no fair measure of it. gloo's ring was slow inside one pod, where cotune's trees were not. The other
  pod shows what it would do: at least as well as cotune.
- DDP's fp16 step, which that ring also held up, was not run on the congested spine. Its bytes would take 1,400 s there.
- Neither peer was swept. Their settings send about as many bytes as the pin. Six steps say nothing of a final loss.
- The default streamed from its first step, at 1.5 times the setting's bits, which earns it credit. That all but filled
  the link, and its estimate of the link had not caught up after seven steps.
- Stock DDP within the faster pod alone, with the fp16 hook, took 21.3 s when its slowest machine had just taken 18.6.

## Where a pinned step goes

Seconds on the slowest machine:

| forward | backward, with most of the pod's sum | the rest of that sum | norms, optimizer | coding | waiting for the other pod | landing | three hashes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6.2 | 18.8 | 1.9 | 0.8 | 0.08 | 1.2 | 0.17 | 0.12 |

Streaming's own arithmetic is 1.3% of a step. Two things make the gap:

- **The sum inside a pod**, at 16 bits. A worker uses 145 core-seconds a step, against 127 alone, and the tunnel takes more.
- **The bits on time.** They are 0.053 a value, and so 12% of a step's compute at Larkspur's ratio. The faster pod's lead
  hid about half of that here; between equal pods nothing would.

Outside the steps, starting takes 12 to 29 s, mostly to spill the opening state and read it back. The last settling sends 4 bits a
value, in 228 s. The last checkpoint holds the steps for under 1 s, and is stored in 44. No round was aborted, and no worker was doubted.

## What went wrong

- **With the default `buffer` of 10 ms a step took 65 s.** One write spends longer than that on so slow a link, so the
  senders always saw a queue, and stayed at `min_share`. Nothing in `cotune status` said so.
- **A copy of the state held the event loop for 5 s.** The pod's pieces stood in its queue, so the other pod waited too. I
  blamed `bytes.join` and wrote a parallel one; it was the write to disk, which now has a thread. The step still waits for it,
  2% of the time, and the fix has not been timed between machines.
- **With no monitor, a lone job opens at 32 bits,** however slow its cluster file says that the link is. Here one such step
  would take 27 minutes. This was read from the tuner and its tests, not run.
