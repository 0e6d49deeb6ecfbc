# `torch.distributed` groups cross the spine in the clear

Ids: K47. State: open.

A model found it by reading. What a script or a trainer sends through a `torch.distributed` group is neither encrypted nor paced. Gradients and checkpoints do not go that way, but gathered metrics and predictions do.

The group's sockets are PyTorch's own, and are opened before cotune is called. A fix needs a backend over cotune's transport, with connections between all ranks. Refusing such groups would refuse both trainers. Neither was done.

Expected to fail: `test_a_torch_group_between_pods_is_encrypted`.
