# A live loader was replayed

Ids: job/3, job/16. State: fixed.

A model found it, testing from outside. A slow worker, or a switch out of streaming, killed a job whose sampler or stream does not
repeat its order. With a sampler that does repeat, what the script had set on it for the next epoch was silently taken back.

Every new generation and every change of quotas went through the code for a restart: it reopened the loader, wrote the epoch's opening
attributes over the script's, and read the epoch again up to the present position.

Now a tape (`torch/data/tape.py`) keeps what the order has given since the last commit. Other quotas are dealt from it, and an aborted step is
done again from it, with the generators moved as the first reading moved them. A replay is left only for a new process, and for going back to a
copy or a checkpoint. A resume also keeps integers and lists that the script set on its sampler in mid-epoch.

Cost: on a cluster, each batch of a stream is copied as the script takes it, since scripts change batches in place. That was not timed. A batch
that cannot be pickled falls back to the replay. A new generation no longer reads the epoch again.

Tests: `tests/pytorch/test_live_loader.py`. The test of an order that cannot be repeated now resumes in a new `Batches`, as the old one goes on.
