"""Jobs whose pods shard the model or the optimizer in a process group of their own."""
