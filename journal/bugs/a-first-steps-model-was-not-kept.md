# A model that met its target before any average was not kept

Id: K15, against X19. State: fixed. A model found it, by the audit's seed 7302.

**How it showed.** A streaming job whose script claimed its target after step 1 ended with the weights of step 2.

**Cause.** The step that carries the claim holds only an average still, and the first step has none.

**Fix.** Where an average is due and has not begun, that step begins one at the judged weights, before anything lands.

**Cost.** One copy of the weights in that step, which the average would have taken anyway. It was not measured.

**Test.** `test_a_job_that_meets_its_target_in_its_first_step_ends_with_that_model`.
