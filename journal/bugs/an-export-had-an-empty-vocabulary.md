# An export opened with an empty vocabulary

Ids: clients/9. State: fixed.

A model found it from outside: with the tokenizer only in the collator, a pipeline gave every sentence the same score.

The trainer looked only at `processing_class`, and transformers makes a tokenizer with no words from `config.json`. The tokenizer is now chosen as `save_model` chooses it. Any export that has none, also of an older checkpoint, gets a `tokenizer.json` on which loading fails with the remedy. A model whose tokenizer needs no file must now be given it too.

Tests: `test_an_export_has_the_collators_tokenizer` and `test_an_export_with_no_tokenizer_gives_no_empty_one_and_spares_the_scripts` in `tests/pytorch/test_pretrained.py`.

A model that tested this fix (upkeep3/4) found that the failing file outranks a `vocab.txt`. It is now left out if the folder has a vocabulary (`test_an_export_hides_no_vocabulary_that_lies_in_its_folder`). One that is copied there later stays hidden, with that file's error, until the file is deleted.
