"""A place in the data that 0.4.0 saved resumes in its order, or is refused with a way to go on."""

import json
import tarfile
from pathlib import Path

import pytest

from cotune.core.errors import InputError
from tests.released.data_positions import CASES, SAVED_AFTER, run

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
# What each must now pass as `data_order`. With "any", the order is another.
WORDS = {"by-epoch": "epoch", "builds-on": "any", "in-place": "any"}
# That release has no usable state of these loaders.
UNSAVED = "job-corpus", "job-named-corpus-10"


@pytest.fixture(scope="module")
def exports(tmp_path_factory):
    with tarfile.open(Path(__file__).with_name("data-0.4.0.tar.xz")) as archive:
        archive.extractall(folder := tmp_path_factory.mktemp("exports"), filter="data")
    return folder


@pytest.mark.parametrize("step", SAVED_AFTER)
@pytest.mark.parametrize(("host", "kind"), CASES)
def test_it_goes_on_as_that_release_did_or_says_what_to_pass(exports, host, kind, step):
    folder = exports / f"{host}-{kind}-{step}"
    rest = json.loads((folder / "rest.json").read_text())
    word = "any" if folder.name.startswith(UNSAVED) else WORDS.get(kind)
    for too_little in [None, "epoch"][: [None, "epoch", "any"].index(word)]:
        with pytest.raises(InputError, match="data_order="):
            run(host, kind, folder, data_order=too_little)
    seen = run(host, kind, folder, data_order=word)
    assert len(seen) == len(rest) if word == "any" else seen == rest
