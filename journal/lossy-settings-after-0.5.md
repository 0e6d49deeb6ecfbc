# What the fixes to lossy settings left

These are the checks after [the match changed its units](bugs/a-switch-changed-the-length-of-adams-steps.md), [rows were pooled by column](bugs/pooled-moments-froze-quiet-columns.md), and [jobs began to stop streaming](bugs/streaming-harmed-models-unlike-the-corpus.md). No constant changed after them.

## The corpus

Real training on two emulated pods at 0.35 bits, in percent above exact training, at two seeds: `benchmarks/final_loss.py --way streamed`.

| | deliveries | denoiser | lstm-lm | ratings | student | tiny-lm |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 0.0 | -0.2 | 0.9 | 0.3 | 0.8 | -0.4 |
| now | -0.7 | 0.0 | 0.9 | 0.2 | **2.6** | 0.0 |
| its limit | 2.5 | 4.1 | 2.0 | 2.2 | 5.2 | 2.0 |

So `student` is worse, as [an early trial](streaming-coder.md) had suggested. The other seen models, and more pods, were not run.

## The headline fleet (K4)

It needs 32 cores, and was not run. Emulated in the same way at seeds 59 and 60, its six models ended 0.0 to 1.1% high, with `next-item` the worst. That does not show that a live run stays within 2%.

## Two tables (K3)

On twelve emulated seeds, 0.5.0 ended 0.4 ± 1.0% below exact training, and 6.0% above at worst. It now ends 1.5 ± 0.7% below, and 1.2% above at worst.
Live, the finder's four seeds ended at 4.1, -2.2, 2.4 and -2.3%. So the mean is within the tolerance, and single runs are not.

## Which jobs no longer stream

- Of 27 models of the corpus, watched for their first 100 or 150 steps, only `mixer-cloth` stops. Its clips read 0.155. Whether streaming harmed it was not measured.
- The tester's clipped classifier, task heads and uncentred BatchNorm stop. Its job with a `LambdaLR` never begins.
- Of the earlier tester's twelve scripts, four stream throughout. The other eight sum, as an unshuffled loader has needed `iid_data=True` since 0.5.0. Seven of them ran with that too, streamed over nine tenths of their steps, and passed.
  Without it they now sum at 16 bits, and one on three pods then overran its timeout of 120 s.

## Two scripts that now time out

Both were written against a job that sent under 2 bits a value, and their timeouts assume that. No right fix brings those bits back.

- **`optimizer_global_state`** gives 100 steps 120 s, on three pods at 2 Mb/s. Its loader is not shuffled, so it may not stream, and a tolerance [no longer allows a coded sum](bugs/the-same-consent-bought-fewer-bits.md).
  Its model, under SGD, packs a pod's own sum into 5.3 bits, but the merged one crosses too. A step takes 1.24 s, and 97% of that is the spine. Only speed work on sums of three pods would shorten it.
- **`batchnorm_statistics_miss_the_settled_weights`** gives 500 steps 200 s, at 400 kb/s. Streaming is what harmed it, and at 16 bits a step takes over 0.4 s.
  Summing only its last steps might mend the final statistics, but every evaluation and checkpoint before them would keep wrong ones. That was not built.
  A copy with 600 s for each run passed, at 0.3, 0.1 and 0.0% above DDP.

Two more are void, as rehearsals take 32 steps. **`rate_of_zero_never_holds_still`** needs streaming by step 25, and a copy with a pin passed. The jobs of **`family_reopens_diverged_setting`** have 16 steps.

These tests stand in for the four, and each really streams. The first three run the scripts' recipes on emulated pods.

- `test_such_an_optimizer_takes_every_step_on_three_pods`
- `test_running_statistics_fit_the_final_weights_of_a_job_that_has_streamed`, which ends 3.1% high with its guard off
- `test_a_bias_whose_scheduled_rate_is_zero_rests_at_the_fewest_tolerated_bits`, which swings by 0.002 with its fix off
- `test_no_rehearsal_leads_a_job_to_where_a_relative_diverged`, which gives the real controller and tuner made-up steps
