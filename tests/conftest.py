import os

import pytest
from hypothesis import settings

# Sums must come out as in a worker, which has one thread; and on a busy machine more only spin.
os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")

settings.register_profile("seeded", derandomize=True, deadline=None, max_examples=50, database=None)
settings.load_profile("seeded")


def pytest_collection_modifyitems(items):
    """The cluster that tests share takes half a core while it idles, so it starts last."""
    items.sort(key=lambda item: "cotune" in item.fixturenames)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_teardown(item):
    """A passed test's folder is removed. An empty one keeps later tests from getting its path."""
    folder = item.funcargs.get("tmp_path")
    try:
        return (yield)
    finally:
        if folder:
            folder.mkdir(exist_ok=True)
