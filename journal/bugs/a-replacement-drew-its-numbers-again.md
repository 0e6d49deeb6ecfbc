# A replacement drew its random numbers again

Ids: ledger/1. State: fixed.

A model found it, testing from outside. In a job that splits its own data, one rank was killed at step 50 and replaced. Its steps 51 to 100 drew the noise of steps 1 to 50. Where each rank took its slice of one
`torch.randperm`, the ranks' orders came apart, and every later epoch trained a quarter of the samples twice and a quarter never. Nothing was logged.

Other ranks keep such a rank's bookmark, so that its order can be replayed. That is renewed only when the order needs it, but its generators were restored as if they were of the last step.

They are now brought up to date from a living rank. One that was alike on both when the epoch opened takes that rank's state. Any other gets new numbers, and so do an indexed loader's processes.

Cost: where a rank's own generator was drawn from only for the order, a kill used to leave later epochs' orders as in an unbroken run. They are now other ones.

Test: `tests/pytorch/test_replaced_generators.py`.
