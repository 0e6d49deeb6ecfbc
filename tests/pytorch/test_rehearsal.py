"""A trial's copy of the process changes nothing that outlives it."""

import ctypes
import os
import socket

import numpy as np
import pytest

from cotune.torch.data import rehearsal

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
    if (code := rehearsal.fork(patience_s=60)) is None:
        CHANGES[change](path, mapped)
        rehearsal.leave(0)
    assert path.read_bytes() == b"bytes"
    assert code != 0


@pytest.mark.filterwarnings("ignore:.*fork")
def test_native_code_in_a_copy_that_reads_a_stream_can_only_read_files(tmp_path):
    (path := tmp_path / "sample").write_bytes(b"bytes")
    libc, name = ctypes.CDLL(None), os.fsencode(path)
    if (code := rehearsal.fork(patience_s=60)) is None:
        rehearsal.consume_nothing()
        refused = libc.socket(socket.AF_INET, socket.SOCK_STREAM, 0), libc.open(name, os.O_RDWR)
        rehearsal.leave(7 if max(refused) < 0 <= libc.open(name, os.O_RDONLY) else 8)
    assert code == 7
