"""A job's bucket at one endpoint.

obstore signs every request, and lists and deletes. Shards travel over our own sockets, since a
pacer must see each byte, and a transfer must end on silence, never on duration.
"""

import asyncio
import html
import io
import re
import socket
from collections.abc import AsyncIterator
from datetime import timedelta
from http import HTTPStatus
from typing import Any, Literal, Protocol

import aiohttp
import obstore
import yarl
from obstore.store import S3Store

from cotune.core.errors import CotuneError
from cotune.core.tickets import StoreAccess
from cotune.transport.tcp import limit_unsent

# Garage stores an object in blocks of this size.
BLOCK_BYTES = 8_000_000
CONNECT_TIMEOUT_S = 3.0
SILENCE_S = 20.0

_PIECE_BYTES = 1 << 20
_PACED_PIECE_BYTES = 16 << 10
# Bytes that wait in a socket leave in a burst later, which the pacer never allowed.
_UNSENT_BYTES = 16 << 10
_PROBES_AT_ONCE = 8
_REQUEST_OVERHEAD_BYTES = 1024
_SIGNATURE_LIFE = timedelta(hours=1)
_FULL = re.compile("no space left|quota|storagefull|insufficient ?storage", re.IGNORECASE)


class Pacer(Protocol):
    async def spend(self, nbytes: int, /) -> None:
        """Wait until this many bytes may cross the spine."""


class StoreError(CotuneError):
    """The store could not do it, at any endpoint; the message has each one's answer."""


class Failure(Exception):
    """One try at one endpoint failed."""


class Corrupt(Failure):
    pass


class Full(Failure):
    pass


class Bucket:
    def __init__(self, access: StoreAccess, endpoint: str, pacer: Pacer | None, dscp: int) -> None:
        self.endpoint = endpoint
        self._pacer, self._dscp = pacer, dscp
        self._piece_bytes = _PACED_PIECE_BYTES if pacer else _PIECE_BYTES
        # With all of these given, obstore looks for credentials nowhere else.
        self._s3 = S3Store(
            access.bucket,
            endpoint=endpoint,
            region=access.region,
            access_key_id=access.key_id,
            secret_access_key=access.secret,
            virtual_hosted_style_request=False,
            client_options={"allow_http": True, "timeout": timedelta(seconds=SILENCE_S)},
            retry_config={"max_retries": 0},
        )

    async def put(self, key: str, data: bytes) -> None:
        async with asyncio.timeout(None) as silence:
            headers = {"Content-Length": str(len(data)), "Content-Type": "application/octet-stream"}
            async with (
                self._session() as session,
                session.put(
                    await self._url("PUT", key), data=self._pace(data, silence), headers=headers
                ) as response,
            ):
                await _raise_if_refused(response)

    async def confirm(self, key: str, data: bytes) -> None:
        """Prove that every block can be read, at the cost of one byte of each.

        Garage can acknowledge a block that a full disk cut short, and checks a block's hash
        whenever any of it is read.
        """
        ends = [min(start + BLOCK_BYTES, len(data)) for start in range(0, len(data), BLOCK_BYTES)]
        async with self._session() as session:
            for first in range(0, len(ends), _PROBES_AT_ONCE):
                places = [end - 1 for end in ends[first : first + _PROBES_AT_ONCE]]
                probes = (self._byte_at(session, key, place) for place in places)
                found = await asyncio.gather(*probes, return_exceptions=True)
                if found != [data[place : place + 1] for place in places]:
                    raise Failure("it could not read back what it acknowledged")

    async def get(self, key: str) -> bytes:
        async with (
            self._session() as session,
            asyncio.timeout(SILENCE_S) as silence,
            session.get(await self._url("GET", key)) as response,
        ):
            await _raise_if_refused(response)
            data = io.BytesIO()
            async for chunk in response.content.iter_chunked(self._piece_bytes):
                data.write(chunk)
                await self._progress(len(chunk), silence)
            return data.getvalue()

    async def list(self, prefix: str) -> list[str]:
        await self._charge(_REQUEST_OVERHEAD_BYTES)
        return [item["path"] for item in await obstore.list(self._s3, prefix).collect_async()]

    async def delete(self, keys: tuple[str, ...]) -> None:
        await self._charge(_REQUEST_OVERHEAD_BYTES + 2 * sum(map(len, keys)))
        await obstore.delete_async(self._s3, keys)

    async def _byte_at(self, session: aiohttp.ClientSession, key: str, place: int) -> bytes:
        url, headers = await self._url("GET", key), {"Range": f"bytes={place}-{place}"}
        async with session.get(url, headers=headers) as response:
            await _raise_if_refused(response)
            return await response.read()

    async def _url(self, method: Literal["GET", "PUT"], key: str) -> yarl.URL:
        await self._charge(_REQUEST_OVERHEAD_BYTES)
        signed = await obstore.sign_async(self._s3, method, key, _SIGNATURE_LIFE)
        return yarl.URL(signed, encoded=True)

    async def _pace(self, data: bytes, silence: asyncio.Timeout) -> AsyncIterator[memoryview]:
        for start in range(0, len(data), self._piece_bytes):
            piece = memoryview(data)[start : start + self._piece_bytes]
            await self._progress(len(piece), silence)
            yield piece

    async def _progress(self, size: int, silence: asyncio.Timeout) -> None:
        # Time spent waiting for the pacer is not the endpoint's silence.
        silence.reschedule(None)
        await self._charge(size)
        silence.reschedule(asyncio.get_running_loop().time() + SILENCE_S)

    async def _charge(self, size: int) -> None:
        if self._pacer:
            await self._pacer.spend(size)

    def _session(self) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(socket_factory=self._socket),
            timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_S, sock_read=SILENCE_S),
            read_bufsize=self._piece_bytes,
        )

    def _socket(self, address_info: Any) -> socket.socket:
        family, kind, protocol, *_ = address_info
        sock = socket.socket(family, kind, protocol)
        if self._dscp and family == socket.AF_INET:
            sock.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, self._dscp << 2)
        if self._pacer:
            limit_unsent(sock, _UNSENT_BYTES)
        return sock


async def _raise_if_refused(response: aiohttp.ClientResponse) -> None:
    if response.status in (HTTPStatus.OK, HTTPStatus.PARTIAL_CONTENT):
        return
    text = await response.text(errors="replace")
    if _FULL.search(text):
        raise Full("the store's disk is full")
    message = re.search("<Message>(.{1,200}?)(</Message>|: \\[)", text, re.DOTALL)
    raise Failure(f"{response.status} {html.unescape(message[1]) if message else response.reason}")
