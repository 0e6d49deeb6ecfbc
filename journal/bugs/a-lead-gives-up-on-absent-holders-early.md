# A lead gives up on absent holders early

Ids: the explorer's seeds 9171, 9101 and 9323 (the last with `--patient --rank-state`). State: open. A model found them, in 200 schedules.

**Steps are lost** (9171). Rank 0 died, and the launcher started it and another rank again, though that rank's process lived and was its streaming pod's last. The new process reached the new lead first, and the job went back 0.1 s before the holder answered.
A lead waits for a predecessor only if it knows that one's door, and a new one knows none. It could wait some seconds whenever a pod lacks its state, and let any holder reclaim its rank. That was not built, as there was no time to test it.

**A step is only stashed** (9101, 9323). A lead that cannot reach a streaming pod, or a rank with `state`, releases its signalled workers after 5 to 10 s. The rest of the grace might have sufficed for a save. No step is lost.

Tests, expected to fail, in `tests/lab/explorer/test_open_bugs.py`: `test_a_new_rank_0_waits_for_a_pods_last_worker_whose_rank_was_started_again` and `test_a_signalled_pod_uses_all_of_its_grace_to_wait_for_a_cut_to_heal`.
