# Older jobs and tickets passed a cap

Ids: rates2/1, and two of its leads. State: fixed. Jobs of 0.5.0 [are now refused](../one-release-back.md), and their booking is gone.

A model found these while it tested [the fix of rates/9](caps-were-booked-for-the-wrong-jobs.md), which caused them.

| how it showed | cause | fix |
| --- | --- | --- |
| A one-pod job of 0.5.0 sent 197 Mb/s under caps of 16, with its pod's store nodes down | It booked no link, and its puts do not name their pod, so no node paced them | A job's spec says whether they do. One that does not is booked as under 0.5.0 |
| A restore on a ticket from before its pod had nodes ran at 75 Mb/s | The worker went by the ticket, and the leader by today's members | The worker also goes by the members that a node tells it |
| A one-pod job's ceiling went 1000, 8, 1000 and 8 Mb/s while a worker waited to join | It was cut for a link on which it sent nothing yet | Only its next generation is bounded by that link |

As under 0.5.0, such a job books only its own pod's link, and so sent 102 Mb/s into a pod with a cap of 8 (rates3/1). To book every store pod would, at an upgrade, count a ceiling against caps that it already passes, and hold up those links' jobs.

Cost: a one-pod job of 0.5.0 holds a share that it seldom uses, as it did. Not measured.

Tests: tests/controller/core/test_arrivals.py, and `test_so_does_a_ticket_from_before_its_pod_had_nodes`.
