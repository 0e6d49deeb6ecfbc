# Unlike pods were missed, and like pods were accused

Ids: K16, N12, N13. State: fixed.

Pods that hold different kinds of data end 2 to 18% above exact training if they stream. [A detector](../unlike-pods.md) watched their gradients for that, and models found it wrong in both directions.

- K16: it needed about 50 steps, by which a short job was harmed. A rule kept jobs of under 400 steps from streaming, but missed one that its script stopped early, and one whose dealt batches alternate by kind.
- N12: it tripped on well-mixed data. Nine of twelve `next-item` jobs of the headline fleet fell to 16 bits, and took 84 to 123 s in place of about 30. Its limit had been chosen on the runs that judged it.
- N13: the log advised `tolerance=0.02` to jobs that the 400-step rule then kept from streaming.

The cause was a guess. Now a job streams only on a stock shuffle that all workers share, or on its owner's word: `iid_data=True`, `pin` or `min_bits`. The detector and the 400-step rule are deleted.
The controller knows of the word, so no trial or evidence can stand in for it. The log and `explain` get their advice from the same fields, and name all the options that are missing.

Cost: a job on a stream, on its own sampler or on its own split sums until its owner adds one option. A wrong word is not caught.

Tests: `tests/pytorch/test_unlike_pods.py`. `test_only_a_stock_shuffle_or_the_owners_word_lets_a_job_stream` is for K16, `test_mixed_data_streams_on_however_its_gradients_lean` for N12, and
`test_what_is_advised_is_all_that_a_job_needs_to_stream` for N13.
