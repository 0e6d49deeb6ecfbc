"""A store node's S3 port, for people's own tools: list, get, put and delete in one job's bucket.

A caller's certificate names the job. Any node answers for the whole store. It calls the nodes as
that job, so each of them judges the request as if it had come to its own port.
"""

import asyncio
import contextlib
import html
import secrets
import time
from collections.abc import AsyncIterator, Mapping
from weakref import WeakValueDictionary

import msgspec
import xxhash
from aiohttp import web

from cotune.cluster.model import Cluster
from cotune.cluster.store import s3_requests
from cotune.cluster.store.s3_requests import MAX_BYTES, Refusal
from cotune.core.errors import CotuneError
from cotune.core.messages import JOB
from cotune.core.tickets import ELSEWHERE, Address
from cotune.storage.checkpoints.backend import Upload, digest_of
from cotune.storage.checkpoints.contents import why_no_job_may_put
from cotune.storage.checkpoints.failures import Failure, Full
from cotune.storage.checkpoints.nodes.client import Nodes
from cotune.storage.checkpoints.nodes.messages import Key, Object
from cotune.transport import Revoked
from cotune.transport.certificates import context, identity_in, issue
from cotune.transport.hosts import listening_address
from cotune.transport.revocations import Revocations

# These bound its memory. No job can take all the turns, and a small transfer needs only its own.
_OF_A_JOB_AT_ONCE, _LARGE_AT_ONCE, _SMALL_BYTES = 2, 3, 4 << 20
_WRITE_BYTES = 64 << 10
_STAMP_NOISE_BITS = 20


class S3Port:
    def __init__(self, cluster: Cluster, revocations: Revocations, pod: int | None) -> None:
        self._cluster, self._revocations = cluster, revocations
        self._pod = ELSEWHERE if pod is None else pod
        self._large_turns = asyncio.Semaphore(_LARGE_AT_ONCE)
        self._turns = WeakValueDictionary[str, asyncio.Semaphore]()
        self._callers: dict[asyncio.Task[None], str] = {}
        revocations.watchers.append(self._hang_up)

    @contextlib.asynccontextmanager
    async def opened(self, address: Address) -> AsyncIterator[None]:
        runner = web.ServerRunner(web.Server(self._serve, access_log=None), shutdown_timeout=0.1)
        await runner.setup()
        try:
            tls = context(issue(self._cluster.secret, None, (address.host,)), True)
            try:
                host = listening_address(address.host)
                await web.TCPSite(runner, host, address.port, ssl_context=tls).start()
            except OSError as error:
                raise CotuneError(f"cannot listen on {address}: {error.strerror}") from None
            yield
        finally:
            await runner.cleanup()

    def _hang_up(self, identity: str) -> None:
        for connection, caller in self._callers.items():
            if caller == identity:
                connection.cancel()

    async def _serve(self, request: web.BaseRequest) -> web.StreamResponse:
        identity = identity_in(request.get_extra_info("peercert", {"subject": ()})) or ""
        self._callers[request.task] = identity
        try:
            return await self._answer(request, identity)
        except Refusal as refusal:
            return _error(refusal.status, refusal.code, refusal)
        except Revoked as error:
            return _error(403, "AccessDenied", error)
        except (Failure, ConnectionError) as failure:
            return _error(507 if isinstance(failure, Full) else 503, "ServiceUnavailable", failure)
        except asyncio.CancelledError:
            _abort(request)
            raise
        finally:
            del self._callers[request.task]

    async def _answer(self, request: web.BaseRequest, identity: str) -> web.StreamResponse:
        self._revocations.check(identity)
        access = self._cluster.store_access(identity.removeprefix(JOB), role=JOB)
        bucket, _, key = request.path.removeprefix("/").partition("/")
        if not (identity.startswith(JOB) and bucket == access.bucket and access.credentials):
            raise Refusal(403, "AccessDenied", "a ticket opens only its own job's bucket")
        store = Nodes(access, access.credentials, None, 0, self._pod, stays_in_pod=False)
        match s3_requests.operation_of(request, key):
            case "ListObjects":
                return _page(await store.current(request.query.get("prefix", "")), request.query)
            case "GetObject":
                await self._revocations.confirm(identity, "read")
                if not (described := _newest(await store.current(key)).get(key)):
                    raise Refusal(404, "NoSuchKey", "it has no such object")
                async with self._turn(identity, described.size):
                    return await _download(request, store, described)
            case "PutObject":
                _check_key(key)
                async with self._turn(identity, s3_requests.size_of(request)):
                    data = await s3_requests.body_of(request)
                    await self._put(store, identity, Upload(key, data, await digest_of(data)))
                return web.Response()
            case "DeleteObject":
                await self._revocations.confirm(identity)
                await store.delete([key], is_always_confirmed=True)
                return web.Response(status=204)

    async def _put(self, store: Nodes, identity: str, upload: Upload) -> None:
        if why := why_no_job_may_put(upload.key, upload.digest):
            raise Refusal(403, "AccessDenied", why)
        earlier = [each for each in await store.current(upload.key) if each.key == upload.key]
        last = _newest(earlier).get(upload.key)
        is_shard = upload.key.endswith(upload.digest)
        same = [each for each in earlier if is_shard and each.digest == upload.digest]
        upload.stamp = last.stamp if last and last in same else _stamp_after(last)
        await self._revocations.confirm(identity)
        await store.put(upload)
        if replaced := [each for each in earlier if each not in same]:
            await store.delete_objects(replaced)

    @contextlib.asynccontextmanager
    async def _turn(self, identity: str, size: int) -> AsyncIterator[None]:
        own = self._turns.setdefault(identity, asyncio.Semaphore(_OF_A_JOB_AT_ONCE))
        async with own, self._large_turns if size > _SMALL_BYTES else contextlib.nullcontext():
            yield


