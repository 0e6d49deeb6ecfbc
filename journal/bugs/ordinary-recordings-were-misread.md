# Ordinary recordings were misread

Ids: inputs/3, inputs/12. State: fixed.

A model found it, testing from outside. A quoted heading, two joined files, a cell that reads `bits`, a remark with a quotation mark, or steps such as `1.000` silently gave other curves. Columns such as `global_step`, and
titles that name the columns, were refused.

The header was split by hand and the rows by `csv`, and a second header was dropped unread. Now `csv` reads both, and each header holds for the rows below it. Remarks go before parsing, an open quotation is refused, and
only known columns say which mark is decimal. An unknown column must be much nearer to an optional one's name to count as a slip.

Tests: `test_an_ordinary_table_is_read_as_a_plain_one`, `test_a_quotation_that_is_left_open_swallows_no_rows`.
