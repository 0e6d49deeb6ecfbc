# A trainer's lasting loaders draw other numbers after a relaunch

Ids: recipes/2. State: partly fixed.

A model found it from outside. Under Lightning, with `persistent_workers` and `limit_train_batches` or two loaders, every relaunch in mid-epoch was refused if the data was augmented. The trainer wraps such
a loader, so the job cannot save its processes' generators. It now resumes with the same samples, as any wrapped loader does.

Open: the augmentation then differs from an unbroken run's, which left the weights 0.046 apart. And a lasting evaluation loader draws its seed only when it first opens, which it does again after a relaunch,
so dropout differs from then on. No fix was tried, for lack of time.

Tests: `test_lasting_loader_processes_draw_on_under_lightning` and `test_lasting_loader_processes_draw_on_under_hugging_face`, each with one case that is expected to fail.
