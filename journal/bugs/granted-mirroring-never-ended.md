# Mirroring that a term had opened never ended

Ids: upkeep/1. State: fixed. A model found it, testing the operator's tools.

The lead ended mirroring only if the script's own spec could mirror. A job with no twins that got `mirror=true` from its ticket or an operator so took wrong steps to its end, at a loss of 0.43 for 0.22.

The lead now also goes by the kind of the step that failed its check. It likewise keeps shares even where the terms ask for that, and not only where the script does.

Test: `test_mirroring_that_an_operator_has_allowed_ends_when_its_checks_fail` in `tests/pytorch/test_one_pods_tally.py`.
