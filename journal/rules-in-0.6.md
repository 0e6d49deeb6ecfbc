# The rules of the exchange, the coders and the tuner in 0.6.0

This gathers the thresholds that the other entries arrived at, with their reasons. The code has the values in force, and [the manual](../docs/architecture.md) the outline.

## Kinds of step

Code asks for a fact in `core/kinds.py`, and never for a setting's kind.

| fact | summed | [mirrored](../docs/architecture.md#a-mirrored-round) | [streamed](../docs/streaming.md#a-streamed-step) |
| --- | --- | --- | --- |
| `sums_in_pod`: no gradient crosses the spine | no | yes | yes |
| `repeats_compute`: each pod computes the whole batch | no | yes | no |
| `pods_differ`: each pod has its own weights and optimizer | no | no | yes |
| `sends_weights`: the bits are for weights, and fall to fit the link | no | no | yes |
| can harm learning | under 16 bits | no | yes |

A fourth kind `rests`. Its step is a summed one, in a generation that has [only rank 0's pod](../docs/workers.md#pods-that-rest), though [all ranks gather for it](rest.md).

[Each kind](kinds-of-step.md#adding-a-kind) has a module in `worker/kinds`, an object in `torch/kinds.py`, and a cost function.

## A round

This is a summed step. A streamed one uses it inside each pod.

1. Each machine sums its workers' gradients through shared memory, in chunks, starting during the backward pass. It sends one copy of each
   chunk to that chunk's *owner* in the pod, in fp32 at 32 bits and else in bfloat16.
2. The owner codes the pod's sum, and gateways send it over the spine. With more than two pods, one adds them and codes again.
3. Each pod's *ballot* follows its last payload: its tally, a hash of its weights and, from the lead's pod, the next configuration.
4. Each pod's owner decodes the same bytes and hands the result to its pod, whose workers then vote. The pod's head derives the commit from the ballots, as all heads do.

So two pods need [one trip](one-trip.md) over the spine between two steps, and more pods need two. A pod aborts and redoes
its own sum, from the same gradients. What crosses the spine is kept until the next commit, and sent again if a link breaks. A gateway
keeps up to 32 MB, or a sixteenth of the gradient. With larger payloads, and in a replay, all votes go to the lead, which
commits or aborts for the whole job; that takes twice the trips.

In a pod of over 16 machines that share memory, or over 64 lone workers, sums and votes climb [a tree](wide-jobs-and-bursts.md#a-round-among-1024), in which no worker hears more than four other machines.

Workers [share memory](shared-memory.md) only if they are of one pod, run as one user, and have the same PID and network
namespaces. Others use sockets. The size of `/dev/shm` does not matter, and the memory is freed however a worker ends. A pod's
connections [outlast a generation](kept-connections.md).

While the script waits for a step, [its own thread](step.md) runs the sockets, unless it handles a signal other than SIGTERM and Ctrl-C.

Nothing times out on duration, but 7 s without a packet of data or a heartbeat ends a connection. A silent worker is
[dropped](full-links.md) only if no chain of live connections leads to it either. Between floor and ceiling, a
[sender](yielding-sender.md) times its acknowledgements and yields to tenants within a round trip. That has
limits:

- It needs Linux. Before 6.15, a loss at the end of a transfer costs 200 ms, not 30.
- Where UDP tenants fill a link past 100%, TCP keeps a job under its floor. `dscp` marks the fleet's packets for a queue
  of its own, which is untried. A link so full that it lets no data through [in the end counts as a partition](fault-catalogue.md#partial-failures).
- A queue that stands beyond the stated `buffer` and drops nothing is taken, after 2 s or more, to show a deeper one. Losses undo that.
- Many senders on an otherwise idle link share it unevenly.
- Transfers with your own S3 service cannot sense the queue. A replacement's saved `state` comes through the lead.
- Byte counts assume Ethernet and IPv4 headers.

### A mirrored round

Every pod computes the whole batch, in as many *lanes* as the smallest pod has workers, and sums it in fp32 in the order of the lanes.
The lead's pod commits by itself, and sends the others its commit with a hash of its sum. Each of those compares that with its own before it
updates, so it [follows a little behind](mirrored-rounds.md). The lead waits only when it is 16 steps or 1.5 s of compute ahead, for the first few
steps, and for one step after each snapshot. A worker of its pod keeps those steps' sums: up to 128 MB, and two more steps' worth.

A pod whose sum differs takes the lead's, in fp32. Two such steps within 100 end mirroring for the launch, and `explain` says so. When a generation ends, the other
pods first finish what the lead has committed. One that has lost a worker cannot, so it fetches the state over the spine.

A step at a mirrored setting is summed at 32 bits instead if a worker outside the lead's pod must be heard, as after its `stop()`; while a worker is three times slower
than the rest; and if pods that span shared machines, or have over 16 workers, are not laid out alike.

## A decision

Leads report their steps, and monitors the links. Once a control interval the leader plans, saves each change in the
ledger, and only then [tells the lead](controller-protocol.md). Under a cap, one job shrinks before another
grows. Owners' limits, pins and caps bind every policy, and if the policy raises, jobs still start and save. A new
leader needs only the ledger and one report from each lead; if a lead is lost with the old one, so are up to 30 s of
measurements. It first hears the jobs that wait for something, or that an operator has named. A job's entries in the ledger are `generation`, `change`, `deferral` (the same version, at a later round),
[`unacknowledged`](../docs/store.md#a-signal-and-a-slow-spine), `checkpoint` and `finish`.

The lead names a new version in its commit of the step before, so all workers switch in the same round. If the news
comes after that commit, the leader saves a `deferral`.

## Packing

On a slow link, a sum at 16 bits sends [about 4 to 10 bits](lossless.md) for each value, and gives the same result to the bit. It needs no option.
The job's lead picks the effort from how long the last three sums took to cross:

| the job's rate over the spine, for each core that codes in a pod | what crosses |
| --- | --- |
| over about 270 Mb/s | plain bfloat16 |
| down to about 32 Mb/s | the same, with the exponents compressed: about 11 bits |
| less | for each matrix, up to 128 directions as thin factors, and then each value's distance from their product |

Factors gain most where a pod's batch is small beside the model's width, or its features are alike. With more than two pods their merged sum crosses too, which takes more bits than `explain` shows for a pod's own. Factors are whole numbers, so every processor gets the same product. A checksum
of the original values is verified after unpacking. Sums at 32 bits are never packed, and the simulator and replay count all 16 bits.

## The bounded coder

A sender takes six steps:

1. It adds half of the residual, which is what earlier payloads left out.
2. It scales each row and column by the lesser of this step's size and its running size. A value that stays far below both
   gets a mark, and a finer grid. A zero stays exactly zero.
3. It sends a matrix's strongest directions as thin factors, at the rank that saves the most bits, up to 64.
4. It rounds the rest to a grid. The **cautious** form adds a dither, so its error is independent noise. The **bold** form
   has a wide zero, so small values arrive late.
5. It sorts the levels into streams by their expected size, and Zstandard codes those.
6. It measures the noise on an eighth of the rows, and tightens the next grid of a tensor that has too much.

Four more rules keep the cautious form harmless:

- **Its bound is a share of the batch's own sampling noise,** which each pod measures by comparing its gradient with the others' sum and with its own last one.
  Where those mostly agree, or where its steps cancel one another as an oscillation's do, the grid is up to 16 times finer. At the default bound, coding adds about 1% to that noise.
- **It gives way to a run that cannot bear noise.** At 5 and 2.7 bits, its bound is at most the optimizer's [safe one](../docs/tuning.md#rungs), or 1/64 if that has none. Under Muon, or a `step` that is not PyTorch's, that holds at every rung. The first step has a grid 16 times finer. Once the mean loss is twice the first step's, each doubling halves the grid, and from 256 times values go exact.
  They also go exact once a script or a trainer's hook is seen to change the gradient's direction, or to clip tensors apart. The tuner then moves to floats.
  The sum of the steps' squares, each over its weights' square, is a run's **churn**. Where the loss is flat, coding errors grow with it. So once it is within 100 steps of 2, each doubling halves the grid, and from 16 values go exact.
  A step that begins with a batch 16 times shorter than the last is exact too.
  Any coarser rung, the bold form's too, is coded as 2.7 bits would be for as long as it gives way. A pin gives way to all but a rising loss and the safe bound of SGD and its like. Its first step is finer unless that would double the whole job's bytes.
- **It nearly keeps the gradient's variance,** as noise in Adam's second moment would act as a lower rate. For that, about 0.5% of each step's gradient arrives a few steps late.
  Bounds up to 0.125 hold nothing back.
- **It is finer where the norm of a pod's gradient, or of the sum, swings** by more than about a quarter from step to step. Clipping and the batch's size then weigh steps differently, so the next step cannot cancel an error.
  When a chunk's or a tensor's gradient suddenly shrinks, as in an epoch's short last batch, its residual shrinks too.

Small tensors, vectors, sparse tables and tensors whose gradients cancel across pods get finer grids. With more than two
pods, their sum is coded again at half the bound. `codecs/bounded/rule.py` holds all these choices.

A receiver needs no state, and every processor decodes the same bits. A sender's state changes only at a commit. A damaged or
oversized payload is refused. One value that is not finite makes its whole chunk NaN.

### Limits

- A sender keeps 8 bytes for each value that it owns.
- A new sender takes about 1.3 more bits a value for its first ten steps. For ten steps at a new rate, the bold form codes a payload again, with more bits, if it holds too little or too much of that step's gradient.
- A fixed mask of scattered zeros is sent again at every step, for up to about a bit a value.
- A rate of 8 bits sends about 7. The bold form gives a narrow matrix no wider bound than a wide one needs for its rate, so small models stop at up to 0.6 bits.
- Without a C compiler, the numpy statement runs about 25 times slower.

## Drift

A job with a budget, a decaying scheduler or no target cannot make up for lost progress. So under `tolerance`, `extra_training` or `min_bits` it takes three readings as it trains.
They need no further forward pass, and ask nothing of your script.

| reading | is | budget at `tolerance=0.02`, or with `min_bits` alone | over its budget, the job |
| --- | --- | --- | --- |
| travel | the square of the weights' last 16 steps, over their own, in the mean of the values that move | 10%, or 5% with no momentum of 0.8 or more. Twice that while it streams | sums |
| drift | a pod's gradient times its distance, over the loss, in the mean of about 16 steps | 3% | buys bits |
| spread | that distance's square, over the weights' | 1% | buys bits |

- The first travel is read at step 16 of a launch, and the job sums until then. A model of tables may take 100 steps or more to come under that budget. A relaunch with the same recipe keeps the last verdict, unless it goes back to before that.
- With a second beta under 0.975 and a `count` under 1,024 in each pod, a job sums unless its tolerance is 0.06 or more. No reading shows that harm.
- **Bought bits** are added to the setting's, and cross on time. A job begins with 2, can buy 8, and gives them up while both readings are under their budgets. With none, it takes those two at every fifth step only.
- The tuner counts those bits, and goes back to sums if that is faster. If 8 do not suffice for 16 steps, the job [sums for good](../docs/tuning.md#when-a-premise-fails).

The budgets grow with the tolerance. They are [fitted to measured harm](drift.md), and are no bound. The drift's budget is smaller for [a loss that may be mostly a constant, or that falls steeply](steep-losses.md). A pin heeds none of them, and so has no limit on its harm.

## What a script sees

Between steps, every rank holds the same **agreed** weights, or [their average](../docs/streaming.md#averaged-weights), to the bit. So a script may evaluate, save or decide on any rank,
at any step. A step's `loss`, `samples_seen`, data position and end are the whole job's. So is `grad_norm`, to about 5%.

- From a step's first micro-batch until `commit` returns, the model and any view of it hold the pod's **own** weights.
- The agreed weights trail the pods' mean a little. The pods [settle](rules-in-0.6.md#settling) on that mean when the job ends, is saved or goes back to one model, or when their shares change.
- The optimizer's state and each `.grad` are the pod's own, so decide nothing by them. But `.grad` has the job's norm, so `clip_grad_norm_` clips as under a sum, by its default norm.
- A weight that was never updated stays as it was. One whose rate falls to 0 moves on until its updates have landed.
- A pod whose gradient is not finite leaves that step to the others.
- Two runs from one seed differ, as the bits follow the link.

A job goes back to one model within four steps, and stays there for that launch, if:

- the script writes to the weights between steps. One pod's write is kept, and what had not yet landed is dropped;
- a step updates frozen parameters, such as a momentum encoder's, or over 768 KiB of buffers;
- its optimizer steps from a copy of the weights, such as fp32 masters;
- its optimizer is written from scratch, and is seen to clamp, mask, normalise or overwrite the weights, or to decay a group that has no `weight_decay`.
  Such steps run uncompiled. If the job's last step bounds the weights, it ends with one pod's;
- a pod's `count` stays off its share of the batch by over a tenth, or is 0 in a step that has a loss;
- it is not pinned, and [its drift, its script's clip, its idle tensors or its running statistics](../docs/tuning.md#when-a-premise-fails) show that streaming would harm it.

Going back sends one pod's optimizer state over the spine, and needs a controller. While none is there, the pods settle at every step.

A job never streams under [FSDP2](../docs/sharding.md), Rprop, Adadelta, Adafactor or centred RMSprop, even if it is pinned. Nor does it if its untied parameters overlap in memory, if a trained weight starts beyond ±10,000, or once its optimizer has a step hook or overrides
PyTorch's `step`. `max_local_steps=1` forbids streaming, and so does `tolerance=0` with no `extra_training`.

## Averaged weights

At a constant rate, weights wander about the best ones, so their running average reaches a target [sooner](../docs/figures.md#batches-to-a-target). A streaming job
shows its script that average if it [ends only at a held-out target](../docs/targets.md). Pass `average_weights=False` if your script needs the latest weights between steps.

- The average spans about the last sixteenth of the steps, and at most 128. The running statistics of normalisation layers are slowed to fit.
- The job ends with the very model that met the target.
- A checkpoint or an export has the average as its model, and the latest weights beside it. A job that has not reached its target goes on from the latest.
- The script is shown the latest weights again once the rate has fallen, or the job sums its gradients, or any other buffer changes. Its held-out loss may then rise.
- A write to the weights is made to the average, and the job goes on from there.

## A streamed step

1. The pod sums its gradients and votes, as in [a round](../docs/architecture.md#a-round), with no byte on the spine. The sum is in
   bfloat16. From 8M values on, each moves as [one byte](large-step.md), which rounds it by about 3%.
2. The pod divides by its share of the job's `count`, which it foretells from the steps so far. It clips and steps [as one optimizer would](../docs/streaming.md#one-optimizers-moments).
3. The pod's *distance*, or pseudo-gradient, is its own weights less the agreed. Its workers each code a shard: the blocks of 128 values that matter
   most to the loss, rotated, at a bit a value. What is left out stays in the distance.
4. These **pieces**, and the pod's vote, reach every worker in one trip over the spine. Each worker derives the same commit.
5. The pieces **land**: the agreed weights move by their mean, weighted by the pods' usual shares of the batch.
   The actual shares count instead if absent or slow workers would otherwise add over 2.5% to the mean's variance.

| landing | the next step waits for | use |
| --- | --- | --- |
| `on-time` | all pieces | least harm for its bits; for a link that is quick when it is free |
| `split` | about a sixth of the bits. The rest land a step later | the default |
| `late` | only the votes | fastest, but a stiff model can diverge |

`Job(pin=(0.35, 1, "split"))` or `cotune pin JOB --bits 0.35 --landing split` holds a job at one such setting.

## One optimizer's moments

A pod's gradient is noisier than the job's, and meets a rare class less often. An optimizer that squared or clipped it alone would move the weights elsewhere. [Three things](one-moment.md) prevent that.

- **Outliers are shared.** A value of over four times its usual size, or 2.5 if the pod's `count` is under 1,024, crosses with the late pieces, in about 9 bits. Two steps later, every pod corrects both of its moments by the pods' mean.
  Outliers take at most half of a step's bits, the furthest out first.
- **Other values are matched.** The second moment gains what the momentum foretold, and only that share of the rest which the pods' mean keeps. Samples give that share for each tensor.
- **All pods clip by one norm.** A pod foretells it from its own while that has been right to a tenth. Otherwise it waits for 136 bytes from each other pod, which takes one more crossing.
  It also waits in its first step, in an epoch's last, and if its norm is twice the usual. A job that clips, or whose script can, waits in its first 20 to 50 steps too.

| optimizer | gets |
| --- | --- |
| Adam, AdamW, NAdam, RAdam, RMSprop, Adagrad, SGD | all of that which it needs. But with a second beta or `alpha` under 0.95, and no first beta of 0.8 or more, a job with a budget streams only if pinned |
| Adamax | the same, but its steps on pure noise are up to an eighth too long |
| any other, such as Muon or Lion. So too a second beta under 0.5, fp16 weights, or a decay that is added to a bfloat16 gradient | the one clip, and steps that are lengthened by one factor. **With a budget it streams only if pinned** |

## Bits

A setting's bits are for the highest learning rate. Once that is under half of its peak in every parameter group, the bits fall in proportion, to three tenths at least.

- **A pin's bits** do not follow the link. But until step 128 it sends 128 times its bits over the step's number, up to 4, as weights move fastest at first. Those further bits cross on time, unless its landing is `late`.
- **With a budget,** a setting's bits are a harmonic mean. While no step waits for the link, a pod sends up to 1.5 times as many and earns credit, for at most 200 steps.
  When steps wait, it spends that credit and sends as little as a quarter. With none left, it waits.
- **With only a target,** they are a ceiling, and the job [sends what fits](sending-what-fits.md): down to an eighth of them, or from a setting of 0.25 bits or fewer to a 32nd on a scarce link.
  It never goes below 1/128 or `min_bits`. With neither that option nor an [open end](../docs/targets.md), its tolerance sets the floor. At that floor, or once its rate has fallen, it goes by credit.

More pods need more bits for the same loss. [The promise of no harm](../docs/promises.md#6-no-harm-by-default) gives the least.

## Factors

A dense matrix can cross as a few low-rank factors. On most models those do about the harm of blocks with [half of the bytes](streamed-factors.md), and take two to three times as long to code.
Blocks still carry small tensors, tables, pruned matrices, and steps of 2 bits or more.

| job | uses factors | and then sends |
| --- | --- | --- |
| one with a budget, or whose rate has fallen | while its bits would take over 1.1 steps to cross, and for 16 steps more | half of its bits for those matrices |
| one that sends what fits, or has under 0.3 bits for each other pod | always | up to its bits |

## Settling

To settle, each pod sends its whole distance, rounded to just under a quarter of each tensor's usual update, so that no value loses over an eighth of one. Above 4 bits it rounds half as coarsely for each further bit.
That has taken [2 to 9 bits a value](settling.md), and the job waits while they cross.

## Keeping off the link

Suppose that a job on two pods has 1.5 GB of gradient and 300 ms of compute a step, and can count on 310 MB/s of the spine. A sum
at 16 bits would then cross in 2.4 s. A [mirrored step](../docs/architecture.md#a-mirrored-round) sends no gradient and takes 600 ms, as each pod
computes the whole batch, so with [`mirror=True`](../docs/mirroring.md) the job mirrors. With `tolerance=0.02` as well, it mirrors only for its [exact start](../docs/streaming.md#drift), and then streams 16 MB a step.

A mirrored step costs the compute of all workers over that of the smallest pod, rounded up. On uneven pods the others can **rest** while rank 0's pod
computes alone. The tuner prefers that if it saves a tenth of the time, after the state that the others must later fetch.

The fleet is planned as one. The jobs that gain most for a byte use the link, and the rest keep off it, so like jobs may do unlike things.
A job returns to the link only to save a tenth, counting what its bytes cost the others. With no monitor, a link that nobody uses is
taken to have twice the room every 30 s, until one job tries it. On a quick link no job mirrors. [The journal](one-plan.md) has the measurements.

## Rungs

A rung says how a pod's gradient crosses the spine. Below 16 bits, one coder serves them all. It sends each matrix's largest
directions first, rounds the rest so that no value errs by much more than a **bound** times its own scale, and adds what it left
out to the next step's gradient. It has two forms:

- The **cautious** form adds a little independent noise, and keeps the gradient's variance. Its harm falls smoothly with the bound.
- The **bold** form lets small values wait until they have added up. It needs fewer bits, but a model with steep directions can swing.

| bits | form | bound |
| --- | --- | --- |
| 32, 16 | fp32; bfloat16, which a slow link carries [packed](../docs/tuning.md#packing) | |
| 5, **2.7**, 1.9, 1.4 | cautious | 0.0625, **0.25**, 0.5, 1 |
| 0.9 | bold | 0.8 |
| 8, 4, 2 | cautious | whatever gives those bits; the finest grid takes about 7 |
| 1, 0.5, 0.25, 0.125, 0.0625, 0.03125 | bold | whatever gives a wide matrix those bits |

A job with a budget and [no option](../docs/promises.md#6-no-harm-by-default) keeps to 16 or 32 bits, and `min_bits=2.7` allows it the cautious form at 8, 5 and 2.7 bits. It leaves out 4, whose grid does not follow [the batch's noise](../docs/tuning.md#the-bounded-coder).
No `tolerance` allows a rung under 16 bits. `explain` advises one by the optimizer's **safe bound**. That is 0.25 for most adaptive optimizers. It is 0.0625 for
those that magnify noise: SGD, ASGD, Adadelta, Adamax, RMSprop with momentum, and any with a momentum over 0.95 or an `eps` over 1e-5, as the optimizer has them when the loop begins.

A rung that fixes the bound is named by the bits that it usually takes. A narrow model sends more, at any rung, as small tensors get a
finer grid. So does one under Muon or an unknown optimizer, which may magnify a matrix's weak directions. The tuner learns
from each job what its rungs really send and what their coding costs. `explain` shows the bits sent beside the **added noise**: the
variance that coding adds to a value, over its own, as the workers measure it on a sample.

At every rung, all workers apply the same bits, a gradient that is zero everywhere stays zero, and one that is not
finite is skipped. A table costs only the rows that a step touched. `grad_norm` and clipping use the true norm, to about
2%. Nothing is coded inside a pod: its machines exchange bfloat16, or fp32 at 32 bits. A restart drops what the coder has yet to send.

In the bold form, the **[lookahead](lookahead.md)** makes up for the delay: it keeps the weights up to 2.25 updates ahead at a
momentum of 0.9. Evaluation and checkpoints see those weights. Only `torch.optim`'s optimizers and their subclasses get
it, and not if the script steps them itself.

## Streaming

A job of several pods is also offered [streaming](../docs/streaming.md), with a split landing, at 2, 1, 0.7, 0.5, 0.35, 0.25, 0.125 and
0.0625 bits; and if it is [open-ended](../docs/targets.md), or ends only at its target and has `min_bits`, at 1/32, 1/64 and 1/128. One [function of the bits and the pods](streaming-by-default.md) says which a tolerance allows, and is the
tuner's first guess at their cost. Streaming's coding grows with its bits, and each pod sends to every other, so with many pods
or a quick link a rung can be faster.

A job that ends only at its target [sends what fits](../docs/streaming.md#bits), so the tuner plans for a sixteenth of its first 0.25 bits, and moves it seldom. If the job
[averages its weights](../docs/streaming.md#averaged-weights), the tuner expects streaming to save it a fifth of its batches, and a larger batch to cost it more than other jobs.
It goes above the bits that it [opens with](../docs/tuning.md#the-opening) only if each doubling should save 7%, as a spike in the load waits for all that has been posted.

A job goes back to one model only if streaming has failed, or if that would save over a fifth of its time, beyond sending
its state.

## The opening

A job opens at its owner's setting unless its link is known to be slow: an exact crossing would take 20 ms on a link that a
monitor shows half full, or a control interval on any other. With no monitor, a lone job goes by the link's capacity and
`fleet_cap`. On a slow link it keeps its batch, and opens at the first of these that applies:

| if | it opens |
| --- | --- |
| it is a `Session` or a trainer with no `tolerance`, `extra_training` or `min_bits` | mirrored if it may, and else at its owner's setting, as it [may edit its gradient](../docs/tuning.md#when-a-premise-fails) |
| a job of its recipe has been timed | at the best setting by what is known |
| it averages its weights | streaming, on trial unless it has `min_bits`, at 0.125 bits on two pods and 0.25 on more, or at fewer if those would not cross in one and a half control intervals |
| it may stream with no further [exact start](../docs/streaming.md#drift), and that should be faster than any rung that it may use | streaming, at the fewest bits that `tolerance=0.02` allows |
| it has a target and no finite schedule, and 8 bits would take over a control interval | on trial, at the finest rung that would not |
| it may mirror or rest, and no harmless rung would cross quickly | mirrored or rested |
| | at a harmless rung. With a budget and no option, that is 16 bits. With `min_bits=2.7`, it is the finest that crosses quickly, or else 2.7 |

A job that opened at its owner's setting stays there while some rounds' exchange costs no time, as on an idle link beside a
busy machine. It is tuned once the waits since such a round add up to eight rounds' work (at least 2 s, and at most 20), or a
monitor shows the link half full.

## When a premise fails

What is known of lossy settings comes from other models. A job that shows itself unlike them goes to sums of floats until its recipe or stage changes.
That takes up to two steps, a controller and a new generation. The log and `explain` give the cause. A `pin` overrules this, as does an operator's. A `min_bits` of over 8, with no `tolerance`, overrules the first row.

| the job sees | it keeps to |
| --- | --- |
| its script or a trainer's hook change the gradient's direction, as a preconditioner does, or step the weights by hand | 32 bits |
| that it [has stopped nearing its held-out target](../docs/targets.md#a-stall) | its owner's setting |
| its rate fall, with only a target and no `tolerance` | 16 or 32 bits |
| while it streams, [its drift](../docs/streaming.md#drift) stay over its budget at the most bits | the same |
| while it streams, its script, in over an eighth of the steps, move a mask on the gradient, or scale that by neither a steady factor nor a clip of the whole Euclidean norm | the same |
| while it streams, a tensor with no gradient in over a tenth of the steps get one for the fourth time, as a task's head may | the same |
| while it streams, a normalisation layer's mean swing between batches by about its deviation, as behind inputs that are far from centred | the same |

Every rank's gradient or shard is sampled at every step under 32 bits, and otherwise at the first ten and every 17th. A `Session` or a trainer with no option
takes its first steps at 32 bits, so an edit that it makes from the start is never rounded.

## How it decides

A setting's slowdown differs severalfold between models, so the tuner [measures it](measuring-slowdowns.md). One fit joins
the loss curve, the noise scale and the rest of the family: jobs with one `family` name, or else one model and
recipe. What it learns is kept in the ledger. [The journal](tuner-gap.md) says what each part gains.

- **Trials.** A stay in a setting that can hurt, and is new to the family, is a trial. Workers first copy their state, and
  if the loss blows up the job goes back to that copy. The family trusts the setting after a minute, six rounds and a
  tenth of the job's progress. A trial holds back checkpoints, so it ends within 5 minutes (or three rounds, if those take
  longer), and so do several in a row.
- **The batch** is tuned only within `max_accumulation` or `max_global_batch`, [never on evidence](../docs/options.md#the-batch-and-the-schedule).
- **Finite schedules.** A job with [a falling rate](../docs/targets.md#the-rate), a budget or no target cannot make up lost progress. Unless its owner
  allows more, it [keeps to 16 or 32 bits](../docs/promises.md#6-no-harm-by-default). If its target is a training loss, any scheduler but `ConstantLR` or a rising `LinearLR` counts as falling.
- **Checks.** A family that sums at under 4 bits, on evidence alone, spends 2% of its time, and early in a run up to 4%, at a harmless rung or at 4 bits or more, as nothing else would show a very slow
  rung. What a check's bytes cost other jobs counts toward that.
- **Failures.** A job does not return to a setting that was seen to stall or diverge, unless all have. A divergence counts
  against every setting that it spans, except one of 4 bits or more that it left or retreated to. One at the owner's batch also rules out
  every coarser rung, and any streamed one whose workers could come down to fewer bits. No job opens at those if a relative has diverged so. A new stage or recipe keeps a job's failures, and is measured afresh. One step's spike is no divergence. A divergence at the owner's own setting counts against none, as DDP would diverge too. After one, or after four at other
  settings, the job runs as written until it is past that step.
- **Stalls.** A loss counts as stalled once it has stood still for 40% as long as it fell, and not in the first 200 steps'
  worth of progress. Until it has gone a quarter of the way to its target, a job is given 1,000 steps. A setting that it has left
  is also ruled out if the loss clearly stood still there, and fell on both sides.
- **Prices.** Each link's free capacity comes from its monitor, or from the fleet's transfers; those of under 20 ms, or of few bytes, can only raise it. A crossing's [round trips](round-trips.md) are counted apart. A lasting change is followed
  in seconds; spikes and waves are averaged if they last under 5 s, or 30 s on a link where no job may mirror. Each job is charged what its bytes cost the others, for as
  long as it would send them.
- **Damping.** A move must show a gain, and more if it undoes the last. On a link of seven jobs or more, a tenth of them, and at least one, may move one way in an
  interval, which counts from when their moves are saved. Twice as many new jobs may leave a link that doubles their time. A restart keeps its job's setting and grant; if it must change them, it waits its turn.
  Cuts that make room under a `fleet_cap` take turns too, the deepest first. Only a cap that has been lowered cuts all ceilings at once. Floors are always cut at once, for the other tenants' sake.
- **Grants.** Ceilings stay open unless there is a `fleet_cap`, as senders yield by themselves. Priority goes to the job
  whose waiting costs most. Jobs that send what fits keep equal priorities.
  A cap is split by `weight` among the jobs whose gradients or checkpoints cross its link. A light job's ceiling falls by halves, a round at a time.
  Pings cannot wait, so each first gets 48 kb/s, and 16 more for each worker of the largest pod. A launch that would leave any job less is refused.

## The rate

The job never looks ahead in your schedule. It goes by the scheduler's kind, and then watches the rate.

| your rate | the job |
| --- | --- |
| is constant, or comes from `lr`, your own code, `ConstantLR`, a rising `LinearLR`, `LambdaLR`, `MultiplicativeLR` or a sequence of those | streams until the rate first falls, and sums floats from then on |
| comes from any other scheduler, or from one that is not in `scheduler`, `shared` or `state` | sums floats from the start |

`steady_rate=True` puts any schedule in the first row, and `steady_rate=False` in the second. **Pass `steady_rate=False` if your rate decays late.**

A late decay can leave a job that has streamed short of its target, with no rate left. The job then makes a **second pass**: from the weights that it has, it
goes through all your rates once more, with exact steps. Your scheduler is left as it is, `result.lr` has the rate in use, and the log says so. The pass begins once:

- the rate has been 0 for a twentieth of the run, and for 32 steps; or
- it has been under a twentieth of its peak for half of the run, and is too low to make up for the lossy steps in a run as long again.

## A stall

Each time that the run doubles, the held-out loss must come a tenth nearer to the target. If it does not, the job goes back to your own setting, which is 32 bits
and your batch, until its recipe or stage changes. The log and `cotune explain` say that it "has stopped nearing its held-out target".

The first 1,000 steps and a warm-up are never a stall. Until rank 0 reports a loss, the job goes by its training loss, which tells nothing once it is under the target.
A job with a `tolerance`, `min_bits` or `max_accumulation` watches for a stall too, unless it has a budget or a rate that is known to fall.

## A small job's heap

On a cluster, two measures shorten a small model's steps. Neither changes a result.

- A worker whose gradient is under 32 MB has glibc keep up to 62 MB of freed memory, unless you have set glibc's own limits.
- After 32 steps, a worker with under 1 GiB of heap moves it into huge pages, which holds training up for about a third of a second. It leaves out memory that forked loaders share.
  That needs Linux 6.1 with transparent huge pages set to `madvise`. `prctl(PR_SET_THP_DISABLE)` prevents it.

## A shared update

AdamW, Adam, SGD, RMSprop, Adagrad and Adamax get a quicker step at any size, on a worker with one thread and an x86 processor with AVX2. That step is first tried beside PyTorch's, and serves only if it gives the same bits. PyTorch's profiler then shows no `Optimizer.step`.

Every machine has all shards, so a lost worker or machine loses no step. What one rank writes is not seen by the others, and a forked child gets a snapshot. Before each step the workers compare their rates and whatever a script may have written, and each steps the whole model if any of that differs. Assigning to a parameter's `.data` costs each step a copy and a hash of the model. Without huge pages, which need Linux 6.1, a step takes about 0.1 s more for each 100M values. A worker that joins a running job may need 4 copies until its first step.

A worker that shares nothing also copies trained weights of under 16 MiB for each summed step. Below 16 bits it holds 2/n more copies in a pod of n, and one more in the bold form. After a step that took over a quarter of the grace, the job takes a snapshot by itself, unless that would copy over 80 million weights. While the job streams, a snapshot needs two more copies of the weights. An aborted step cannot be taken back if it registered a buffer, or was the first to write to over 4 million trained values.

## Data and buffers

A resume compares a sampler's indices, or a stream's first batch, with the checkpoint's. Between epochs it reads the last epoch again for that, unless the workers or the batch size have changed. It is refused if the script had set a number in a sampler or stream with no state, or if a wrapper had left a loader with `persistent_workers` unfinished. An order that changes with the batch size or the workers is refused in mid-epoch at another size. Hugging Face's streams are read again even inside a loader with a state. To confirm that all workers hold the same data, the job compares up to 32 samples.

The job copies the arrays of a stream that might refill them, and keeps each batch until its step commits, so a process that stays in the job never reads its epoch again.

An evaluation between steps gets rank 0's buffers, except where the script has written to one since the step. A buffer that is added in training is shared too. If it is not persistent, a resume brings it back, unless no later step has updated it and the pass that made it also noted a number. A buffer that a skipped step has registered and spoiled is removed, so that its module registers it anew.

While a job streams, a byte rounds each step's change of a running mean or variance by up to an eighth. Other buffers cross whole, as do those two after the script has written to them. At most 16 workers of a pod code, and each machine lands every piece.

## Where checkpoints go

| a pod's store nodes | its workers |
| --- | --- |
| two or more | all upload, each its own shards, inside the pod |
| one | upload only if none of the job's pods has two. Then its gateways do, inside the pod while that node serves |
| none | upload on the same condition, over the spine. One gateway downloads for the pod |

Where each pod gives its own nodes a copy, a header crosses, and any shard of under 1 MiB. A pod that lacks a shard fetches it once. The third copy stays in a pod that has one already, and gives way when a disk is five-sixths full. A node keeps 5% of its disk free, and at most 128 MiB. Your own S3 service gets a shard of over 1 GiB in parts.

`store_cap` also holds workers that upload over the spine because their pod's nodes have failed. `export` keeps to the caps between its host's pod and the nodes, or to every cap if that pod is unknown. A store in no known pod counts against each job's grant, unless it is on loopback and the worker's share of the grant is about 4 GB/s or more.

`add-store` and `drain` need most of the store nodes that are not overridden. Half will do for `drain`, and for `add-store` if most replicas answer too. `add-store` refuses a node of unknown pod if the others are in two pods. If a pod gains or loses its first or second node, the replicas elect a leader anew, so that jobs are booked on the right links.

## What is kept

The older checkpoints of running and closed jobs together take no more of the store than stays free. A node that has not answered in the last minute counts as having room, unless it is overridden. Your own S3 service does not say what is free, so a job gives up one older checkpoint if most endpoints refuse its upload as full. If a run went bad 1,000 steps ago, the checkpoint from before that is normally at most 4,000 steps old.

A checkpoint is deleted only while store nodes hold the job's newest with no known damage. Before an ended job is left with only its last, the leader reads that one whole. A launch that ends well again without training a step is no new end. Deletions are remembered for as long as any node is away. An absent node may hold a deleted job's unacknowledged snapshot, so a fork takes that name only once every node has answered or is overridden. `ended_jobs_kept` pauses while 200 names wait for that.

The ledger keeps a job's last 100 steps, and the rest in 128 spans. A job's reports get 2 MiB each, four connections to a replica, and 5% of the leader's time. While reports or launches queue up, the leader plans a fifth as often and estimates no savings.

## Savings and forecasts

Steps with no prediction count only in a saving's upper end. On a link with no monitor, small crossings may not show how slow large ones would have been, so the saving is given as "at least". Setbacks are taken off it. An untuned job's forecast supposes that its rounds would take half as long again as predicted. `explain` judges what holds a job back by its last ten updates, or by its whole run once it has ended. `place` moves a job that would gain under 5% only to make room, and leaves out what other jobs gain from an emptier spine.

In a report, faults that share a standstill form one episode, whose cost is not split among them. A stop for a switch of setting is a setback, and no restart. `settings_s` leaves out two steps for each doubling of accumulation, and load is steady only while the number of jobs stays within a tenth.

The tuner guesses streaming's coding time from the rungs' until the job has streamed. Its fit takes a streamed step to have sent its setting's bits, even if fewer fitted. Scattered zeros are marked anew in each coded step, which can take up to a bit a value. When the batch grows, the rate follows it by one doubling in eight steps.

## The simulator and replay

A ledger write takes 10 ms, a failover 1.5 s, a verdict 5 ms plus any queue, and the store 0.5 s. Gradients are dense, and packing's own time is not counted. The simulator cannot see a mixed round. It ends a job that has stalled or stood still for 30 minutes, or diverged four times from one checkpoint, and says why in `notes`. Thousands of jobs run slower than real time.

In replay, changing accumulation more than twofold costs 5 steps for each further doubling. The tuner sees only noisy reports, and the target is judged without noise. Random faults favour the leader and rank 0, and never take most disks of a kind at once. In a live run, links are token buckets that control traffic bypasses, and `skew` leaves etcd's clock right.
