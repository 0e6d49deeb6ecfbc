import subprocess
import sys

import pytest

PROBE = """
import sys
from cotune.lab.testbed import network, sandbox, shaping
try:
    sandbox.enter()
    network.Network(1, shaping.LinkShape(1e6))
except sandbox.NoNamespaces as why:
    print(why)
"""


@pytest.fixture(scope="session")
def namespaces():
    probe = subprocess.run(
        [sys.executable, "-c", PROBE], capture_output=True, text=True, check=True
    )
    if probe.stdout:
        pytest.skip(probe.stdout.strip())
