"""A store node's S3 port. Garage has no TLS, so it listens only on a private socket behind this.

A caller's certificate names one job, and its request is passed on under that job's key, which opens
that job's bucket alone. Each connection carries one request.
"""

import asyncio
import contextlib
import http.client
import io
import re
import time
from collections.abc import AsyncIterator, Callable
from http import HTTPStatus
from math import inf
from urllib.parse import unquote

import yarl

from cotune.cluster.blocks import Blocks
from cotune.cluster.garage import Garage, GarageError
from cotune.cluster.model import Cluster
from cotune.cluster.room import Room
from cotune.cluster.salvage import Salvage
from cotune.core.errors import CotuneError
from cotune.core.messages import JOB, KEEPER
from cotune.core.tickets import Address
from cotune.storage.checkpoints.contents import TWIN
from cotune.storage.checkpoints.signing import signed_headers
from cotune.storage.checkpoints.witnesses import BLOCK_FOLDER, LIST_FOLDER
from cotune.transport import Revoked
from cotune.transport.certificates import context, identity_in
from cotune.transport.hosts import listening_address
from cotune.transport.revocations import Revocations
from cotune.transport.sockets import BACKLOG, HANDSHAKE_TIMEOUT_S

_PASSED_ON = ("Content-Length", "Content-MD5", "Content-Type", "Range")
_SALVAGE = re.compile(rf"GET /[^/ ]+/({re.escape(BLOCK_FOLDER)}|{re.escape(LIST_FOLDER)})([^? ]+)")
_PIECE_BYTES = 1 << 20
# Far longer than the lowest grant holds up a piece.
_SILENCE_S = 600.0
# A leader's records and revocations may use the room that is kept.
_RECORD_BYTES = 64 << 10


class Gate:
    def __init__(
        self,
        cluster: Cluster,
        address: Address,
        revocations: Revocations,
        blocks: Blocks,
        room: Room,
        has_quorum: Callable[[], bool],
    ) -> None:
        self._blocks, self._room, self._has_quorum = blocks, room, has_quorum
        self._cluster, self._address, self._revocations = cluster, address, revocations
        self._callers: dict[asyncio.StreamWriter, str] = {}
        revocations.watchers.append(self._hang_up)

    @contextlib.asynccontextmanager
    async def opened(self, garage: Garage) -> AsyncIterator[None]:
        self._garage_socket, self._salvage = garage.s3_socket, Salvage(garage, self._blocks)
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
                head, size = self._signed(head, job := identity.partition(":")[2])
                if answer := self._refusal(identity, head, size) or await self._salvaged(head, job):
                    caller.write(answer)
                    # To hang up on a body that is still coming would lose the answer.
                    async with asyncio.timeout(_SILENCE_S):
                        while await reader.read(_PIECE_BYTES):
                            pass
                else:
                    await self._pass_on(head, size, reader, caller)
        except Revoked as revoked:
            caller.write(_error(HTTPStatus.FORBIDDEN, str(revoked)))
        except (OSError, *bad_request):
            pass
        finally:
            del self._callers[caller]
            caller.close()

    def _refusal(self, identity: str, head: bytes, size: int) -> bytes | None:
        if not self._has_quorum():
            return _error(HTTPStatus.SERVICE_UNAVAILABLE, "it reaches no other store node")
        is_small = size <= (_RECORD_BYTES if identity.startswith(KEEPER) else 0)
        if head.startswith(b"PUT") and not (is_small or self._room.takes(size)):
            return _error(HTTPStatus.INSUFFICIENT_STORAGE, "its disk is full")
        return None

    async def _salvaged(self, head: bytes, job: str) -> bytes | None:
        if not (asked := _SALVAGE.match(head.decode())):
            return None
        find = self._salvage.block if asked[1] == BLOCK_FOLDER else self._salvage.names
        with contextlib.suppress(GarageError):
            if found := await find(self._cluster.garage_access(job), unquote(asked[2])):
                return _answer(HTTPStatus.OK, found)
        return _error(HTTPStatus.NOT_FOUND, "it has no such block of this job")

    def _signed(self, head: bytes, job: str) -> tuple[bytes, int]:
        """The head of the request for Garage, and the size of its body."""
        first, _, rest = head.partition(b"\r\n")
        method, target, _ = first.decode("ascii").split()
        given = http.client.parse_headers(io.BytesIO(rest))
        headers = {name: " ".join(given[name].split()) for name in _PASSED_ON if name in given}
        url = yarl.URL(f"http://garage{target}", encoded=True)
        # Callers may ask for no other copy, as some kinds write blocks, whatever room is left.
        if method == "PUT" and url.raw_path.endswith(TWIN) and not url.raw_query_string:
            headers["x-amz-copy-source"] = url.raw_path.removesuffix(TWIN)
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
                # Cut short as it commits, a write erases the copy that another one has saved.
                if await _copy(reader, garage, size) and head.startswith(b"PUT"):
                    return
                await reader.read(1)  # Until the caller hangs up.
            garage.transport.abort()

        garage.write(head)
        sending = asyncio.create_task(send())
        try:
            await _copy(answer, caller, inf)
        finally:
            sending.cancel()
            garage.transport.abort()


def _error(status: HTTPStatus, message: str) -> bytes:
    return _answer(status, f"<Message>{message}</Message>".encode())


def _answer(status: HTTPStatus, body: bytes) -> bytes:
    first = f"HTTP/1.1 {status:d} {status.phrase}"
    return f"{first}\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body


async def _copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter, size: float) -> bool:
    """Returns whether there was so much."""
    while size > 0:
        async with asyncio.timeout(_SILENCE_S):
            if not (piece := await source.read(int(min(size, _PIECE_BYTES)))):
                return False
            sink.write(piece)
            await sink.drain()
        size -= len(piece)
    return True
