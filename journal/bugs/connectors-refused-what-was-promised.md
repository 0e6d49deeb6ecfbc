# The connectors refused what was promised, or had run

Ids: T29, W5, C34. State: fixed.

A model found these, reading the manual against the promises and running [the table of scripts](../table-of-scripts.md).

| how it showed | cause | fix |
| --- | --- | --- |
| `accelerator.skip_first_batches` was refused | its loader was not the job's | the epoch's order leaves those batches out, and a checkpoint notes how many |
| An optimizer that was prepared late was refused, though 0.5.0 ran it on one worker, or if it was never stepped | the refusal was meant for a second training | it is allowed, and now saved, with its weights and any scheduler or object that came as late. A second training is still refused by name, and several workers refuse a second optimizer as 0.5.0 did |
| Accelerate refused a resize to or from one worker in a shuffled epoch | it gives the sampler a generator only for several | an epoch that is read again is shuffled as its bookmark shows that it was |
| A resized epoch was filled despite `drop_last` | an epoch's rest could not be empty | its short last round is not dealt, and an empty step ends it |
| At another batch size, a worker had no last batch | the rest was evened only for other workers | it is for another batch size too |
| Lightning refused to resize a sampler with state | the check of the order read it once more, and its state passed for one rank's | the state is put back after that check. One inside Lightning's wrapper counts as the whole order's |

Cost: a few numbers more in a checkpoint. A late optimizer's state is copied before each step. Neither was measured.

Tests: `tests/pytorch/test_accelerate_loader.py`, and `test_lightning_resizes_a_sampler_that_has_state`.
