# A wrapped loader with lasting processes could not resume

Ids: proof/3, K15. State: fixed.

A model found it by reading, and then showed it with `Job`. A wrapper, such as a prefetcher, around a `DataLoader` with `persistent_workers` could not resume in the middle of any epoch
but the first: "the loader does not repeat the order". At an epoch's start it resumed, with another shuffle than an unbroken run's.

PyTorch draws the seed of lasting processes only when the loader first opens. In a relaunch that fell in the resumed epoch, and moved the generator from which the shuffle is drawn.

The job now opens such a loader once before it resumes, and leaves the script's generators as they were. Its processes may be seeded
anew, so the first batch is not compared with the checkpoint's if the samplers are PyTorch's. It is opened with nothing to load: a tester showed that the first form of this fix moved a sampler that counts its epochs.

What those processes drew, such as an augmentation, still differed from an unbroken run's. As [under the trainers](a-trainers-lasting-loaders-draw-anew.md), the job now asks them for their generators when the wrapper's epoch ends, and a resume gives those back.
On a cluster, a plain wrapper and one with a thread for each epoch then saw their unbroken runs' batches, through a signal between epochs and one in mid-epoch. With the thread, that held in 4 of 4 resumes without a shuffle, and in 1 of 2 with one.
That was not traced at the time. A model later forced one cause in a test: the order has its generators only during a read, and a thread that `__iter__` starts may draw the shuffle between the opening and the first read. If opening a loader starts a thread, the first batch is now read within the opening.
`test_a_thread_draws_its_shuffle_from_the_generator_as_the_epoch_found_it` shows it. The run on a cluster was not repeated, so another cause is not ruled out.

Cost, not measured: a round trip to each process at an epoch's end, and two sets of their generators in a bookmark. A wrapper's thread that does not end is waited for once, for 2 s.

That cannot be done for a wrapper that leaves its loader in mid-reading, or reads it in a thread that outlasts the epoch. Answers come through the queue that carries the batches, so asking would take batches that the wrapper may yet wait for, and hang a job that had no fault.
Such processes are not asked. The job warns at the first epoch's end, and refuses a later resume unless the owner has passed `data_order`. Refusing at that first sight would end jobs that never resume.
`test_a_resume_is_refused_if_a_wrapper_has_kept_them_from_being_asked` shows it.

Tests: `test_a_wrapped_loaders_lasting_processes_draw_on` and the two after it, `test_opening_lasting_processes_for_a_resume_leaves_the_sampler_alone` and `test_a_wrapped_loader_whose_processes_last_resumes_with_the_same_samples` in tests/pytorch/test_loaders.py.
