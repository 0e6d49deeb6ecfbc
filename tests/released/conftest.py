"""Each module names its release's pack as `PACK`."""

import shutil

import pytest

from tests.released.commands import Commands, unpack


@pytest.fixture(scope="module")
def old(request, tmp_path_factory):
    unpack(request.module.PACK, folder := tmp_path_factory.mktemp("released"))
    yield folder
    shutil.rmtree(folder)


@pytest.fixture(scope="module")
def cluster(old):
    with Commands(old / "cluster") as cluster:
        yield cluster
