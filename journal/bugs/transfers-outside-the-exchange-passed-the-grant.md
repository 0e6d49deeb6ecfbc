# Transfers outside the exchange passed the grant

Ids: grants/9, grants/18, K30, later K11. State: fixed, but for the roll calls of a job that waits, and single bursts.

Models found these, by the kernel's counts. Under 6% loss an upload ran at 1.058 of its ceiling. After an outage of 4 s, a state for a replacement left at 1.46. A restart's download opened with a burst.

Only the exchange's sockets asked the kernel what it had sent. Uploads and relays now share `transport/metering.py`, which pays for retransmissions and keeps about a quantum in flight. Under a quantum of 32 kB, about 4 Mb/s, a download comes in ranges that are paid for first. Each range is a request of its own, which costs part of the grant: at 0.3 Mb/s, a checkpoint of 267 kB of weights took 405 kB and 47 s (one live run, on a busy machine).

A gateway pays for all that its channels send, by the kernel's count: reports, roll calls, pings, handshakes and keepalives (transport/control_traffic.py). What it sends between generations is owed to the next. In a job of two workers and three steps, the pacers were charged 190 bytes more than the kernel sent in all.

Other workers have no pacer, so their gateways leave 1 kB/s of the ceiling for each (worker/core/send_rate.py). That figure is worked out from the pings of a worker in trouble, not measured. A pod of 128 gives up 0.1% of 1 Gb/s.

The limit: none of these messages waits. A late ping gets a live worker dropped, a save for a signal would queue behind reports, and a launch's first roll call is how it gets a grant. So they pass a ceiling of under twice the allowance, of which only half is set aside. So does a single burst that is worth more than an interval of the grant, such as a large job's roll call or the backlog for a new leader; a pacer carries at most an interval's debt.

A least ceiling for each job was built (41c5bd5c), and undone. Jobs for which a cap had no such room waited. A model that tested it found that it cut a job of 0.5.0, which names no least, to 3.2 B/s, and hung it. Nor did it end the bug: four waiting jobs sent 37 kb/s outside any grant, and a launch of six workers sent 3.3 times a ceiling of 128 kb/s for 2 s. The hang is worse than a few kB over a tiny cap.

A simpler one has now been kept. The cluster computes the least from a job's largest pod, so it holds for the jobs of any release, and no job's is zero. Shares stay equal, and no job waits for it:
a launch that would bring some job's share under its least is refused. No policy may grant less. A cap that is lowered under running jobs, or workers that join, can still leave less.

Tests: `test_an_upload_pays_for_what_the_kernel_sends_again`, `test_a_state_that_is_not_acknowledged_does_not_pile_up_in_the_givers_sockets`, `test_on_a_small_grant_nothing_is_asked_for_before_it_is_paid`, `test_the_reports_of_a_job_that_sends_nothing_else_are_paid_for`, `test_roll_calls_count_against_the_grant`, tests/worker/test_send_rate.py, and the last two of tests/controller/core/test_arrivals.py.
