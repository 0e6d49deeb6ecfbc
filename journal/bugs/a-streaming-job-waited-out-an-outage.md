# A streaming job waited out an outage of the controllers

Ids: record/3. State: fixed.

A model found it, testing from outside. A streaming job that was to go back to one model stood still for 44 to 50 s of a 40 s outage.

Going back takes a new generation, which only a controller can begin, and the lead ended the old one without looking for a controller.

With no leader, the lead now ends no generation that could go on. It reports a summed version as missed, so that it is deferred. Pods that
need one model stream on, and settle at every step, before the script can write to the weights again.

Cost: those steps send what settling does. If the leader vanishes within the generation's last step, or silently in the 6 s before, the job still waits for it.

Test: `test_a_generation_that_is_due_to_end_trains_on_while_no_controller_could_begin_the_next` in `tests/lab/explorer/test_ways_out.py`.
For what is left, `test_a_job_that_must_stop_streaming_trains_on_though_its_leader_has_just_vanished` is expected to fail. Waiting for a heartbeat first was rejected, as it would keep every such job at a harmful setting for longer.
