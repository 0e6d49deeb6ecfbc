import contextlib

import pytest
from hypothesis import given
from hypothesis import strategies as st

from cotune.core.configuration import Stamp
from cotune.core.labels import Kind, Label
from cotune.transport.frames import BadFrame, Frame, Outbox, Reader

STAMP = Stamp(3, 1 << 40, 2, 7)
SEED = 5


class Sink:
    def __init__(self):
        self.frames, self.messages = [], []

    def place(self, stamp, label, size):
        return memoryview(bytearray(size))

    def on_frame(self, stamp, label, payload):
        self.frames.append((stamp, label.chunk, bytes(payload)))

    def on_message(self, message):
        self.messages.append(message)


def frame(chunk, payload):
    return Frame(STAMP, Label(Kind.ENCODED, 1, 2, chunk), memoryview(payload), SEED)


def read(stream, size=1 << 20, seed=SEED):
    sink = Sink()
    reader = Reader(seed, sink)
    for start in range(0, len(stream), size):
        reader.feed(memoryview(stream[start : start + size]))
    return sink


@given(
    payloads=st.lists(st.binary(max_size=400), max_size=5),
    messages=st.lists(st.binary(max_size=200), max_size=5),
    write_size=st.integers(64, 500),
    read_size=st.integers(1, 500),
)
def test_any_cutting_of_the_stream_gives_back_what_was_sent(
    payloads, messages, write_size, read_size
):
    outbox, stream, unsent = Outbox(SEED), b"", list(messages)
    for chunk, payload in enumerate(payloads):
        outbox.add_frame(frame(chunk, payload))
    while len(outbox) or unsent:
        written = b"".join(outbox.take(min(len(outbox), write_size)))
        assert len(written) <= write_size
        stream += written
        if unsent:
            outbox.add_heartbeat()
            outbox.add_message(unsent.pop(0))
    sink = read(stream, read_size)
    assert sink.frames == [(STAMP, *each) for each in enumerate(payloads)]
    assert sink.messages == messages


@pytest.mark.parametrize("write_size", [64, 1000])
def test_messages_that_can_wait_hold_up_neither_others_nor_frames(write_size):
    outbox, parts = Outbox(SEED), [bytes([number]) * 100 for number in range(5)]
    for part in parts:
        outbox.add_message(part, can_wait=True)
    stream = b"".join(outbox.take(write_size))
    outbox.add_message(b"vote")
    for chunk in range(2):
        outbox.add_frame(frame(chunk, bytes(100)))
    sink = Sink()
    sink.on_frame = lambda _stamp, label, _payload: sink.messages.append(label.chunk)
    while len(outbox):
        stream += b"".join(outbox.take(write_size))
    Reader(SEED, sink).feed(memoryview(stream))
    assert sink.messages == [parts[0], b"vote", 0, parts[1], 1, *parts[2:]]


def test_a_frame_that_was_cut_short_is_not_delivered():
    outbox = Outbox(SEED)
    outbox.add_frame(frame(0, bytes(500)))
    stream = b"".join(outbox.take(200))
    outbox.drop_frames()
    outbox.add_frame(frame(1, b"next"))
    assert read(stream + b"".join(outbox.take(200))).frames == [(STAMP, 1, b"next")]


def test_no_flipped_bit_and_no_other_job_gets_a_frame_delivered():
    outbox = Outbox(SEED)
    outbox.add_frame(frame(0, b"gradient"))
    stream = b"".join(outbox.take(1000))
    for bit in range(8 * len(stream)):
        damaged = bytearray(stream)
        damaged[bit // 8] ^= 1 << bit % 8
        sink = Sink()
        with contextlib.suppress(BadFrame):
            Reader(SEED, sink).feed(memoryview(damaged))
        assert not sink.frames and not sink.messages
    with pytest.raises(BadFrame):
        read(stream, seed=SEED + 1)


@pytest.mark.parametrize("taken", [0, 200, 700])
def test_the_end_of_an_attempt_leaves_parcels_whole(taken):
    outbox = Outbox(SEED)
    for chunk, kind in enumerate([Kind.POD_SUM, Kind.RESULT, Kind.VOTE]):
        outbox.add_frame(Frame(STAMP, Label(kind, 1, 0, chunk), memoryview(bytes(500)), SEED))
    stream = b"".join(outbox.take(taken))
    outbox.drop_frames()
    stream += b"".join(outbox.take(2000))
    assert read(stream).frames == [(STAMP, 0, bytes(500)), (STAMP, 2, bytes(500))]
    assert outbox.frame_bytes == 0
