# The store on several machines

One machine has one disk and cannot lose its power, so it leaves two questions open.

1. Does the store's speed grow with its disks? The floor is for 40 jobs of 0.5 GB on eight machines, so that is the size. Four of them give a second point.
2. Does a power cut, which drops unsynced writes, lose anything that was acknowledged? Four store nodes and a client answer that.
