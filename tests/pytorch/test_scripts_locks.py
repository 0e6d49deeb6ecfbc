"""Closing any descriptor of a file drops all of a process's POSIX locks on it."""

import fcntl
import os
import subprocess
import sys

import pytest
from torch.utils.data import DataLoader, Dataset

from cotune.torch.checkpoint.data_identity import DataIdentity

TRY = "import fcntl, sys; fcntl.lockf(open(sys.argv[1], 'r+b'), fcntl.LOCK_EX | fcntl.LOCK_NB)"


class Named(Dataset):
    def __init__(self, path):
        self.path = path

    def __len__(self):
        return 8


def identity_of(path):
    return DataIdentity(DataLoader(Named(str(path))), (0, 1), None, None)


@pytest.mark.parametrize("names_folder", [False, True])
def test_the_check_of_a_dataset_leaves_its_files_locked(tmp_path, names_folder):
    (path := tmp_path / "rows.db").write_bytes(b"rows" * 50_000)
    os.utime(path, (0, 0))
    with path.open("r+b") as held:
        fcntl.lockf(held, fcntl.LOCK_EX)
        saved = identity_of(tmp_path if names_folder else path).state_dict()
        other = subprocess.run([sys.executable, "-c", TRY, path], capture_output=True)
    assert b"BlockingIOError" in other.stderr and saved["variant"]["paths"]
