# A sharded pod's workers drew apart while it mirrored

Ids: mirror/1 and shapes/4. State: fixed. A model found them, testing from outside.

A mirrored pass seeded every generator by its batch's place. Under FSDP2 a model that drops layers at random then gathered halves of different layers: 128 of 160 passes were wrong, with no error, or the job hung.

At a step's first pass, a sharded pod's workers now compare their generators. Those that all hold alike are seeded by the row of the batch, as they would draw alike under stock. The others still go by the place.
One seed for all of a pod's generators was the simpler choice, but gives ranks that are seeded apart the same noise. Comparing with the lead's generators at the start fails for a script that seeds by pod.

Cost: one small gather inside the pod in each mirrored step under FSDP2. Its time was not measured.

Lanes were also matched by the machines' sizes, to suit cotune's own sum. FSDP2 sums in the order of its ranks, so pods of `2+1 / 1+2` got different bits and stopped mirroring. A sharded model's lanes now follow the ranks.

Test: `test_a_sharded_pods_workers_draw_alike_where_their_script_does` in `tests/pytorch/test_one_pods_tally.py`.
