"""A listener whose process is in one long call still tells itself from a paused one."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys

from cotune.core.tickets import Address
from cotune.transport import connect
from cotune.transport.sockets import probe

KEY = bytes(32)
# Its read of a byte keeps the interpreter's lock.
SERVER = """
import asyncio, ctypes, sys
from cotune.core.tickets import Address
from cotune.transport import serve, standin

async def echo(channel):
    while True:
        channel.send(await channel.receive())

async def main():
    server = await serve(Address("127.0.0.1", 0), bytes(32), echo)
    server.answer_while_busy()
    standin.may_be_busy(sys.argv[1] == "busy")
    print(server.address.port, flush=True)
    ctypes.PyDLL(None).getchar()
    await asyncio.to_thread(ctypes.CDLL(None).getchar)
    server.close()

asyncio.run(main())
"""


@contextlib.contextmanager
def locked(answer):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen([sys.executable, "-c", SERVER, answer], **pipes) as process:
        try:
            yield process, Address("127.0.0.1", int(process.stdout.readline()))
        finally:
            process.kill()


def test_it_answers_unless_it_is_paused_or_dead():
    with locked("stalled") as (process, address):
        assert asyncio.run(probe(address, 30, of_process=True)) == "stalled"
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        assert asyncio.run(probe(address, 1, of_process=True)) == "silent"
    assert asyncio.run(probe(address, 30, of_process=True)) == "vacant"


def test_a_caller_that_came_meanwhile_is_served_afterwards():
    async def run(process, address):
        calling = asyncio.create_task(connect(address, "job", KEY, timeout=60))
        for _ in range(2):
            assert await probe(address, 30, of_process=True) == "busy"
        process.stdin.write(b".")
        with contextlib.closing(await calling) as channel:
            channel.send(b"hello")
            assert await channel.receive() == b"hello"
        process.stdin.write(b".")

    with locked("busy") as (process, address):
        asyncio.run(run(process, address))
        assert process.wait() == 0
