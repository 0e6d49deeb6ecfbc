"""Runs the summing coders' kernels on odd gradients and damaged payloads, under ASan and UBSan.

    python rigs/sanitise.py [CASES]

It builds them in a copy of the source, where each working array is an allocation of its own.
"""

import os
import shutil
import subprocess
import sys
import sysconfig
import tempfile
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[1]
FLAGS = "-O1 -g -w -shared -fPIC -fsanitize=address,undefined -fno-sanitize-recover=all"
CHECKS = """
from cotune.codecs.bounded import kernels
from tests.codecs import test_lossless as lossless
from tests.codecs.bounded import test_kernels as checks
import pytest

assert kernels.BUILDS and all({folder!r} in each.__file__ for each in kernels.BUILDS.values())
for name in kernels.BUILDS:
    with pytest.MonkeyPatch.context() as patch:
        checks.test_every_build_decodes_what_any_sent_to_the_same_bits(patch, name, {cases})
    with pytest.MonkeyPatch.context() as patch:
        checks.test_a_sum_that_the_sender_begins_has_the_bits_of_a_receivers(patch, name, {cases})
checks.test_damage_behind_a_sound_checksum_is_refused_or_decoded_alike({cases})
assert {folder!r} in lossless.packer.join.__self__.__file__
for kind in lossless.MATRICES:
    lossless.test_a_reader_with_no_past_gets_back_every_bit(kind, True)
for kind in "low rank", "empty lines", "any size":
    lossless.test_a_damaged_payload_never_gives_other_values(kind, {cases})
print("No fault in", *kernels.BUILDS)
"""


def build(folder):
    shutil.copytree(ROOT / "src", Path(folder, "src"), ignore=shutil.ignore_patterns("*.so"))
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())
    for module in project["tool"]["setuptools"]["ext-modules"]:
        if {"bounded", "lossless"} & {*module["name"].split(".")}:
            (source,), include = module["sources"], sysconfig.get_path("include")
            flags = [*module["extra-compile-args"], *FLAGS.split(), "-DLARGEST_REGION=0"]
            out = Path(source).with_suffix(".abi3.so")
            command = ["gcc", *flags, "-I", include, source, "-o", out, "-lm"]
            subprocess.run(command, cwd=folder, check=True)


def main(cases="1000"):
    runtime = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip()
    with tempfile.TemporaryDirectory() as folder:
        build(folder)
        # Python itself frees little at its exit.
        environment = os.environ | {"LD_PRELOAD": runtime, "ASAN_OPTIONS": "detect_leaks=0"}
        environment |= {"PYTHONMALLOC": "malloc", "PYTHONPATH": f"{folder}/src"}
        command = [sys.executable, "-c", CHECKS.format(folder=folder, cases=int(cases))]
        sys.exit(subprocess.run(command, cwd=ROOT, env=environment).returncode)


if __name__ == "__main__":
    main(*sys.argv[1:])
