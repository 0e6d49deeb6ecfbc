# Ordinary recordings were misread

Ids: inputs/3, inputs/12, N14. State: fixed.

A model found it, testing from outside. A quoted heading, two joined files, a cell that reads `bits`, a remark with a quotation mark, or steps such as `1.000` silently gave other curves. Columns such as `global_step`, and
titles that name the columns, were refused.

The header was split by hand and the rows by `csv`, and a second header was dropped unread. Now `csv` reads both, and each header holds for the rows below it. Remarks go before parsing, an open quotation is refused, and
only known columns say which mark is decimal. An unknown column must be much nearer to an optional one's name to count as a slip.

A trainer's log was refused too, as its evaluations' rows have no loss; with `nan` there, the run was cut at the first. Such rows are now known by a result that most other rows lack, and are passed over. Any other `nan` ends a run only if
no sound loss follows. Empty losses at a run's end are still refused, as pandas saves a divergence so.

Tests: `test_a_log_is_read_whole_though_its_evaluations_have_no_loss`, `test_a_divergence_in_such_a_log_is_seen`, `test_an_ordinary_table_is_read_as_a_plain_one`, `test_a_quotation_that_is_left_open_swallows_no_rows`.
