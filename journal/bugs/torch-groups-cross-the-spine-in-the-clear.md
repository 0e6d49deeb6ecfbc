# `torch.distributed` groups crossed the spine in the clear

Ids: K47. State: fixed for a script's calls while its job runs.

A model found it by reading, and a packet tap showed it. What a script or a trainer sent through a `torch.distributed` group was neither encrypted nor paced. Gradients and checkpoints do not go that way, but gathered metrics and predictions do.

The group's sockets are PyTorch's own, and are opened before cotune is called. PyTorch's wheels have no TLS for gloo, and refusing such groups would refuse both trainers.

So the payloads are sealed instead (torch/groups.py). Once a `Job` or `Trainer` has a ticket for a cluster of several pods, each function of `torch.distributed` is made of gloo's broadcast, gather or exchange of AES-256-GCM records, under a key derived from the ticket's. A reduction is done by the ranks, a slice each.

The cost, not measured: a few copies of each tensor, and two exchanges for a reduction. A collective with `async_op` has ended when it returns, so ranks must start theirs in one order across groups. Sums of three or more floats may round otherwise than gloo's, a maximum keeps a NaN, and a sparse sum drops rows of zeros.

A model that tested the first version found that it broke calls that had worked: a reduction under autocast, a future's value (so DDP's hooks), DDP's `join`, and `group.allreduce`. Autocast is now off inside, the work is a real `Work` with its results, and PyTorch's own calls on the group object are left alone, as they may pair with one from C++. A script's are sealed.

On PyTorch 2.5.1, the oldest that is supported, a sealed collective raised in inference mode. That mode is now off inside, too. tests/pytorch/test_groups.py passes there.

While a job runs, each pod's gateways pay from its grant for what all of the pod's ranks send to other pods, by gloo's tree for a broadcast and its ring for a gather (torch/rate_limiter.py). A collective of over 4 kB goes in pieces of a pacer's quantum,
on whose number the ranks first agree. The cost, not measured: one more exchange for such a collective, and two for a gather or an all-to-all; and an evaluation's gather is as slow as the grant.

Gloo's framing is paid for too, at 540 bytes a message. For 102 collectives between two ranks, mostly of one value, that paid 1.3 times what the kernel sent. A `send` leaves in pieces of 32 kB, from a thread. Each waits for the last, since gloo holds them for a late receiver and would then send all at once.

Where none of a pod's gateways takes part, up to 4 kB goes at the rank's allowance of 1 kB/s, and more is refused; a collective raises on all of its ranks. Both trainers use the default group, which has every gateway. Under Hugging Face, ranks looked for each other's counts of labels in the group's store every 2 ms, unpaid. They now look an eighth of the wait apart, and gateways are charged an estimate for all ranks. That can lengthen such a wait by an eighth.

A script may broadcast its weights before it makes a job. Sealing as `cotune.torch` is imported was built (1abfcd55), and undone. A model that tested it broke a script whose rank 0 broadcasts the ticket itself: only ranks that could already read it sealed. Nothing before a job is made shows that all ranks have the key.

That model also found that a sparse sum was made dense, which asked for 4 TB. Ranks now exchange its indices and values; `test_a_sparse_sum_stays_sparse` failed before. A `recv` into a tensor that is longer than the message raises, where gloo takes it.

What is left:

- What PyTorch sends by itself: a barrier, the rendezvous, and collectives from C++. With `ProcessGroup.allreduce` replaced, a stock DDP's backward pass made one collective and the replacement saw none. Only a group that is written in Python and put in the place of the script's own could see those; that was not tried.
- While no job runs there is no grant, so a trainer's `predict` is sealed but not paced. Refusing it would break ordinary scripts. Before the job or trainer is made, nothing is sealed either, and the group's store never is.
- A record cannot be read or forged, but one of the same job could be played again in another's place.

Tests: tests/pytorch/test_groups.py and tests/lab/testbed/test_spine_gaps.py.
