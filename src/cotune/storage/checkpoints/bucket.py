"""A job's bucket at one endpoint.

Requests travel over our own sockets, since a pacer must see each byte, and a transfer must end on
silence, never on duration. Nothing but the ticket says where they go, or with which key.
"""

import asyncio
import base64
import contextlib
import hashlib
import html
import io
import math
import re
import socket
import time
from collections.abc import AsyncIterator, Mapping
from copy import copy
from email.utils import mktime_tz, parsedate_tz
from functools import partial
from http import HTTPStatus
from typing import Any
from urllib.parse import quote, urlencode
from xml.etree import ElementTree

import aiohttp
import yarl

from cotune.core.tickets import StoreAccess
from cotune.storage.checkpoints.failures import (
    Damaged,
    Failure,
    Final,
    Full,
    Missing,
    WrongClock,
)
from cotune.storage.checkpoints.hedging import Progress, Timed
from cotune.storage.checkpoints.signing import signed_headers
from cotune.transport.metering import Meter, Pacer
from cotune.transport.tcp import info, limit_unsent, received

CONNECT_TIMEOUT_S = 3.0
SILENCE_S = 20.0
# TLS's handshake and HTTP's headers.
REQUEST_OVERHEAD_BYTES = 3072

PIECE_BYTES = 1 << 20
_TLS_RECORD_OVERHEAD_BYTES = 22
_RECORD_BYTES = (16 << 10) - _TLS_RECORD_OVERHEAD_BYTES
_PACKET_BYTES = 1400
# Bytes that wait in a socket leave in a burst later, which the pacer never allowed.
_UNSENT_BYTES = 16 << 10
# For each of the buffers that a download fills before the pacer has seen it.
_UNREAD_BYTES = 4 << 10
# Under a smaller quantum, the buffers that a download fills are more than a burst may be.
_RANGED_QUANTUM = 32 << 10
# Four are a quarter of an interval's bytes, and the request takes some.
_QUANTA_IN_A_RANGE = 3
_KEYS_AT_ONCE = 1000
_CLOCK_SLACK_S = 60.0
# A message may quote a name, so only phrases count there.
_FULL_CODE = re.compile("quota|storagefull|insufficientstorage", re.IGNORECASE)
_FULL_MESSAGE = re.compile("no space left|kind: storagefull|quota is reached", re.IGNORECASE)
_GARAGE_LACKS_VERSION = "version is deleted"
_PASSING_STATUSES = (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.CONFLICT, HTTPStatus.TOO_MANY_REQUESTS)
_PASSING_CODES = ("RequestTimeout", "IncompleteBody")
# The second is Garage's.
_DAMAGE_CODES = ("BadDigest", "InvalidDigest")
_CUT_OFF = (aiohttp.ClientPayloadError, aiohttp.ServerDisconnectedError, aiohttp.ClientOSError)


