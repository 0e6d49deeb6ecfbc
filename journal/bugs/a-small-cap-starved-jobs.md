# A small cap starved jobs, or was passed

Ids: grants/5, grants/6. State: fixed.

A model found it, testing from outside. Under `fleet_cap = "10 Mb/s"` on a link of 100 Gb/s, a second job never started, and three running jobs were granted 30 Mb/s.

No ceiling could fall below a ten-thousandth of the link, which was the whole cap. The least ceiling is now that share of the link or the cap, whichever is less. It cost nothing.

Tests: the two `..._a_cap_that_is_a_sliver_of_the_link` in tests/controller/core/test_links.py.
