from types import SimpleNamespace

from cotune.cluster import room


def test_a_small_file_system_for_blocks_keeps_its_own_share_free(tmp_path, monkeypatch):
    blocks = tmp_path / "data"
    sizes = {tmp_path: 1 << 40, blocks: 20 << 20}
    monkeypatch.setattr(
        room.shutil, "disk_usage", lambda it: SimpleNamespace(total=sizes[it], free=sizes[it])
    )
    assert room.Room(tmp_path, blocks).takes(10 << 20)
