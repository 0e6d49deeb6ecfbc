# The first whole version

Commit `55aeccbb25e4680aa9f96d521e5df887d6fc3303`, tagged `first-whole`, is the first in which `./cotune-demo` ran from
end to end: three replicas on etcd, three Garage nodes, emulated links, one real model and three replay
jobs under `joint`, a killed leader, and a clean `cotune check`. Later versions are timed against it.

The shared types and the three protocols (`Trainer`, `Coder`, `Policy`) were committed before any part
was built. Two of those early choices shaped the rest:

- **An abort redoes only the exchange.** The exchange reads a worker's gradient and writes the sum to a
  second buffer. The starting design recomputed the step, which meant rolling back data position, random
  state and buffers in every trainer. The price is a second fp32 copy of the gradient.
- **Counts, losses and the noise sketch travel in a tally with no codec.** The starting design corrected
  the noise scale for each codec's error. A linear sketch of the uncompressed gradient needs no correction.

At this commit `joint` was not yet good: on the four-job example of the scenario format it took 677 s,
where the best fixed setting took 621 s (simulated).
