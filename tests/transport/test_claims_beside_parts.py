"""A twinned step sends a tiny claim for each worker, and a save a part for each, on one link."""

import pytest

from cotune.transport.frames import Outbox
from tests.transport.test_frames import SEED, frame, read

WORKERS, PART_BYTES = 16, 6000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a part goes after every frame")
def test_a_steps_claims_do_not_wait_for_a_saves_parts():
    outbox, stream = Outbox(SEED), b""
    for rank in range(WORKERS):
        outbox.add_message(bytes(PART_BYTES), can_wait=True)
        outbox.add_frame(frame(rank, bytes(16)))
    while len(read(stream).frames) < WORKERS:
        stream += b"".join(outbox.take(1500))
    assert len(stream) < 3 * PART_BYTES
