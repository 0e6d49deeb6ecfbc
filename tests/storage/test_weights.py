import pytest

from cotune.core.errors import CotuneError
from cotune.storage.checkpoints.weights import HEADER, as_safetensors, model_file


@pytest.mark.parametrize(
    "header", [b"\xff", b"true", b"{}", b'{"state": []}', b"[" * 3000], ids=len
)
def test_a_foreign_header_gets_an_error_for_people(header):
    shard = as_safetensors({HEADER: {"dtype": "U8", "shape": [len(header)], "data": header}})
    with pytest.raises(CotuneError, match="header cannot be made out"):
        model_file([shard])
