# What a lost worker costs

**Problem.** At first a job needed every rank. A lost one stopped it until a replacement had started, 30 to 52 s on
separate machines, and all then went back to a checkpoint up to ten minutes old. SIGTERM saved nothing.

Now every change of membership is a new generation, which starts from a state in the workers' memory. The ledger
chooses that state, so one rule keeps a job from going behind its checkpoint, and one write picks a side of a partition.

## Choices

These were weighed by reasoning, and only the first of each row was built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| who leads after rank 0 | the lowest heir, which then stays | handing back to rank 0 costs another change of lead, and it would lead before it had the state |
| which side goes on | the ledger gives the next generation once | a strict majority stops a job of two workers, or of two equal pods |
| how silence is found | the exchange's heartbeats, which are within the grant, and only then pings | steady pings from a pod of 128 would be 4 kB/s outside grants that go down to 15 kB/s |
| an absent rank's share | the others do it, unless a smaller batch is 6% quicker | always keeping the batch doubles the step at accumulation 1; always shrinking changes a recipe for nothing |
| a replacement | the job stands still at a commit while it loads | replaying sums to it needs a backlog of whole gradients, and state that no snapshot holds (lookahead, clipping, local steps) |
| a signal | always save | survivors may be about to get it too, and cannot know |
| a signal in a trial | at first, the copy from before it; [now the last step](losing-no-step.md) | |
| the copy | one, spread over each pod | a second, kept until steps vouch for the first, doubles the memory; a bad copy only costs going to the checkpoint |
| streams | wait for the rank, with its order kept by its neighbours | going on would leave its data to be trained on alone at the epoch's end |

## Measured

`python benchmarks/losses.py`, with the command in each row. Live training is `deep-lm` on 4 workers in 2 pods, on one
machine of 6 cores; live replay is 40 jobs of 32 workers on 8 cores, on a spine 70 to 95% full. Median, and the worst.
The replay ran on the recordings that came before the present corpus, and most runs before links were encrypted.
No committed step was done again in any of them, and `cotune check` found no breach.

| from a fault to the end of the next step | one rank is restarted (`faults`) | torchrun (`faults --torchrun`) |
| --- | --- | --- |
| SIGKILL, 4 each | 1.0 s; 3.1 s | 18.4 s; 18.8 s |
| SIGTERM, 4 each; under torchrun, of the launcher | 2.8 s; 3.5 s | 23.2 s; 24.0 s |
| SIGSTOP, 4 | 11.3 s; 11.8 s | |
| standing still for a replacement, 12 | 0.9 s; 1.4 s | |

torchrun ends the survivors, so there the time includes starting every process again.

| a kill in every minute | time to loss, over that with no fault |
| --- | --- |
| training, replaced after 30 s, tuned (`minutely --minutes 2`) | 1.10, one run |
| the same at a fixed setting (`--no-tuned`), two seeds | 1.29 and 1.36 |
| under torchrun at a fixed setting | 1.48, one run |
| under torchrun, tuned | not reached in twice the time; one run, not explained |
| replay, replaced after 30 s (`replay`, beside `--no-kills`) | 1.02, one run each |

The floor of 1.25 is missed in training. A quarter of the workers is away for over half of the time, which alone
is about 1.16. In replay, 147 kills took 1.3 s (2.2 s) to the start of the next step, and a replacement 0.1 s (1.1 s).
Forty jobs of 256 workers did not fit that machine's memory.

| one of 4 workers at half speed (`straggler`) | samples a second, over the sum of the workers' own | with none slow |
| --- | --- | --- |
| accumulation 16 | 0.92 | 0.95 |
| accumulation 4 | 0.87 | 0.88 |
| accumulation 1 | 0.63 | 0.76 |

A worker's own speed counts its micro-batches alone, so the exchange and the update weigh against every figure. With
one micro-batch each, all that quotas can do is to leave the slow worker out. [Other sizes](slow-workers.md) came later.

## Wrong guesses

- Survivors were once left to restart from the checkpoint, as no later step would vouch for their state. But that state
  needs no vouching until it is saved. The worry does hold for a signal: see [faults](../docs/architecture.md#faults).
- A worker forgot a state that it had just loaded until the opening round had committed. After local steps only one
  worker holds it, so that one's death in between lost the step.
- A replacement's arrival ended the generation while no controller could start the next, and so stalled a running job.
- A signal just after one bad batch sent the survivors back to the checkpoint. It now waits for the next steps.
- The lead cleared abandoned uploads, but a lead other than rank 0 may upload nothing, and they piled up.
- After smaller batches, an epoch's last samples came as several short micro-batches, and the schedule took a step too many.
- A copy was served from a worker's last step if that was the same step, though local steps had moved its optimizer on.
- A copy that a divergence had led back to was copied again, or saved for a signal, so the checkpoint was never tried.
- Saving whenever a script leaves its loop was dropped: a script that raises at a loss spike would save the spike.
- "The later hello wins" can evict a live process for a dead one whose hello was delayed. So a displaced process may come
  back until its successor has answered a roll call, which a dead one cannot do.
- A worker that had applied its last step took any ending as success, and its launcher then stopped restarting ranks.
  Now only the lead's word, or its long absence, is success.
- A job was given up when one setting diverged twice, blaming the last bad step's setting. The tuner has often fled to a
  good one by then. The first bad step is now blamed, and the limit is four.

## Left alone

The verdict costs a step about one extra crossing of the spine (reasoned, not measured). Applying before it would save
that, but every trainer would need to undo a step.
