# One tiny job made an idle link look slow

Ids: grants/12. State: fixed.

A model found it as a tester: beside a job with a gradient of 272 bytes, a large one opened streaming on an idle link of 100 Gb/s.

With no monitor, a link's capacity is worked out from the fleet's transfers, and the tiny job's were all round trip.

A crossing now lowers the estimate only if it took over 20 ms, and has so many bytes that it would on the fullest link. Any other can only
raise it. The cost: a fleet of small jobs learns nothing of a busy link from its own transfers.

Test: `test_a_small_jobs_round_trips_do_not_make_an_idle_link_look_slow`, in tests/tuning/test_search.py.
