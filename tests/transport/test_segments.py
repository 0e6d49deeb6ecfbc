import gc
import multiprocessing
import os
import resource
import signal
import stat
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from cotune.transport.machines import MachineFinder
from cotune.transport.segments import Segment, locate, shared_zeros

FORK = multiprocessing.get_context("fork")
KEY = os.urandom(32)


def holds(name):
    links = (os.path.realpath(path) for path in Path("/proc/self/fd").iterdir())
    return name in Path("/proc/self/maps").read_text() or any(name in link for link in links)


def in_child(call):
    child = FORK.Process(target=lambda: os._exit(not call()))
    child.start()
    child.join()
    return child.exitcode == 0


def test_a_segment_outlives_its_killed_maker_only_while_another_maps_it():
    ours, theirs = FORK.Pipe()

    def make():
        segment = Segment.create(4096)
        segment.bytes[:] = 7
        theirs.send(segment.handle)
        signal.pause()

    (maker := FORK.Process(target=make)).start()
    segment = Segment.open(handle := ours.recv())
    maker.kill()
    maker.join()
    assert (segment.bytes == 7).all() and not segment.bytes.flags.writeable
    with pytest.raises(FileNotFoundError):
        Segment.open(handle)
    assert holds(handle.name)
    del segment
    gc.collect()
    assert not holds(handle.name)


def test_a_view_keeps_a_segment_and_can_be_located():
    values = shared_zeros(1000)[10:]
    gc.collect()
    handle, offset = locate(values)
    values[0] = 3
    assert Segment.open(handle).bytes[offset:].view("f4")[0] == 3
    assert locate(values.copy()) is None


def test_only_its_user_may_open_it_and_a_reused_descriptor_is_refused():
    segment, other = Segment.create(1), Segment.create(1)
    assert stat.S_IMODE(os.fstat(segment.handle.descriptor).st_mode) == 0o600
    with pytest.raises(FileNotFoundError):
        Segment.open(segment.handle._replace(descriptor=other.handle.descriptor))


def test_a_forked_child_neither_writes_to_a_segment_nor_keeps_a_peers():
    own, peers = Segment.create(8), Segment.create(8)
    own.bytes[:] = 1
    peers = Segment.open(peers.handle)
    gc.collect()

    def write():
        own.bytes[:] += 1
        return (own.bytes == 2).all() and not holds(peers.handle.name)

    assert in_child(write)
    assert (own.bytes == 1).all()


def test_workers_share_a_machine_only_within_a_job_pod_and_name():
    places = [(KEY, 0, ""), (KEY, 0, ""), (KEY, 0, ""), (KEY, 1, ""), (KEY, 0, "b"), (b"x", 0, "")]
    with ExitStack() as stack:
        finders = [stack.enter_context(closing(MachineFinder(*it, 100))) for it in places]
        found = [finder.find() for finder in finders]
        assert found[0] == found[1] == found[2] and len(set(found)) == 4 and all(found)
        finders[0].close()
        newcomer = stack.enter_context(closing(MachineFinder(*places[0], 100)))
        assert newcomer.find() == finders[2].find() == found[0]


def test_without_room_for_segments_a_worker_is_alone_and_says_so_once(caplog):
    def find():
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
        with closing(MachineFinder(KEY, 0, "", 1 << 21)) as finder:
            is_alone = finder.find() == finder.find() == 0
        return is_alone and caplog.text.count("use sockets") == 1 and len(shared_zeros(1 << 21))

    assert in_child(find)
