# Users' text was obeyed, and bad input gave tracebacks

Ids: inputs/11, inputs/14. State: fixed.

A model found both, testing from outside. `status` and `explain` printed the escape codes in a job's error, and `:a:` in a name became an emoji. Both consoles now print all text with such characters spelled out.

A dangling link in a history, a file given as `--out`, and a recording with one accumulation each ended in a traceback and exit status 1, which means a breach. Any error of the system now exits 2 with its message, and such a recording is taken.

Tests: `tests/test_command.py`, and `test_a_file_that_cannot_be_opened_is_refused_by_name`.
