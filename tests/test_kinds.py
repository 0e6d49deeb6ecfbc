import ast
from pathlib import Path

import msgspec
import pytest

from cotune.core.configuration import LANDINGS, Setting
from cotune.core.kinds import KINDS, STREAMED, SUMMED

SOURCE = Path(__file__).parents[1] / "src/cotune"
# The first two define the kinds. A codec's streams are those of its symbols.
EXEMPT = "core/kinds.py", "core/configuration.py", "codecs/bounded/"
NAMES = {kind.name.upper() for kind in KINDS}


def branches(text):
    """The lines that name a kind, other than as a key in a table of them all."""
    nodes, keys = list(ast.walk(ast.parse(text))), set()
    for table in (node for node in nodes if isinstance(node, ast.Dict)):
        if {getattr(key, "id", None) for key in table.keys} == NAMES:
            keys.update(table.keys)
    for node in nodes:
        is_named = isinstance(node, ast.Name) and node.id in NAMES and node not in keys
        is_asked = isinstance(node, ast.Attribute) and node.attr in {"streams", *NAMES}
        by_name = isinstance(node, ast.Compare) and ast.unparse(node.left).endswith("kind.name")
        if is_named or is_asked or by_name:
            yield node.lineno


def test_the_library_asks_for_a_fact_and_never_for_a_kind():
    files = {str(path.relative_to(SOURCE)): path for path in SOURCE.rglob("*.py")}
    texts = {name: path.read_text() for name, path in files.items() if not name.startswith(EXEMPT)}
    words = ".streams", "kind.name", *NAMES
    suspects = {name: text for name, text in texts.items() if any(it in text for it in words)}
    assert suspects
    assert not [f"{name}:{line}" for name, text in suspects.items() for line in branches(text)]


@pytest.mark.parametrize(
    "text",
    [
        "a if setting.streams else b",
        "setting.kind is STREAMED",
        "setting.kind != kinds.SUMMED",
        "setting.kind.name == 'summed'",
        "{STREAMED: a}.get(setting.kind, b)",
    ],
)
def test_a_branch_on_the_kind_is_found(text):
    assert list(branches(text)) == [1]


def test_a_setting_has_its_kind():
    assert {Setting(0.5, 1, landing=each).kind for each in LANDINGS} == {STREAMED}
    assert Setting(8, 1, local_steps=4).kind is STREAMED
    sums = [Setting(bits, 1) for bits in (32, 16, 8)]
    assert [(it.kind, it.can_harm) for it in sums] == [(SUMMED, it.bits == 8) for it in sums]
    assert Setting(32, 1, landing="late").can_harm


# As 0.5.1 wrote them.
WRITTEN = {
    b'[32.0,1,1,"","",0.0]': Setting(32.0, 1),
    b'[2.7,2,1,"","cautious",0.25]': Setting(2.7, 2),
    b'[0.5,1,1,"split","",0.0]': Setting(0.5, 1, landing="split"),
    b'[8.0,1,4,"","",0.0]': Setting(8.0, 1, 4),
}


def test_settings_are_written_as_0_5_1_wrote_them():
    for data, setting in WRITTEN.items():
        assert msgspec.json.encode(setting) == data
        assert msgspec.json.decode(data, type=Setting) == setting


@pytest.mark.parametrize("form", [msgspec.json, msgspec.msgpack])
def test_a_later_kind_is_refused_as_a_landing_but_would_be_lost_as_a_field(form):
    with pytest.raises(msgspec.ValidationError, match="later-kind"):
        form.decode(form.encode([32, 1, 1, "later-kind"]), type=Setting)
    longer = form.encode([32, 1, 1, "", "", 0, "later-kind"])
    assert form.decode(longer, type=Setting) == Setting(32, 1)
    assert len(Setting.__struct_fields__) == 6
