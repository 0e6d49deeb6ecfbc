"""A store node's S3 port. Garage has no TLS, so it listens only on a private socket behind this.

A caller's certificate names one job, and its request is passed on under that job's key, which opens
that job's bucket alone. Each connection carries one request.
"""

import asyncio
import contextlib
import http.client
import io
import time
from collections.abc import AsyncIterator
from math import inf

import yarl

from cotune.cluster.model import Cluster
from cotune.core.errors import CotuneError
from cotune.core.messages import JOB, KEEPER
from cotune.core.tickets import Address
from cotune.storage.checkpoints.signing import signed_headers
from cotune.transport import Revoked
from cotune.transport.certificates import context, identity_in
from cotune.transport.hosts import listening_address
from cotune.transport.revocations import Revocations
from cotune.transport.sockets import BACKLOG, HANDSHAKE_TIMEOUT_S

_PASSED_ON = ("Content-Length", "Content-MD5", "Content-Type", "Range")
_PIECE_BYTES = 1 << 20
# Far longer than the lowest grant holds up a piece.
_SILENCE_S = 600.0


class Gate:
    def __init__(self, cluster: Cluster, address: Address, revocations: Revocations) -> None:
        self._cluster, self._address, self._revocations = cluster, address, revocations
        self._callers: dict[asyncio.StreamWriter, str] = {}
        revocations.watchers.append(self._hang_up)

    @contextlib.asynccontextmanager
    async def opened(self, garage_socket: str) -> AsyncIterator[None]:
        self._garage_socket = garage_socket
        try:
            server = await asyncio.start_server(
                self._serve,
                listening_address(self._address.host),
                self._address.port,
                limit=_PIECE_BYTES,
                backlog=BACKLOG,
                ssl=context(self._cluster.credentials(None), True),
                ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
            )
        except OSError as error:
            raise CotuneError(f"cannot listen on {self._address}: {error.strerror}") from None
        with contextlib.closing(server):
            yield

    def _hang_up(self, identity: str) -> None:
        for caller, each in self._callers.items():
            if each == identity:
                caller.transport.abort()

    async def _serve(self, reader: asyncio.StreamReader, caller: asyncio.StreamWriter) -> None:
        identity = self._callers[caller] = identity_in(caller.get_extra_info("peercert")) or ""
        bad_request = ValueError, EOFError, asyncio.LimitOverrunError, http.client.HTTPException
        try:
            async with asyncio.timeout(_SILENCE_S):
                head = await reader.readuntil(b"\r\n\r\n")
            self._revocations.check(identity)
            if identity.startswith((JOB, KEEPER)):
                await self._pass_on(*self._signed(head, identity.partition(":")[2]), reader, caller)
        except Revoked as refusal:
            body = f"<Message>{refusal}</Message>".encode()
            caller.write(
                b"HTTP/1.1 403 Forbidden\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)
            )
        except (OSError, *bad_request):
            pass
        finally:
            del self._callers[caller]
            caller.close()

    def _signed(self, head: bytes, job: str) -> tuple[bytes, int]:
        """The head of the request for Garage, and the size of its body."""
        first, _, rest = head.partition(b"\r\n")
        method, target, _ = first.decode("ascii").split()
        given = http.client.parse_headers(io.BytesIO(rest))
        headers = {name: " ".join(given[name].split()) for name in _PASSED_ON if name in given}
        url = yarl.URL(f"http://garage{target}", encoded=True)
        headers = signed_headers(
            self._cluster.garage_access(job), method, url, headers, time.time()
        )
        lines = [
            f"{method} {target} HTTP/1.1",
            "Connection: close",
            *map(": ".join, headers.items()),
        ]
        return "\r\n".join([*lines, "", ""]).encode(), int(headers.get("content-length", 0))

    async def _pass_on(
        self, head: bytes, size: int, reader: asyncio.StreamReader, caller: asyncio.StreamWriter
    ) -> None:
        answer, garage = await asyncio.open_unix_connection(self._garage_socket, limit=_PIECE_BYTES)

        async def send() -> None:
            with contextlib.suppress(OSError):
                await _copy(reader, garage, size)
                await reader.read(1)  # Until the caller hangs up.
            garage.transport.abort()

        garage.write(head)
        sending = asyncio.create_task(send())
        try:
            await _copy(answer, caller, inf)
        finally:
            sending.cancel()
            garage.transport.abort()


async def _copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter, size: float) -> None:
    while size > 0:
        async with asyncio.timeout(_SILENCE_S):
            if not (piece := await source.read(int(min(size, _PIECE_BYTES)))):
                return
            sink.write(piece)
            await sink.drain()
        size -= len(piece)
