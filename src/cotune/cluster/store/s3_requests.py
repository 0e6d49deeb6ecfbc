"""Reads a request to the S3 port, and refuses whatever in it the port would not honour.

S3 tells its operations apart by queries and headers, so one that is ignored turns tagging into a
put, or an abort into a delete.
"""

import asyncio
import base64
import hashlib
import re
import zlib
from collections.abc import Callable
from typing import Literal

from aiohttp import web
from aiohttp.http import HttpProcessingError

from cotune.storage.checkpoints.backend import Blob

# The most that it takes in one put, or holds of a download.
MAX_BYTES = 256 << 20
# As at S3 itself, a caller that moves nothing for so long is given up.
SILENCE_S = 20.0

Operation = Literal["ListObjects", "GetObject", "PutObject", "DeleteObject"]

# By the method, and whether the path has a key.
_OPERATIONS: dict[tuple[str, bool], Operation] = {
    ("GET", False): "ListObjects",
    ("GET", True): "GetObject",
    ("PUT", True): "PutObject",
    ("DELETE", True): "DeleteObject",
}
_OF_LISTS = re.compile(
    "list-type|prefix|delimiter|max-keys|marker|start-after|continuation-token|encoding-type"
    "|fetch-owner"
)
# The certificate has said who calls, so a signature adds nothing.
_OF_SIGNATURES = re.compile(
    "x-amz-(algorithm|credential|date|expires|signedheaders|signature|security-token)"
    "|awsaccesskeyid|expires|signature"
)
_BINDING_HEADER = re.compile("x-amz-.*|if-.*|(content-)?range|content-encoding")
_HONOURED_HEADER = re.compile(
    "x-amz-(user-agent|api-version|content-sha256|decoded-content-length|checksum-mode|trailer"
    "|sdk-checksum-algorithm):.*|x-amz-acl:private|x-amz-storage-class:standard"
    "|content-encoding:(aws-chunked|identity)"
)
_CHUNK_SIZE = re.compile(r"([0-9a-fA-F]{1,16})(;.*)?")
_SHA256 = re.compile("[0-9a-f]{64}")
_CHECKSUMS: dict[str, Callable[[Blob], bytes]] = {
    "content-md5": lambda data: hashlib.md5(data, usedforsecurity=False).digest(),
    "x-amz-checksum-crc32": lambda data: zlib.crc32(data).to_bytes(4),
    "x-amz-checksum-sha1": lambda data: hashlib.sha1(data, usedforsecurity=False).digest(),
    "x-amz-checksum-sha256": lambda data: hashlib.sha256(data).digest(),
}


class Refusal(Exception):
    def __init__(self, status: int, code: str, why: object) -> None:
        super().__init__(str(why))
        self.status, self.code = status, code


def operation_of(request: web.BaseRequest, key: str) -> Operation:
    if not (operation := _OPERATIONS.get((request.method, bool(key)))):
        raise _not_offered(f"{request.method} of {'an object' if key else 'a bucket'}")
    for name, value in request.query.items():
        is_known = (name == "x-id" and value.startswith(operation)) or (
            not key and _OF_LISTS.fullmatch(name)
        )
        if not (is_known or _OF_SIGNATURES.fullmatch(name.lower())):
            raise _not_offered(f"?{name}")
    for name, value in ((name.lower(), value.lower()) for name, value in request.headers.items()):
        is_known = name in _CHECKSUMS or _HONOURED_HEADER.fullmatch(f"{name}:{value}")
        if _BINDING_HEADER.fullmatch(name) and not (is_known or _OF_SIGNATURES.fullmatch(name)):
            raise _not_offered(f"the header {name}")
    return operation


def size_of(request: web.BaseRequest) -> int:
    """Of a put's object."""
    name = "x-amz-decoded-content-length" if _is_chunked(request) else "content-length"
    if not re.fullmatch("[0-9]{1,18}", said := request.headers.get(name, "")):
        raise Refusal(411, "MissingContentLength", f"a put needs the header {name}")
    if int(said) > MAX_BYTES:
        raise Refusal(400, "EntityTooLarge", f"a put has at most {MAX_BYTES} bytes")
    return int(said)


async def body_of(request: web.BaseRequest) -> memoryview:
    """A put's object, once it has matched every checksum that came with it."""
    size, data = size_of(request), bytearray()
    sums = {name: request.headers[name] for name in _CHECKSUMS if name in request.headers}
    if request.headers.get("expect", "").lower() == "100-continue" and request.transport:
        request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    async def read(count: int) -> None:
        if (end := len(data) + count) > size:
            raise ValueError
        while len(data) < end:
            async with asyncio.timeout(SILENCE_S):
                if not (piece := await request.content.read(end - len(data))):
                    raise ValueError
            data.extend(piece)

    async def line() -> str:
        async with asyncio.timeout(SILENCE_S):
            return (await request.content.readline()).decode("ascii").strip()

    async def read_chunks() -> None:
        while (found := _CHUNK_SIZE.fullmatch(await line())) and (count := int(found[1], 16)):
            await read(count)
            if await line():
                raise ValueError
        if not found or len(data) < size:
            raise ValueError
        while trailer := await line():
            name, _, value = trailer.partition(":")
            if (name := name.lower()) in _CHECKSUMS:
                sums[name] = value.strip()
            elif name != "x-amz-trailer-signature":
                raise _not_offered(f"the trailer {name}")

    try:
        await (read_chunks() if _is_chunked(request) else read(size))
    except TimeoutError:
        raise Refusal(400, "RequestTimeout", f"no byte came for {SILENCE_S:g} s") from None
    except (ValueError, ConnectionError, HttpProcessingError, web.RequestPayloadError):
        raise Refusal(400, "IncompleteBody", "the body is not as its headers say") from None
    if promised := request.headers.get("x-amz-trailer"):
        sums.setdefault(promised.lower(), "")
    signed = request.headers.get("x-amz-content-sha256", "").lower()
    if not await asyncio.to_thread(_matches, body := memoryview(data), sums, signed):
        raise Refusal(400, "BadDigest", "the body is unlike its checksum")
    return body


def _matches(body: Blob, sums: dict[str, str], signed: str) -> bool:
    if _SHA256.fullmatch(signed) and signed != hashlib.sha256(body).hexdigest():
        return False
    return all(
        name in _CHECKSUMS and base64.b64encode(_CHECKSUMS[name](body)).decode() == value
        for name, value in sums.items()
    )


def _is_chunked(request: web.BaseRequest) -> bool:
    encoding = request.headers.get("content-encoding", "").lower()
    signing = request.headers.get("x-amz-content-sha256", "")
    return encoding == "aws-chunked" or signing.startswith("STREAMING-")


def _not_offered(what: str) -> Refusal:
    why = f"it offers only a plain list, get, put and delete, and so not {what!a}"
    return Refusal(501, "NotImplemented", why)
