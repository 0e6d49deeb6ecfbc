# Hugging Face refused a relaunch on one worker in mid-epoch

Ids: loops2/10. State: fixed.

A model found it from outside. With a plain indexed dataset, two workers' checkpoint was refused by one: "split the data 2 ways, not 1". Accelerate does not shard a single process's loader, and the job took any such loader
for one that the script had split. One process's indexed loader now counts as whole. On a cluster, each of 48 samples was then trained on once in each epoch.

Cost: none.

Test: `test_one_worker_ends_an_epoch_that_two_began_under_hugging_face`.
