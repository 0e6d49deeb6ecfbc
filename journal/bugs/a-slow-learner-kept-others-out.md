# A slow learner kept sound replicas out

Ids: upkeep2/2. State: fixed.

A model found it from outside. One of five replicas rejoined on a disk whose syncs took 250 ms. Two sound ones then restarted, and nobody led. etcd admits one learner at a time, and a replica waited with no limit for any that said `starting`.

It now puts that learner out after 8 s. Its patience doubles each time that its own learner does not get through, so two replicas that both need longer do not put each other out for good.

Cost: a slow replica begins its copy again when another restarts. Test: `test_a_learner_that_never_catches_up_gives_way`.
