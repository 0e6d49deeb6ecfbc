import os

import pytest
from hypothesis import settings

# Sums must come out as in a worker, which has one thread; and on a busy machine more only spin.
os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")

settings.register_profile("seeded", derandomize=True, deadline=None, max_examples=50, database=None)
settings.load_profile("seeded")

# What CI's machine may lack, and .ci/run cannot install. The last is of a model hub.
EXCUSED_SKIPS = "no IPv6 here", "user namespaces are turned off", "CAP_NET_ADMIN", "cannot load "


def pytest_addoption(parser):
    parser.addoption("--no-skips", action="store_true", help="fail a skip that is not excused")


def fail_skip(report, config):
    is_skipped = report.skipped and not hasattr(report, "wasxfail")
    if is_skipped and config.getoption("--no-skips"):
        why = report.longrepr[-1]
        if not any(excuse in why for excuse in EXCUSED_SKIPS):
            report.outcome, report.longrepr = "failed", f"CI must run this. {why}"
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    return fail_skip((yield), item.config)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report(collector):
    return fail_skip((yield), collector.config)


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
