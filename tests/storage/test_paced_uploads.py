"""What the pacer has let through must not pile up behind a cut link, and leave in one burst."""

import asyncio
import socket
import ssl

import aiohttp

from cotune.cluster.certificates import issue_for_hosts
from cotune.storage.checkpoints.bucket import _PacedConnector, _Pieces

PIECE = 16_000


def test_an_upload_that_nobody_reads_is_held_only_by_the_kernel_and_one_buffer(tmp_path):
    _, certificate, key = issue_for_hosts(bytes(range(32)), "test", ["127.0.0.1"], [])
    (pem := tmp_path / "pem").write_text(certificate + key)
    serving = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    serving.load_cert_chain(pem)
    taken = 0

    async def body():
        nonlocal taken
        while True:
            taken += PIECE
            yield bytes(PIECE)

    def small_socket(*_):
        sock = socket.socket()
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        return sock

    async def upload(listener):
        connector = _PacedConnector(socket_factory=small_socket, ssl=False)
        async with aiohttp.ClientSession(connector=connector) as session:
            url = f"https://127.0.0.1:{listener.getsockname()[1]}/"
            put = asyncio.ensure_future(session.put(url, data=_Pieces(body())))
            with await asyncio.to_thread(lambda: serving.wrap_socket(listener.accept()[0], True)):
                while not taken:
                    await asyncio.sleep(0.01)
                await asyncio.sleep(0.3)
                put.cancel()

    with small_socket() as listener:
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        asyncio.run(upload(listener))
    assert taken <= 3 * PIECE
