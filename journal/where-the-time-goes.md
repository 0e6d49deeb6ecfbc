# Where the time goes

## The question that needs more machines

Larkspur's fleet has 3,968 workers, and had trained live with at most about 130. A PyTorch worker that is forked after its imports takes 47 MB of its own, and 3% of a core
while its micro-batches sleep. So the whole fleet needs 190 GB and over 100 busy cores, in bursts, and one machine of 32 cores cannot hold it.

What takes the time at that size, and what breaks: admission, gathering, the lead's round, the controller, the store, or herding? `benchmarks/full_size.py` asks that.
We first run an eighth of the jobs at their full widths on eight computers, to see how many the whole fleet needs.
