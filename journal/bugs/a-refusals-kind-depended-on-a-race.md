# A refusal's kind depended on a race

Ids: none. State: fixed.

A model found it while running the script of an earlier bug again. When all ranks refuse a checkpoint, one that heard of another's refusal before it came to its own raised `CotuneError`, and the others
`InputError`. A script that catches the second worked only sometimes.

The message that ends a job carried only the text. It now says whether the input was refused, and every rank then raises `InputError`. That costs nothing.

Test: `test_one_ranks_refusal_is_an_input_error_on_all` in tests/worker/test_alone.py.
