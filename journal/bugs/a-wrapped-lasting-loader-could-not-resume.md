# A wrapped loader with lasting processes could not resume

Ids: proof/3. State: partly fixed.

A model found it by reading, and then showed it with `Job`. A wrapper, such as a prefetcher, around a `DataLoader` with `persistent_workers` could not resume in the middle of any epoch
but the first: "the loader does not repeat the order". At an epoch's start it resumed, with another shuffle than an unbroken run's.

PyTorch draws the seed of lasting processes only when the loader first opens. In a relaunch that fell in the resumed epoch, and moved the generator from which the shuffle is drawn.

The job now opens such a loader once before it resumes, and leaves the script's generators as they were. Its processes' own generators are out of the job's reach, so they are seeded
anew, and the first batch is not compared with the checkpoint's if the samplers are PyTorch's. It is opened with nothing to load: a tester showed that the first form of this fix moved a sampler that counts its epochs.

Open: what those processes draw, such as an augmentation, then differs from an unbroken run's. The trainers now [ask such processes](a-trainers-lasting-loaders-draw-anew.md) for their generators; there was no time to do so
for a script's own wrapper. `test_a_wrapped_loaders_lasting_processes_draw_on` is expected to fail.

Tests: `test_opening_lasting_processes_for_a_resume_leaves_the_sampler_alone` and `test_a_wrapped_loader_whose_processes_last_resumes_with_the_same_samples` in tests/pytorch/test_loaders.py.
