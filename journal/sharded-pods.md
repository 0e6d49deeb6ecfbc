# Pods that shard

## The problem

A worker was assumed to hold everything: equal shapes, equal hashes, and the means to make any shard of a checkpoint. Under FSDP2 none of that holds.

| assumption | now |
| --- | --- |
| equal shapes | each shard is padded to the first worker's, and is summed only with its counterparts |
| equal hashes | the votes carry a constant. Each shard's hash goes in a slot of the tally, where the replicas' must agree |
| any worker makes any shard | shard 0 has what is not sharded. Each other is one worker's slice, and a restore fetches only those that overlap its own rows |

## A generation can end inside a pod

One worker may have begun a pass, and wait in an all-gather, when its neighbour's step is cancelled. The next generation then needs the first worker's thread, which never comes.

| option | why not |
| --- | --- |
| run every pass that was posted | a worker that was taking a snapshot may never have been posted one |
| a barrier over our own connections | they end with the generation, so one worker can pass while another gives up |
| a counter in PyTorch's store | it is at rank 0, so each step would cross the spine and poll |
| a blocking barrier on the script's thread | a worker that waits there cannot hand its state to the one that it waits for |

So a thread of each worker tells the pod its place, as one number, in a group of its own. It does so before each pass and each update, and once more on leaving a generation.
All see the same largest and smallest number, so all go on or none does. That is two all-reduces of 16 bytes a step, inside the pod.

## What went wrong first

- No checkpoint was saved on a default cluster. Its store is behind the spine, a small job had one gateway, and only a gateway may upload. A sharded pod now has a gateway for each
  slice. That also spares each shard a hop, but a pod of 128 would have 128 flows, which is untried.
- When a worker was killed, the others waited half an hour for a replacement that no process group could take. They now save and fail.
- The same happened when one worker alone got SIGTERM, as no collective was open to break. The lead could have probed the absent rank's door. But the trainers already pass a signal, or a death, on to all
  ranks, and that also reaches a rank that is in an evaluation. So a sharded job uses that.
- A script that keeps `set_requires_gradient_sync(number == last)` leaves a pass unsummed if the tuner changes its accumulation, and that gradient went into the next step. It is now an error.

## Against stock HSDP

`python benchmarks/sharded.py` trains 49M values in two pods of two, at 32 bits on loopback. These are three pairs of runs in turns, on four cores of a busy machine (live training).
Both ended at the same loss.

| over stock HSDP | runs | floor |
| --- | --- | --- |
| a step's time | 0.80, 1.08, 0.86. Stock's own varied twofold | 1.10 |
| processor time | 0.96, 1.12, 1.01 | |
| peak memory | 1.15, 1.12, 1.14 | 1.10 |

The memory floor is missed. Beside stock's 1,830 MB, a worker holds its gradient and the sum, at 93 MB each; 27 to 107 MB of pooled payloads; and 32 MB of imports. Stock's gradient
lies in its heap, whose size hardly shrank without it.

Emptying the pool at each commit gained nothing that showed: memory was 1.05, 1.12 and 1.16, and time 1.00, 1.24 and 0.73. It was not kept.

Summing in place would save one copy. But an aborted round is redone from the gradient, so that needs a round which computes again, and is not built. A chunk's sum could also arrive
before that chunk had been sent, and the noise estimate reads the worker's own gradient after the exchange has begun.

### Where the memory is

A later probe read `mallinfo2` at each worker's peak. Stock's heap was 1,580 to 1,800 MB, of which 520 to 570 were in use, and its resident size grew from 1,130 to about 1,790 MB in seven steps. So the ratio
mostly measures how glibc's heap happens to fragment. Three more pairs gave 1.17, 1.06 and 1.15. With a fixed `MALLOC_MMAP_THRESHOLD_` one pair gave 823 and 1,056 MB a worker, or 1.28.

| option | verdict |
| --- | --- |
| `malloc_trim` every few steps | Not tried. It would likely bring the ratio under 1, but only by curing a waste that stock could cure as well. Our two copies would be as they were. |
| import less | The library's imports take 40 MB. The two that a worker could do without, aiohttp and pydantic, take 11, which is 0.6%. Not done. |

One attempt to time it on a quiet machine ran three sizes side by side, overran the limit that it had been given, and printed nothing.

### Trimming after all

