# Transfers outside the exchange passed the grant

Ids: grants/9, grants/18, K30. State: partly fixed.

Models found these, by the kernel's counts. Under 6% loss an upload ran at 1.058 of its ceiling. After an outage of 4 s, a state for a replacement left at 1.46. A restart's download opened with a burst.

Only the exchange's sockets asked the kernel what it had sent. Uploads and relays now share `transport/metering.py`, which pays for retransmissions and keeps about a quantum in flight. Under a quantum of 32 kB, about 4 Mb/s, a download comes in ranges that are paid for first. Each range is a request of its own, which costs part of the grant: at 0.3 Mb/s, a checkpoint of 267 kB of weights took 405 kB and 47 s (one live run, on a busy machine).

The lead's reports and heartbeats are now charged to its pacer as they leave, so the exchange and uploads yield to them. They grow with the rate of steps, and were the only unpaid bytes that did. The job loses that much of a grant that binds; this was not timed.

Open: reports do not wait for the pacer, since a save for a signal would wait behind them. So they still pass a grant that is smaller than they are, as does the backlog that a new leader is sent. Roll calls, pings and the kernel's keepalives are not charged: a pacer lasts one generation and only gateways have one, while every worker calls its lead, also between generations. A launch's first roll call and request can never be within a grant, as they are how it gets one.

Tests: `test_an_upload_pays_for_what_the_kernel_sends_again`, `test_a_state_that_is_not_acknowledged_does_not_pile_up_in_the_givers_sockets`, `test_on_a_small_grant_nothing_is_asked_for_before_it_is_paid`, `test_the_reports_of_a_job_that_sends_nothing_else_are_paid_for`. Expected to fail: `test_roll_calls_count_against_the_grant`.
