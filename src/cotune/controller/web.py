"""A replica's HTTP port. It only shows things, and only to those who have the viewer's password."""

import asyncio
import base64
import contextlib
import hmac
import logging
import time
from collections import deque
from collections.abc import AsyncIterator, Sequence

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler
from msgspec.structs import replace
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from cotune.controller.core.status import fleet_status
from cotune.controller.leader import Leader, TermOver, now
from cotune.controller.metrics import Metrics
from cotune.controller.switchboard import Switchboard
from cotune.core.errors import CotuneError
from cotune.core.tickets import Address, Credentials, derive_key
from cotune.history.report.content import Content, Live
from cotune.history.report.page import render
from cotune.transport.certificates import showing
from cotune.transport.hosts import is_loopback, listening_address

VIEWER = "viewer"
MAX_CONNECTIONS = 128
REFRESH_S = 10.0
_CONFIRMING_S = _HANDSHAKE_S = 2.0
_PASS, _PASS_LASTS_S = "Cotune-Pass", 3600
# A browser never lets another site read an answer to its saved password under "*", only to a pass.
_ANY_ORIGIN = {"Access-Control-Allow-Origin": "*", "Access-Control-Allow-Headers": _PASS}
_PAGE_HEADERS = {"Cache-Control": "no-store", "X-Frame-Options": "DENY", **_ANY_ORIGIN}


def viewer_password(secret: bytes) -> str:
    return derive_key(secret, VIEWER).hex()


def authorization(password: str) -> str:
    """The value of a viewer's Authorization header."""
    return "Basic " + base64.b64encode(f"{VIEWER}:{password}".encode()).decode()


def origin(address: Address) -> str:
    """Nothing leaves the machine from loopback, so a browser there need trust no authority."""
    return f"{'http' if is_loopback(address.host) else 'https'}://{address}"


def _passes(password: str) -> list[str]:
    """A browser sends its password to one replica only, so a page shows the others a pass.

    It opens only the page. This hour's is first, and the others allow for clocks that differ.
    """
    hour = int(time.time() // _PASS_LASTS_S)
    return [derive_key(password.encode(), f"page:{hour + off}").hex() for off in (0, -1, 1)]


@contextlib.asynccontextmanager
async def serve_web(
    address: Address,
    replicas: Sequence[Address],
    password: str,
    credentials: Credentials | None,
    metrics: Metrics,
    switchboard: Switchboard,
) -> AsyncIterator[None]:
    expected = authorization(password).encode()

    @web.middleware
    async def authenticate(request: web.Request, handler: Handler) -> web.StreamResponse:
        given = request.headers.get("Authorization", "").encode(errors="replace")
        shown = request.headers.get(_PASS, "").encode(errors="replace")
        passes = _passes(password) if request.path == "/" else []
        if request.method == "OPTIONS":
            return web.Response(headers=_ANY_ORIGIN)
        if hmac.compare_digest(given, expected) or any(
            hmac.compare_digest(shown, each.encode()) for each in passes
        ):
            return await handler(request)
        # A page must be able to read this, to tell an old pass from a replica that is away.
        challenge = {"WWW-Authenticate": 'Basic realm="cotune"', **_ANY_ORIGIN}
        refusal = web.Response(status=401, headers=challenge)
        refusal.force_close()
        return refusal

    async def leader() -> Leader | None:
        """One that has been cut off may not know that it is deposed."""
        with contextlib.suppress(TermOver, TimeoutError):
            if found := switchboard.leader:
                async with asyncio.timeout(_CONFIRMING_S):
                    await found.confirm()
                return found
        return None

    async def show_metrics(_: web.Request) -> web.Response:
        body = generate_latest(metrics.registry)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def show_status(_: web.Request) -> web.Response:
        if not (found := await leader()):
            raise web.HTTPServiceUnavailable(text="This replica stands by; see `cotune viewer`.")
        body = msgspec.json.encode(fleet_status(found.controller, now()))
        return web.Response(body=body, content_type="application/json")

    async def show_report(request: web.Request) -> web.Response:
        found = await leader()
        live = Live(bool(found), list(map(origin, replicas)), _passes(password)[0], REFRESH_S)
        # One at a time and off the event loop, so that viewers cannot hold up the control of jobs.
        async with drawing:
            content = Content(title="cotune", subtitle="")
            if found:
                content = found.content(request.query.get("jobs", ""))
            page = await asyncio.to_thread(render, replace(content, live=live))
        status = 200 if found else 503
        return web.Response(
            text=page, status=status, content_type="text/html", headers=_PAGE_HEADERS
        )

    drawing = asyncio.Lock()
    app = web.Application(middlewares=[authenticate])
    pages = {"/": show_report, "/metrics": show_metrics, "/status": show_status}
    app.add_routes(web.get(path, show) for path, show in pages.items())
    runner = web.AppRunner(app, access_log=None, logger=_log, shutdown_timeout=0.1)
    await runner.setup()
    try:
        assert runner.server
        with contextlib.closing(await _listen(address, runner.server, credentials)):
            yield
    finally:
        await runner.cleanup()


async def _listen(
    address: Address, server: web.Server, credentials: Credentials | None
) -> asyncio.Server:
    """Only the newest connections stay open, or idle ones could use up the replica's files."""
    newest: deque[web.RequestHandler] = deque()

    def accept() -> web.RequestHandler:
        if len(newest) == MAX_CONNECTIONS:
            newest.popleft().force_close()
        newest.append(server())
        return newest[-1]

    try:
        host = listening_address(address.host)
        tls = showing(credentials, True) if credentials and not is_loopback(address.host) else None
        patience = _HANDSHAKE_S if tls else None
        return await asyncio.get_running_loop().create_server(
            accept, host, address.port, ssl=tls, ssl_handshake_timeout=patience
        )
    except OSError as error:
        raise CotuneError(f"cannot listen on {address}: {error.strerror}") from None


def _is_our_fault(record: logging.LogRecord) -> bool:
    """A stranger's malformed requests must not fill the log."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


_log = logging.getLogger(__name__)
_log.addFilter(_is_our_fault)
