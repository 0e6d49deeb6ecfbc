"""A trial's copy of the process changes nothing that outlives it."""

import os

import numpy as np
import pytest

from cotune.torch.data import dry_run

CHANGES = {
    "rename": lambda path, mapped: path.rename(path.with_suffix(".done")),
    "delete": lambda path, mapped: os.unlink(path),
    "overwrite": lambda path, mapped: path.write_bytes(b"other"),
    "write to its map": lambda path, mapped: mapped.fill(0),
}


@pytest.mark.filterwarnings("ignore:.*fork")
@pytest.mark.parametrize("change", CHANGES)
def test_a_copy_that_would_change_a_file_fails_first(tmp_path, change):
    (path := tmp_path / "sample").write_bytes(b"bytes")
    mapped = np.memmap(path, mode="r+")
    if (code := dry_run.fork(patience_s=60)) is None:
        CHANGES[change](path, mapped)
        dry_run.leave(0)
    assert path.read_bytes() == b"bytes"
    assert code != 0
