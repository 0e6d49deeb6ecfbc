import re
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from cotune.cli import main

ROOT = Path(__file__).parents[1]
# conda-forge builds Python against old kernel headers, so it has none of these.
SOMETIMES_MISSING = re.compile(r"socket\.TCP_NOTSENT_LOWAT|os\.pidfd_open|pidfd_send_signal")


def test_the_source_uses_no_name_that_some_pythons_lack():
    sources = list((ROOT / "src").rglob("*.py"))
    assert sources
    assert not [path for path in sources if SOMETIMES_MISSING.search(path.read_text("utf-8"))]


def test_the_sdist_has_every_file_that_the_readme_names(tmp_path):
    pytest.importorskip("setuptools", "74.1")
    unwanted = shutil.ignore_patterns(".*", "*.egg-info", "__pycache__", "build", "runs")
    copy = shutil.copytree(ROOT, tmp_path / "copy", ignore=unwanted)
    build = "from setuptools.build_meta import build_sdist; build_sdist('..')"
    subprocess.run([sys.executable, "-c", build], cwd=copy, check=True, capture_output=True)
    with tarfile.open(next(tmp_path.glob("*.tar.gz"))) as sdist:
        packed = {name.partition("/")[2] for name in sdist.getnames()}
    # Without a header, a wheel is built with the slow kernels, and no error.
    assert {str(path.relative_to(ROOT)) for path in ROOT.glob("src/**/*.[ch]")} <= packed
    words = re.findall(r"\w[\w./-]*\w", (ROOT / "README.md").read_text("utf-8"))
    named = {word for word in words if (copy / word).is_file()}
    assert any(word.startswith("scenarios/") for word in named)
    assert named <= packed


def test_a_folder_that_may_not_be_written_is_named_without_a_traceback(monkeypatch, capsys):
    def refused(**_):
        raise PermissionError(13, "Permission denied", "/var/lib/cotune")

    monkeypatch.setattr(main, "app", refused)
    with pytest.raises(SystemExit, match="2"):
        main.main()
    assert "Permission denied: '/var/lib/cotune'" in capsys.readouterr().err
