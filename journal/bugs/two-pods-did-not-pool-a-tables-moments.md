# Two pods did not pool a table's second moments

Ids: stream/12. State: fixed.

A model found it, testing from outside: a product of two embedding tables ended 9% above DDP, and more bits did not cure it.

Each pod's Adam scaled a rare row by the few visits that the pod had seen. The proof was an emulated run in which the pods shared their second moments for free. These are held-out losses at the first
of the finder's seeds, at 0.35 bits:

| second moments | loss |
| --- | --- |
| exact training | 0.1841 |
| each pod's own | 0.1995 |
| single values pooled with an eighth of the bits, as on three pods | 0.1998 |
| all pooled at every step, for free | 0.1855 |
| each row's mean pooled every sixth step, for free | 0.1813 |
| **the same, paid for out of the step's bits** | 0.1783 |

A row's mean takes one byte, so it has its turn far sooner than single values do. A row whose mean is to rise gets the difference added, and one whose mean is to fall is scaled.
Moving every value toward the other pod's mean ended lower still, at 0.1613, but that is no longer the script's optimizer. A matrix counts as a table if a quarter of its rows have no gradient in a step.
The method was chosen on this seed. At the finder's other three it ended 1.9% below, 2.3% above and 1.8% below.
The finder's live script went from 9% to 0.5% and 1.4% in two runs, as means of four seeds. Single seeds lay between -3.3 and 4.8%. Six other models with tables, at two seeds each, ended 0.0 to 1.0% above exact training.

Cost: up to an eighth of the bits of a model with tables. The format between workers changed.

Test: `test_two_pods_pool_what_each_has_seen_of_a_tables_rows`.