class Bucket:
    def __init__(self, access: StoreAccess, endpoint: str, pacer: Pacer | None, dscp: int) -> None:
        self.endpoint = endpoint
        self._access, self._pacer, self._dscp = access, pacer, dscp
        # How far the endpoint's clock is ahead of ours.
        self._ahead_s = 0.0
        self._watched = Progress()

    def watched(self, progress: Progress) -> "Bucket":
        """The same, but it tells `progress` what it moves, and when it waits for the grant."""
        watched = copy(self)
        watched._pacer, watched._watched = self._pacer and Timed(self._pacer, progress), progress
        return watched

    def _buffer_bytes(self, least: int) -> int:
        """What is held between the pacer and the wire crosses in a burst, so follows the grant."""
        return (
            min(PIECE_BYTES, max(self._pacer.quantum // 4, least)) if self._pacer else PIECE_BYTES
        )

    @property
    def _piece_bytes(self) -> int:
        """Paid for first and then written at once, so on a small grant less than a whole record."""
        quantum = self._pacer.quantum if self._pacer else PIECE_BYTES
        return self._buffer_bytes(min(max(quantum, _PACKET_BYTES), _RECORD_BYTES))

    async def put(self, key: str, data: bytes | memoryview, query: Mapping[str, str] = {}) -> str:
        """Sends `data` with its checksum, and returns its ETag."""
        checksum = await asyncio.to_thread(_md5, data) if data else _md5(data)
        return await self._put(key, data, query, checksum)

    async def refuses_damage(self, key: str, query: Mapping[str, str] = {}) -> bool:
        """Tries a wrong checksum, as some services ignore it. Those are left with a few bytes."""
        try:
            await self._put(key, b"damaged", query, _md5(b"whole"))
        except Failure as failure:
            return isinstance(failure, Damaged)
        return False

    async def _put(
        self, key: str, data: bytes | memoryview, query: Mapping[str, str], checksum: str
    ) -> str:
        async with asyncio.timeout(None) as silence:
            headers = {"Content-Length": str(len(data)), "Content-Type": "application/octet-stream"}
            headers["Content-MD5"] = checksum
            opened: list[socket.socket] = []
            body = self._pace(data, silence, opened) if data else None
            watching = asyncio.create_task(_note_sending(opened, silence))
            try:
                async with self._request("PUT", key, query, headers, body, opened) as response:
                    return response.headers.get("ETag", "")
            finally:
                watching.cancel()

    async def byte_at(self, key: str, place: int) -> bytes:
        return await self.read(key, place, place + 1)

    async def read(self, key: str, start: int, stop: int) -> bytes:
        headers = {"Range": f"bytes={start}-{stop - 1}"}
        async with self._request("GET", key, {}, headers) as response:
            return await response.read()

    async def get(self, key: str, size: int) -> bytes:
        """`size` is what it should have. On a small grant it comes in ranges, each paid first."""
        data = io.BytesIO()
        try:
            while await self._get_more(key, size, data):
                pass
        except _CUT_OFF:
            await self._raise_if_lost(key, data.tell())
            raise
        return data.getvalue()

    async def _get_more(self, key: str, size: int, data: io.BytesIO) -> bool:
        """Returns whether any is left."""
        start, paid, last = data.tell(), 0, ""
        if self._pacer and (quantum := self._pacer.quantum) < _RANGED_QUANTUM and size:
            paid = min(_QUANTA_IN_A_RANGE * max(quantum, _PACKET_BYTES), size - start)
            last = str(start + paid - 1)
            await self._charge(paid)
        headers = {"Range": f"bytes={start}-{last}"} if start or last else {}
        async with (
            self._request("GET", key, {}, headers) as response,
            asyncio.timeout(SILENCE_S) as silence,
        ):
            if not (is_part := response.status == HTTPStatus.PARTIAL_CONTENT):
                start = data.seek(data.truncate(0))
            piece = self._buffer_bytes(_UNREAD_BYTES)
            sock = _read_sparingly(response, piece) if self._pacer else None
            async for chunk in response.content.iter_chunked(piece):
                data.write(chunk)
                self._watched.advance(len(chunk))
                silence.reschedule(asyncio.get_running_loop().time() + SILENCE_S)
                # Buffers fill ahead of the reader, and what they hold has crossed too.
                while (owed := max(_arrived(sock), data.tell() - start) - paid) > 0:
                    paid += owed
                    await self._progress(owed, silence)
        whole = response.headers.get("Content-Range", "").rpartition("/")[2]
        return is_part and whole == str(size) and start < data.tell() < size

    async def names(self, prefix: str) -> list[str]:
        keys, query = [], {"list-type": "2", "prefix": prefix}
        while True:
            more, token = _listed(await self.ask("GET", "", query))
            keys += more
            if not token:
                return keys
            query["continuation-token"] = token

    async def delete(self, keys: tuple[str, ...]) -> None:
        for first in range(0, len(keys), _KEYS_AT_ONCE):
            names = map(html.escape, keys[first : first + _KEYS_AT_ONCE])
            objects = "".join(f"<Object><Key>{name}</Key></Object>" for name in names)
            body = f"<Delete><Quiet>true</Quiet>{objects}</Delete>".encode()
            answer = await self.ask("POST", "", {"delete": ""}, body)
            # Garage reports a key that another caller has just deleted.
            if codes := set(xml_fields("Code", answer)) - {"NoSuchKey"}:
                raise Failure(f"it kept some: {', '.join(sorted(codes))}")

    async def _raise_if_lost(self, key: str, reached: int) -> None:
        """Garage hangs up at a block that no node has. So may a bad network, but not each time."""
        async with self._request("HEAD", key) as response:
            size = int(response.headers.get("Content-Length", 0))
        try:
            # What was sent just before the hang-up may not have arrived.
            for place in (reached, reached + 2 * PIECE_BYTES):
                await self.byte_at(key, min(place, size - 1))
        except _CUT_OFF:
            raise Missing("no node that it can reach has all of its blocks") from None

    async def ask(self, method: str, key: str, query: Mapping[str, str], body: bytes = b"") -> str:
        """A request and its answer in XML."""
        await self._charge(len(body))
        headers = {"Content-MD5": _md5(body), "Content-Type": "application/xml"} if body else {}
        async with self._request(method, key, query, headers, body or None) as response:
            answer = await response.text(errors="replace")
        await self._charge(len(answer))
        return answer

    @contextlib.asynccontextmanager
    async def _request(
        self,
        method: str,
        key: str,
        query: Mapping[str, str] = {},
        headers: Mapping[str, str] = {},
        body: object = None,
        opened: list[socket.socket] | None = None,
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Its socket is added to `opened`."""
        await self._charge(REQUEST_OVERHEAD_BYTES)
        path = quote(f"{self._access.bucket}/{key}".rstrip("/"))
        query_text = urlencode(sorted(query.items()), quote_via=quote)
        url = yarl.URL(f"{self.endpoint}/{path}?{query_text}", encoded=True)
        ahead_s = self._ahead_s
        headers = signed_headers(self._access, method, url, headers, time.time() + ahead_s)
        # Buffers hold much of an upload after its last write, so `put` judges its silence.
        read_s = None if method == "PUT" and body else SILENCE_S
        async with (
            self._session([] if opened is None else opened, read_s) as session,
            session.request(
                method, url, headers=headers, data=body, allow_redirects=False
            ) as reply,
        ):
            if date := parsedate_tz(reply.headers.get("Date", "")):
                self._ahead_s = mktime_tz(date) - time.time()
            if reply.status >= HTTPStatus.MULTIPLE_CHOICES:
                failure = _failure(reply, await reply.text(errors="replace"))
                if isinstance(failure, Final) and abs(self._ahead_s - ahead_s) > _CLOCK_SLACK_S:
                    raise WrongClock(str(failure))
                raise failure
            yield reply

    async def _pace(
        self, data: bytes | memoryview, silence: asyncio.Timeout, opened: list[socket.socket]
    ) -> AsyncIterator[Any]:
        rest, meter = memoryview(data), self._pacer and Meter(self._pacer)
        while rest:
            # Or asyncio's buffers would take half a megabyte, to leave in one burst later.
            if meter:
                await meter.await_room(_winner(opened))
            piece = rest[: self._piece_bytes]
            rest = rest[len(piece) :]
            await self._progress(len(piece), silence)
            yield piece
            self._watched.advance(len(piece))

    async def _progress(self, size: int, silence: asyncio.Timeout) -> None:
        # Time spent waiting for the pacer is not the endpoint's silence.
        silence.reschedule(None)
        await self._charge(size)
        silence.reschedule(asyncio.get_running_loop().time() + SILENCE_S)

    async def _charge(self, size: int) -> None:
        while self._pacer and size > 0:
            size -= (piece := min(size, self._piece_bytes))
            records = math.ceil(piece / _RECORD_BYTES)
            await self._pacer.spend(piece + records * _TLS_RECORD_OVERHEAD_BYTES)

    def _session(self, opened: list[socket.socket], read_s: float | None) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(socket_factory=partial(self._socket, opened)),
            timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_S, sock_read=read_s),
            read_bufsize=self._buffer_bytes(_UNREAD_BYTES),
        )

    def _socket(self, opened: list[socket.socket], address_info: Any) -> socket.socket:
        family, kind, protocol, *_ = address_info
        opened.append(sock := socket.socket(family, kind, protocol))
        if self._dscp and family == socket.AF_INET:
            sock.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, self._dscp << 2)
        if self._pacer:
            limit_unsent(sock, _UNSENT_BYTES)
            # The store sends as much as this buffer holds before the pacer has seen any of it.
            if (quantum := self._pacer.quantum) < PIECE_BYTES:
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, max(quantum, _UNREAD_BYTES))
        return sock


async def _note_sending(opened: list[socket.socket], silence: asyncio.Timeout) -> None:
    """On a slow link one piece can take longer than the silence that is allowed."""
    sent = 0
    while True:
        await asyncio.sleep(SILENCE_S / 10)
        before, sent = sent, _sent(opened)
        if sent > before and silence.when() is not None and not silence.expired():
            silence.reschedule(asyncio.get_running_loop().time() + SILENCE_S)


def _sent(opened: list[socket.socket]) -> int:
    with contextlib.suppress(OSError, IndexError):  # It is not open, or no longer.
        counts = info(_winner(opened))
        return counts.payload_bytes - counts.resent_bytes
    return 0


def _winner(opened: list[socket.socket]) -> socket.socket:
    """A name's addresses race, and only the winner's socket stays open."""
    return next((each for each in opened if each.fileno() >= 0), opened[-1])


def _read_sparingly(response: aiohttp.ClientResponse, size: int) -> socket.socket | None:
    """Returns its socket, unless all has arrived."""
    transport: Any = response.connection and response.connection.transport
    if transport is None or transport.is_closing():
        return None
    if transport.get_extra_info("sslcontext"):
        transport.set_read_buffer_limits(size)
    sock: socket.socket | None = transport.get_extra_info("socket")
    return sock


def _arrived(sock: socket.socket | None) -> int:
    with contextlib.suppress(OSError):  # It is closed once all has arrived.
        return received(sock).size if sock else 0
    return 0


def _listed(page: str) -> tuple[list[str], str | None]:
    """Its keys, and the next page's token. S3 may break off a listing after its status of 200."""
    with contextlib.suppress(ElementTree.ParseError):
        root = ElementTree.fromstring(page.strip())
        token = root.findtext("{*}NextContinuationToken")
        has_more = root.findtext("{*}IsTruncated", "").lower() == "true"
        if root.tag.rpartition("}")[2] == "ListBucketResult" and (token or not has_more):
            return [key.text or "" for key in root.iterfind("{*}Contents/{*}Key")], token
    raise Failure("its listing is not whole")


def _failure(response: aiohttp.ClientResponse, text: str) -> Failure:
    status, code = response.status, "".join(xml_fields("Code", text))
    message = "".join(xml_fields("Message", text))
    full = _FULL_CODE.search(code) or _FULL_MESSAGE.search(message)
    is_throttled = status == HTTPStatus.TOO_MANY_REQUESTS  # That quota is of requests.
    if (full and not is_throttled) or status == HTTPStatus.INSUFFICIENT_STORAGE:
        return Full("the store's disk is full")
    passing = status >= 500 or status in _PASSING_STATUSES or code in _PASSING_CODES
    why = message.partition(": [")[0][:200] or code or response.reason
    if code in _DAMAGE_CODES:
        return Damaged(f"it was damaged on the way ({status} {why})")
    is_absent = status == HTTPStatus.NOT_FOUND and code in ("NoSuchKey", "NoSuchUpload", "")
    if is_absent or message.endswith(_GARAGE_LACKS_VERSION):
        return Missing(f"{status} {why}")
    return (Failure if passing else Final)(f"{status} {why}")


def _md5(data: bytes | memoryview) -> str:
    return base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()


def xml_fields(name: str, xml: str) -> list[str]:
    return [html.unescape(text) for text in re.findall(f"<{name}>([^<]*)</{name}>", xml)]
