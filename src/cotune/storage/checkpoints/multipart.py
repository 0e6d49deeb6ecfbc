"""A large shard's upload to an S3 service, in parts. AWS takes at most 5 GB in one request.

The parts of an upload that is abandoned take room until it is aborted, and MinIO lists such an
upload only by its whole key. So a small object, the marker, holds its ID for as long as it is open.
"""

import asyncio
import contextlib
import html
import logging
import secrets
from math import ceil

import aiohttp

from cotune.storage.checkpoints.bucket import Bucket, xml_fields
from cotune.storage.checkpoints.contents import UPLOAD
from cotune.storage.checkpoints.failures import Damaged, Failure, Final, Missing

LARGEST_PUT_BYTES = 1 << 30
PART_BYTES = 64 << 20

_MOST_PARTS = 10_000
_RETRIES_OF_A_PART = 2
_MAX_ID_BYTES = 4096
# An upload that is cancelled may have no grant left, and its process may be about to exit.
_ABORT_S = 2.0
_NO_ANSWER = (OSError, aiohttp.ClientError)

_log = logging.getLogger(__name__)


async def put_in_parts(bucket: Bucket, key: str, data: bytes | memoryview) -> bool:
    """Returns whether the endpoint has checked each part against its checksum."""
    if not (ids := xml_fields("UploadId", await bucket.ask("POST", key, {"uploads": ""}))):
        raise Final(f"it takes no upload in parts, which {len(data):,} bytes need")
    upload, marker = {"uploadId": ids[0]}, f"{key}.{secrets.token_hex(4)}{UPLOAD}"
    size, parts = max(PART_BYTES, ceil(len(data) / _MOST_PARTS)), ""
    try:
        await bucket.put(marker, ids[0].encode())
        is_checked = await bucket.refuses_damage(key, upload | {"partNumber": "1"})
        for number, start in enumerate(range(0, len(data), size), 1):
            part = memoryview(data)[start : start + size]
            tag = await _put_part(bucket, key, part, upload | {"partNumber": str(number)})
            parts += (
                f"<Part><PartNumber>{number}</PartNumber><ETag>{html.escape(tag)}</ETag></Part>"
            )
        body = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode()
        # S3 answers 200 before it has joined the parts, and tells of an error in the body.
        if codes := xml_fields("Code", await bucket.ask("POST", key, upload, body)):
            raise Failure(f"it could not join the parts: {codes[0]}")
    except BaseException:
        with contextlib.suppress(Failure, *_NO_ANSWER):  # The marker then stays, for the collector.
            async with asyncio.timeout(_ABORT_S):
                await bucket.ask("DELETE", key, upload)
                await bucket.delete((marker,))
        raise
    await bucket.delete((marker,))
    return is_checked


async def abort(bucket: Bucket, marker: str) -> None:
    """Frees the parts of a marker's upload, unless that has been completed."""
    key = marker.removesuffix(UPLOAD).rpartition(".")[0]
    try:
        upload = (await bucket.read(marker, 0, _MAX_ID_BYTES)).decode(errors="replace")
        # A job can write any marker. With no ID, or in another folder, this could delete more.
        if upload and key.count("/") == marker.count("/"):
            await bucket.ask("DELETE", key, {"uploadId": upload})
    except Missing:
        pass
    except Final as refusal:
        _log.warning("the parts of an unfinished upload of %s stay in the store: %s", key, refusal)


async def _put_part(bucket: Bucket, key: str, part: memoryview, query: dict[str, str]) -> str:
    for _ in range(_RETRIES_OF_A_PART):
        with contextlib.suppress(Damaged, *_NO_ANSWER):
            return await bucket.put(key, part, query)
    return await bucket.put(key, part, query)