In one worker, the heap grew from 861 to 1,590 MB in seven steps, while our arrays and pool stayed at 280. Summing in place would save 5%, which is within the runs' spread, and needs a round that computes again. It was not built.

| heap, on two cores of a busy machine (live training) | peak memory over stock's | processor time |
| --- | --- | --- |
| left alone | 1.12 | 16.7 s a step |
| trimmed at every step | 0.93 | 18.2 s |
| trimmed once it has grown by a gradient's size. Chosen | 1.02; and in three pairs in turns 1.00, 1.02, 0.99 | 14.9 s; and 1.01, 1.07, 0.81 of stock's |

The single runs are against one run of stock, and their times differ by no more than this machine's noise. So the floor is met against stock HSDP as it comes, but only by curing a waste that stock could cure too.
With a fixed `MALLOC_MMAP_THRESHOLD_` on both sides, one pair still gave 1.31.

## A port from the manual alone

A model that had read no source wrote a stock script of 101 lines, and ported it. It had FSDP2 on two pods of two, a tied embedding, dropout, AdamW, a cosine schedule, accumulation, clipping,
an endless dataset with a `state_dict`, and an evaluation. The port removed 26 lines and added 16, and ran the first time (live training, 60 steps at 32 bits).

After one worker's SIGKILL it ended 0.011 from the stock weights, because [that pod read its data again from the start](outside-check-of-0.5.md#a-second-check). With that mended, a run with such a kill equals
the stock one to the bit.

The manual promised an unbroken run's result without saying that a killed worker's pod gets new generators. Its page on sharding also shows no scheduler object, and does not say
that seeds may differ by rank once the model is initialised. Nor does it warn that an endless dataset in a stock loader resumes by reading all of its data so far.
The page now has all three.

## A rank that leaves by `break`

It said goodbye to its peers, and they waited for it for half an hour. Treating that as a death would kill ranks that are about to leave at the same place, and then gather the weights.
So it tells them its place: the step, and how far into the next it had come. The first rank to pass that place ends the job as for a death. A neighbour that is already in an all-gather can run no handler, and so may wait out the grace.

## Under the coder

Two pods of two trained 33,000 values for 40 steps, under the real tuner at 1.5 Mb/s with `min_bits=2.7`, through a kill of all workers (live training, one run each).

| | bits a value | held-out loss; exact 0.2769 |
| --- | --- | --- |
| FSDP2 | 3.8 | 0.2773 |
| ZeRO | 4.0 | 0.2775 |

Two bugs showed. A `Job`'s lookahead crashed on FSDP2's weights at any bold rung, and now works on the shards. And `ZeroRedundancyOptimizer`, like Fabric's wrapper, passed for unknown code, which by default is
summed at 32 bits. Both are now judged by the optimizer inside. The ZeRO run above was before that.

Sharded pods do not stream, and that was not built. Streaming's code takes each worker to hold its pod's whole weights: any worker codes any piece, a pod's optimizer is one shard of a checkpoint, and pods unite by taking one worker's state.
Each of those would need a form for slices.

## Sixteen public recipes

A study of 0.4.0 listed them. None of their repositories was run here. `tests/pytorch/test_public_recipes.py` has small loops with their habits, as a model knew them, and each equals stock PyTorch through a kill.

| recipes | verdict | shown by |
| --- | --- | --- |
| nanoGPT, MAE, DiT, OpenCLIP | fit a `Session` | `test_session.py`; `Contrasted`; the scaler in `Distilled` |
| nanochat, modded-nanogpt | fit, with Muon's group inside a pod | `TakesTurns` in `sharded.py` |
| OLMo 2, Lingua | fit | `SkipsSpikes` |
| torchtitan | was refused for `set_gradient_divide_factor`, and now fits | `SummedTokens` |
| litgpt, TinyLlama, DINOv2 | refused for the first FSDP. They fit with `fully_shard` in its place | `OnFabric`; `Distilled` |
| MPT, SmolLM2, Pythia, Megatron's BERT | Composer, nanotron, DeepSpeed or Megatron owns the loop, which would have to be written anew | |

So nine fit, three more after a swap, and four do not. The first FSDP is the commonest refusal left, with four recipes, counting MPT. It was kept. That wrapper runs on a CPU only if given it as `device_id`. Fabric refuses to, DINOv2 names a GPU, and MPT's
attention needs one, so accepting it would let none of the four run. Its shards are also cut from one flat array, so a resume on another mesh, and an export, would need a second layout of slices.
