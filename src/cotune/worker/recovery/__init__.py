"""A job's state outside its trainer: copies, checkpoints, and handing it on."""
