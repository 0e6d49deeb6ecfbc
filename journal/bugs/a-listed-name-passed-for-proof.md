# A listed name passed for a whole, safe copy

Ids: D1, D3, admin/13. State: fixed.

Models found these. Earlier checkpoints were deleted while every copy of the newest was damaged. A repeated `cancel` was confirmed by a record that one
pod held. An S3 listing that broke off counted as empty. A worker whose upload had failed could delete that step after others had saved it.

The collector now asks for held copies before it deletes, and reads an ended job's only checkpoint whole. It puts a record again before it confirms a command.
A listing must be a whole document. A worker deletes nothing up to a filed record's step.

Left: damage that no read has met passes while a job keeps several checkpoints. Spared checkpoints leave the record, so `explain` does not list them.
A worker's delete is not barred between an acknowledgement and its filing.

Cost: a listing for each trim, and one read for each archived job. Time was not measured.

Tests: `tests/cluster/store/test_collecting.py`, `tests/storage/test_answers.py`.
