# Repeating a helper's `set_epoch` did harm

Ids: retry2/1, retry2/2, retry2/3, final/1. State: fixed.

A model found these as a tester, in the fix that made a Lightning relaunch [repeat calls to collate functions and transforms](lightnings-relaunch-told-the-data-too-little.md).

- A `set_epoch` that is a class method raised `TypeError` with no fault, as the listener took it for an object's. Such a helper is no longer listened to.
- A collate function halved a number in each epoch, and the script saved that number itself. The relaunch restored it, and then repeated the calls on top. A helper is now left alone if its calls changed only numbers, and those
  already are as the last call left them. If they are not, it is told of every epoch, where only the last had been repeated.
- A log of `set_epoch` calls that was saved before it had a field for generators' twists did not load. That field now has a default.

Another tester's script moved that number after each batch too, and restored it. The relaunch repeated `set_epoch` over it (final/1). Under [the data contract](../data-contract.md) no call is repeated: such a helper is restored by its
`state_dict`, and without one it is refused before the first step.

Tests: `test_a_collate_function_keeps_what_the_hooks_have_made_of_its_state`, and the first of `tests/pytorch/test_lightning_data.py`.
