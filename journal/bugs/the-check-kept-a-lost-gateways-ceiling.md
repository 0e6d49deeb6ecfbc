# The check kept a lost gateway's ceiling

Ids: inputs/1. State: fixed.

A model found it, testing from outside. After a gateway was killed, `cotune check` passed a pod that sent at 2.6 times its saved ceiling for 15 s.

A pod's allowance was the highest ceiling that any rank had ever last heard. Now the gateways of a new generation take the place of all earlier ones.

Test: `test_a_lost_gateways_ceiling_ends_with_its_generation`.
