# A resting job stood still for good if all of its awake ranks hung

Ids: mirror/8. State: fixed.

A model found it from outside. A hung rank was set aside only if another participant was left, though resting ranks count towards the quorum.
They now suffice. The hung ranks still hold later steps, so the others await those for 120 s, and then go back to the checkpoint.

Test: `test_they_go_on_if_all_that_are_awake_hang`.
