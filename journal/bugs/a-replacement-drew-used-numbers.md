# A replaced, rested or new rank drew numbers that had been used

Ids: core/1, core/2, core/4. State: fixed.

A model found all three from outside, by recording which random windows each rank trained on. After one kill, a rest or a resize, a rank had the very batches of another (904 different windows of 1,600), repeated its own in the next epoch (496 twice), or drew rank 0's noise for good.

A rank with no bookmark of its own takes another's, and must tell the generators that all ranks share, as for one shuffle or LayerDrop, from each rank's own. It guessed that from their states as the job was constructed, and in the main process only.

- **A loader's processes** got the lender's states whenever PyTorch was seeded alike, over what `worker_init_fn` had set. Each process now reports a hash of its generators just after they were seeded. A new process compares its own with the lender's, takes those that are equal, and branches the rest to new numbers.
- **Their seed** was copied from the script's generator without moving it, so the next epoch drew it again. Borrowed processes now get a seed of their own.
- **A seed that was set after the job was made** passed for no seed. The states are now noted as the loop begins, and the ranks compare their generators in every step (`torch/likeness.py`), which also sees a seed that a hook sets.
- **The same mistake:** a branch followed from the lender's state and the rank alone, so a second replacement repeated the first if the lender had not drawn meanwhile. The position is now part of it. A session with no loader made every generator of a new rank differ, and now keeps those that the ranks have seen alike.

Cost: 192 bytes in each tally, and a hash of up to twelve generators a step. A process of which the lender has had no batch yet gets new numbers, though it may have been alike.

Not tried: branching all of a process's generators. It is simpler, but ends the exact replacement that scripts with one seed have today.

Tests: tests/pytorch/test_lent_generators.py.
