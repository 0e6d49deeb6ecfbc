# `torch.distributed` groups crossed the spine in the clear

Ids: K47. State: partly fixed.

A model found it by reading, and a packet tap showed it. What a script or a trainer sent through a `torch.distributed` group was neither encrypted nor paced. Gradients and checkpoints do not go that way, but gathered metrics and predictions do.

The group's sockets are PyTorch's own, and are opened before cotune is called. PyTorch's wheels have no TLS for gloo, and refusing such groups would refuse both trainers.

So the payloads are sealed instead (torch/groups.py). Once a `Job` or `Trainer` has a ticket for a cluster of several pods, each function of `torch.distributed` is made of gloo's broadcast, gather or exchange of AES-256-GCM records, under a key derived from the ticket's. A reduction is done by the ranks, a slice each.

The cost, not measured: a few copies of each tensor, and two exchanges for a reduction. A collective with `async_op` has ended when it returns, so ranks must start theirs in one order across groups. Sums of three or more floats may round otherwise than gloo's, a maximum keeps a NaN, and a sparse sum drops rows of zeros.

A model that tested the first version found that it broke calls that had worked: a reduction under autocast, a future's value (so DDP's hooks), DDP's `join`, and `group.allreduce`. Autocast is now off inside, the work is a real `Work` with its results, and a call on the group object is left alone, as it may pair with one from C++.

On PyTorch 2.5.1, the oldest that is supported, a sealed collective raised in inference mode. That mode is now off inside, too. tests/pytorch/test_groups.py passes there.

While a job runs, each pod's gateways pay from its grant for what all of the pod's ranks send to other pods, by gloo's tree for a broadcast and its ring for a gather (torch/tolls.py). A collective of over 4 kB goes in pieces of a pacer's quantum,
on whose number the ranks first agree. The cost, not measured: one more exchange for such a collective, and two for a gather or an all-to-all; and an evaluation's gather is as slow as the grant.

Open:

- Outside the grant are a group that holds none of a pod's gateways, a `send` from a rank that is none, and all that is sent while no job runs. A `send` is paid for at once, and then leaves unpaced.
- The group's store, collectives before the job or trainer is made, and those that C++ calls, or that a script calls on the group object, are neither sealed nor paid for. Sealing the last broke DDP's `join`, and Python cannot reach the others.
- A record cannot be read or forged, but one of the same job could be played again in another's place.

Tests: `test_a_torch_group_between_pods_is_encrypted`, `test_a_torch_group_counts_against_the_grant`, and tests/pytorch/test_groups.py. Expected to fail: `test_what_a_group_sends_by_its_own_methods_is_encrypted`.
