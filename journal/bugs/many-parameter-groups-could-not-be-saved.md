# A job with many parameter groups could not be saved

Ids: none. State: fixed.

A model saw it once while testing second launches, and another confirmed it. With 1,500 groups under Adam, every rank but the lead failed at the first checkpoint: "a message of 1217617 bytes is over 1048576".

Each rank's own part holds its recipe, with every option of every group twice, and goes to the lead in one message. It is now deflated on the way. The stored format is the same.

Cost: deflating up to 256 KiB of `state` at each checkpoint; not measured.

Test: `test_a_job_with_thousands_of_parameter_groups_is_saved`.
