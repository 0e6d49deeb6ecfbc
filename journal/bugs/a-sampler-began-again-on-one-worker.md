# A sampler began again between one worker and several

State: fixed.

A model found it with [the table of scripts](../table-of-scripts.md). Under Hugging Face or Accelerate, a sampler with its own generator went from two workers to one.
Between epochs, it silently gave the first epoch's order again. In mid-epoch the launch was refused, though the manual allows it.

A checkpoint knows a generator, and a part with a `state_dict`, by the path of attributes that leads to it. The libraries wrap a sampler only for several workers, so the paths differed, and those states were passed over.

At another number of workers, a trainer's bookmark now gets this launch's paths, where they differ only in the wrappers around the sampler (`with_own_paths`). The format is as it was.

Cost: a trainer unpacks a bookmark once more as it loads one. It was not measured.

Test: `test_a_sampler_goes_on_between_one_worker_and_several`.
