# Bytes entered a pod past its cap

Ids: rates/2, rates/3, rates/11. State: fixed.

A model found these, by a router's count. Senders were paced for the link that they left, and seldom for the one that they entered.

| how it showed | cause | fix |
| --- | --- | --- |
| A worker sent 32 Mb/s into a pod with a cap of 8, where its job had no booking | It took its nodes' capped copy for a crawl, and raced it | No rival crosses a capped link while the node answers. If the pod's nodes fail, the far node holds their workers to the rate that those had |
| Four pods sent 5.7 Mb/s into one with a cap of 2 | Each sent a chunk to its merger at the whole ceiling. So did `dist.gather` | Each connection has a lane, with an equal part of the ceiling. Uploads pay every lane, or they would add to the gradients. A collective pays for the fullest link that it enters |
| An export entered a pod at 22 Mb/s, with a cap of 8 | Nodes left out the cap of a pod with no node, and no caller said where it was | A get names its pod, and nodes pace by both ends (cluster/store/caps.py). An unknown pod may be behind any cap |

Lanes also apply with no cap, where the ceiling is the link's capacity. So workers need not know of caps.

Cost: a gradient of one chunk on four pods took 1.18 s where it took 0.77, at 4 Mb/s on loopback, one run each. Not measured: large gradients, whose
mergers rotate; a script's `send`, which on P pods gets 1/(P-1) of the ceiling; and an export from an unlisted host, which keeps to the lowest cap.
Four store messages gain a field, which 0.5.0 ignores.

The uploads of `fork` had the same mistake, and the same fix. A leader's records never wait.

Tests: tests/cluster/store/test_caps.py, tests/collective/test_inflow.py, `test_pods_that_send_to_one_share_its_ceiling`.