def _check_key(key: str) -> None:
    try:
        msgspec.convert(key, Key)
    except msgspec.ValidationError:
        why = "a key is up to 180 letters, digits and _./-"
        raise Refusal(400, "InvalidArgument", why) from None


def _stamp_after(last: Object | None) -> str:
    """So that what a failed put has left on an absent node does not outrank a later put."""
    now_ms = time.time_ns() // 1_000_000
    order = max(now_ms, (int(last.stamp, 16) >> _STAMP_NOISE_BITS) + 1 if last else 0)
    return f"{order << _STAMP_NOISE_BITS | secrets.randbits(_STAMP_NOISE_BITS):016x}"[-16:]


def _newest(objects: list[Object]) -> dict[str, Object]:
    """Puts that overlap or fail leave several under one key, and all nodes must choose alike."""
    return {each.key: each for each in sorted(objects, key=lambda each: each.stamp)}


async def _download(request: web.BaseRequest, store: Nodes, wanted: Object) -> web.StreamResponse:
    """The last piece leaves only if the whole is like its hash."""
    hasher, response = xxhash.xxh3_128(), web.StreamResponse()
    response.content_length = wanted.size
    try:
        for start in range(0, wanted.size or 1, MAX_BYTES):
            piece = await store.read(wanted.key, start, start + MAX_BYTES, wanted.digest)
            await asyncio.to_thread(hasher.update, piece)
            if start + MAX_BYTES >= wanted.size and hasher.hexdigest() != wanted.digest:
                raise Failure("what it has read is unlike its hash")
            await response.prepare(request)
            for at in range(0, len(piece), _WRITE_BYTES):
                async with asyncio.timeout(s3_requests.SILENCE_S):
                    await response.write(piece[at : at + _WRITE_BYTES])
    except (Failure, OSError):
        if not response.prepared:
            raise
        _abort(request)  # Only hanging up can say so now.
    return response


def _page(objects: list[Object], query: Mapping[str, str]) -> web.Response:
    prefix, delimiter, entries = query.get("prefix", ""), query.get("delimiter"), dict[str, str]()
    for key, each in _newest(objects).items():
        if delimiter and (at := key.find(delimiter, len(prefix))) >= 0:
            folder = key[: at + len(delimiter)]
            entries[folder] = f"<CommonPrefixes><Prefix>{folder}</Prefix></CommonPrefixes>"
        else:
            entries[key] = f"<Contents><Key>{key}</Key><Size>{each.size}</Size></Contents>"
    after = max(query.get(name, "") for name in ("marker", "start-after", "continuation-token"))
    left = sorted(name for name in entries if name > after)
    if not (most := query.get("max-keys", str(len(left)))[:18]).isdecimal():
        raise Refusal(400, "InvalidArgument", "max-keys is a number")
    page = left[: int(most)]
    is_cut = 0 < len(page) < len(left)
    text = f"<KeyCount>{len(page)}</KeyCount><IsTruncated>{str(is_cut).lower()}</IsTruncated>"
    if is_cut:
        tag = "NextContinuationToken" if "list-type" in query else "NextMarker"
        text += f"<{tag}>{page[-1]}</{tag}>"
    text += "".join(entries[name] for name in page)
    return web.Response(text=f"<ListBucketResult>{text}</ListBucketResult>")


def _abort(request: web.BaseRequest) -> None:
    if request.transport:
        request.transport.abort()


def _error(status: int, code: str, why: object) -> web.Response:
    text = f"<Error><Code>{code}</Code><Message>{html.escape(str(why))}</Message></Error>"
    response = web.Response(status=status, text=text)
    response.force_close()  # A body may have been announced that will now never come.
    return response
