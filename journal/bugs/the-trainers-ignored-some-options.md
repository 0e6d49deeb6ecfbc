# The trainers ignored some options and overrides

Ids: none. State: fixed.

A model found these by reading the stock loops beside ours. Each gave another model with no error.

| what | now |
| --- | --- |
| a Lightning step that returns `None`, or a Hugging Face one with no backward pass, left the others' gradients too large | it keeps its share of the mean |
| a precision plugin's or module's own clipping was not called | it is called |
| `broadcast_buffers=False`, under either trainer, was ignored | refused once a buffer differs between workers; harmless until then |
| Hugging Face clips by the gradients of all parameters, and the job sums only the optimizer's | refused if another parameter has a gradient |
| `should_epoch_stop` between micro-batches, and a Lightning batch that is `None`; stock carries a gradient into a later step | refused |
| a strategy's or plugin's own backward pass, update or DDP wrapper; parameters that DDP is told to leave alone; DDP's `init_sync`, `process_group`, `device_mesh` and `mixed_precision` | refused |
| a hook that changes `gradient_clip_algorithm` | refused |

Tests: in `tests/pytorch/test_lightning_like_stock.py` and `test_transformers_like_stock.py`, by those names.
