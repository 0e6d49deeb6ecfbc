# Early votes told what was not yet known

Ids: K23, stream/11. State: fixed.

The model that built early votes noted the first; another found the second from outside. A worker that was alone in its pod voted before its backward pass. `grad_norm` was then a step old, and
`non_finite_ranks` left out a bad pod. If the pod then found that it must stop streaming, it withheld its digest while the others sent theirs, and the job died with "the workers' weights differ".

No early vote can know these things, so early votes are deleted. A pod now withholds its digest after a step only if all have heard why. One that finds a write by itself, as it settles, abstains
from the comparison.

Cost: a step with nothing to land on time waits again for half a round trip, and for the slower pod. With two other changes, early votes had taken [3 to 12%](../streaming-step.md) off small jobs' time.

Tests: `tests/pytorch/test_lone_pods.py`.
