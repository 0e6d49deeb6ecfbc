import pytest

from cotune.core.errors import InputError
from cotune.lab.scenario.recording_csv import read_recording


def joined(folder, top):
    rows = ("".join(f"{bits},1,{step},{4 - step}\n" for step in range(3)) for bits in (32, 8))
    text = top.join(f"bits,accumulation,step,loss\n{each}" for each in rows)
    (folder / "r.csv").write_text(text)
    return read_recording(folder / "r.csv").runs


@pytest.mark.parametrize("top", ["\ufeff", "My run\n", "\ufeffRun 2, at 8 bits\n\n", "Run,,,\n"])
def test_a_later_part_may_have_a_mark_or_a_title(tmp_path, top):
    assert repr(joined(tmp_path, top)) == repr(joined(tmp_path, ""))


@pytest.mark.parametrize("last_row", ["32,1,x,1\n", "32,1\n", "x32,1,3,1\n"])
def test_a_damaged_last_row_is_not_taken_for_a_title(tmp_path, last_row):
    with pytest.raises(InputError, match="line 5"):
        joined(tmp_path, last_row)
