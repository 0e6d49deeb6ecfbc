# The S3 port destroyed objects, and gave wrong bytes

Ids: store/3, 4, 5; admin/1, 12, 14; D4's item on the port. State: fixed.

Models found these as testers.

| how it showed | cause | fix |
| --- | --- | --- |
| Tagging, an ACL, a copy or an abort replaced or deleted a shard | The port went by the HTTP method alone | It accepts only listed queries and headers |
| An SDK's `aws-chunked` framing was stored as data (read only) | It ignored the encoding, and checksums | It decodes and checks them |
| A shard had other bytes than its name; an object with a record's name blocked `export` | No node compared a key with its bytes, or asked who files records | Every node does, on both ports |
| A confirmed put was undone, and gets gave old bytes | Stamps had no order, and a listing's doubt was dropped | Stamps rise, the port refuses on doubt, and it asks the nodes which listed objects are deleted |
| A shard of 285 MB came corrupt, with 200 | Only whole reads were checked | The node rereads its copy first, and the port hashes what it sends |
| Two stalled puts blocked all jobs | Two turns for all, and no time limit | Turns for each job, and 20 s of silence ends one |

Forbidding all overwrites was the simpler design, but the manual had promised a plain put, so only checkpoints' keys are fixed for ever.

Cost: each request lists twice, a get of over 256 MiB reads its copy twice, and a cut-off pod's port answers 503. Time was not measured.

Tests: `tests/cluster/store/test_s3_port.py`, one of them with boto3.
