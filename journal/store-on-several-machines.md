# The store on several machines

One machine has one disk and cannot lose its power, so it leaves two questions open.

1. Does the store's speed grow with its disks? The floor is for 40 jobs of 0.5 GB on eight machines, so that is the size. Four of them give a second point.
2. Does a power cut, which drops unsynced writes, lose anything that was acknowledged? Four store nodes and a client answer that.

Both ran live at aa9153b9, on virtual machines of two cores, whose network costs processor time too.

## Speed

`python -m benchmarks.checkpoints burst`, three times each, with five jobs of 0.5 GB on every machine.

| machines | GB | plain writes of two copies, s | save, s | over plain; the floor is 3 | restore, s | processor s a GB |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 10 | 12.8, 14.4, 14.0 | 21.0, 23.4, 21.6 | 1.63, 1.62, 1.54 | 7.5, 10.3, 10.3 | 4.0 to 4.3 |
| 8 | 20 | 14.5, 13.7, 15.1 | 23.6, 23.8, 24.5 | 1.62, 1.73, 1.63 | 9.5, 11.1, 10.3 | 3.9 to 4.3 |

Twice the disks save 1.8 times as fast. By extrapolation, Larkspur's 180 GB would take 3.6 minutes on these eight.

## Power cuts

`serve` ran on four machines, and `check --seconds 110` on a fifth. There were ten cuts, six of them of all four nodes at once.
Of 2,495 acknowledged saves, the 1,280 that were still kept all read back, and nothing that was deleted came back. The slowest save took 20 s.

These cuts are emulated. They drop the page cache, but keep direct writes and never tear a block, so they would not show a missing flush of a disk's own cache.
