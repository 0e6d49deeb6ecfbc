# Some generators were not saved

Ids: job/12. State: fixed.

A model found it, testing from outside. A resume at 32 bits differed from an unbroken run if the dataset made its generator in `set_epoch`, or a module held one in a helper.

Generators were looked for once, and in modules at one level. The loader is now searched again after a `set_epoch` of the script's, and modules three levels deep. A generator
that is first made inside `__getitem__` or `forward` still does not exist when a resume would restore it: name it in `state`.

Test: `test_generators_made_in_set_epoch_or_held_by_a_helper_are_resumed`.
