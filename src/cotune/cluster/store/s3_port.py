"""A store node's S3 port, for people's own tools: list, get, put and delete in one job's bucket.

A caller's certificate names the job. Any node answers for the whole store.
"""

import asyncio
import contextlib
import html
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web

from cotune.cluster.model import Cluster
from cotune.core.errors import CotuneError
from cotune.core.messages import JOB
from cotune.core.tickets import ELSEWHERE, Address
from cotune.storage.checkpoints.backend import Upload, digest_of
from cotune.storage.checkpoints.failures import Failure, Full, Missing
from cotune.storage.checkpoints.nodes.client import Nodes
from cotune.storage.checkpoints.nodes.messages import Key
from cotune.transport import Revoked
from cotune.transport.certificates import context, identity_in
from cotune.transport.hosts import listening_address
from cotune.transport.revocations import Revocations

# The most that it takes in one put, or holds of a download.
MAX_BYTES = 256 << 20

_REQUESTS_AT_ONCE = 2


class S3Port:
    def __init__(self, cluster: Cluster, revocations: Revocations, pod: int | None) -> None:
        self._cluster, self._revocations = cluster, revocations
        self._pod = ELSEWHERE if pod is None else pod
        self._turn = asyncio.Semaphore(_REQUESTS_AT_ONCE)

    @contextlib.asynccontextmanager
    async def opened(self, address: Address) -> AsyncIterator[None]:
        runner = web.ServerRunner(web.Server(self._serve, access_log=None), shutdown_timeout=0.1)
        await runner.setup()
        try:
            tls = context(self._cluster.credentials(None), True)
            try:
                host = listening_address(address.host)
                await web.TCPSite(runner, host, address.port, ssl_context=tls).start()
            except OSError as error:
                raise CotuneError(f"cannot listen on {address}: {error.strerror}") from None
            yield
        finally:
            await runner.cleanup()

    async def _serve(self, request: web.BaseRequest) -> web.StreamResponse:
        identity = identity_in(request.get_extra_info("peercert", {"subject": ()})) or ""
        access = self._cluster.store_access(identity.removeprefix(JOB))
        bucket, _, key = request.path.removeprefix("/").partition("/")
        try:
            self._revocations.check(identity)
        except ConnectionError as error:
            return _error(403 if isinstance(error, Revoked) else 503, "AccessDenied", error)
        if not (identity.startswith(JOB) and bucket == access.bucket and access.credentials):
            return _error(403, "AccessDenied", "a ticket opens only its own job's bucket")
        store = Nodes(access, access.credentials, None, 0, self._pod, stays_in_pod=False)
        try:
            return await self._answer(request, store, key)
        except msgspec.ValidationError:
            return _error(400, "InvalidArgument", "a key is up to 180 letters, digits and _./-")
        except Missing as failure:
            return _error(404, "NoSuchKey", failure)
        except Failure as failure:
            return _error(507 if isinstance(failure, Full) else 503, "ServiceUnavailable", failure)

    async def _answer(self, request: web.BaseRequest, store: Nodes, key: str) -> web.StreamResponse:
        match request.method, bool(key):
            case "GET", False:
                keys, doubt = await store.names(request.query.get("prefix", ""))
                if doubt:
                    raise Failure(doubt)
                items = "".join(f"<Contents><Key>{each}</Key></Contents>" for each in keys)
                return web.Response(text=f"<ListBucketResult>{items}</ListBucketResult>")
            case "GET", True:
                async with self._turn:
                    return await _download(request, store, key)
            case "PUT", True if (size := request.content_length) is not None and size <= MAX_BYTES:
                async with self._turn:
                    data = await request.content.readexactly(size) if size else b""
                    await store.replace(
                        Upload(msgspec.convert(key, Key), data, await digest_of(data))
                    )
                return web.Response()
            case "DELETE", True:
                await store.delete([key])
                return web.Response(status=204)
        return _error(501, "NotImplemented", f"it lists, gets, deletes, and puts {MAX_BYTES} bytes")


async def _download(request: web.BaseRequest, store: Nodes, key: str) -> web.StreamResponse:
    piece, response, sent = await store.read(key, 0, MAX_BYTES), web.StreamResponse(), 0
    await response.prepare(request)
    try:
        while piece:
            await response.write(piece)
            sent += len(piece)
            piece = await store.read(key, sent, sent + MAX_BYTES) if not sent % MAX_BYTES else b""
    except Failure as failure:  # Only hanging up can say so now.
        raise ConnectionAbortedError(str(failure)) from None
    return response


def _error(status: int, code: str, why: object) -> web.Response:
    text = f"<Error><Code>{code}</Code><Message>{html.escape(str(why))}</Message></Error>"
    return web.Response(status=status, text=text)
