"""A replica's HTTP port. It only shows things, and only to those who have the viewer's password."""

import asyncio
import base64
import contextlib
import hmac
import logging
from collections import deque
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from cotune.controller.core.status import fleet_status
from cotune.controller.leader import Leader, now
from cotune.controller.metrics import Metrics
from cotune.controller.switchboard import Switchboard
from cotune.core.errors import CotuneError
from cotune.core.tickets import Address, derive_key
from cotune.history.report.page import render
from cotune.transport.hosts import listening_address

VIEWER = "viewer"
MAX_CONNECTIONS = 128
_PAGE_HEADERS = {"Cache-Control": "no-store", "X-Frame-Options": "DENY"}


def viewer_password(secret: bytes) -> str:
    return derive_key(secret, VIEWER).hex()


def authorization(password: str) -> str:
    """The value of a viewer's Authorization header."""
    return "Basic " + base64.b64encode(f"{VIEWER}:{password}".encode()).decode()


@contextlib.asynccontextmanager
async def serve_web(
    address: Address, password: str, metrics: Metrics, switchboard: Switchboard
) -> AsyncIterator[None]:
    expected = authorization(password).encode()

    @web.middleware
    async def authenticate(request: web.Request, handler: Handler) -> web.StreamResponse:
        given = request.headers.get("Authorization", "").encode(errors="replace")
        if hmac.compare_digest(given, expected):
            return await handler(request)
        refusal = web.Response(status=401, headers={"WWW-Authenticate": 'Basic realm="cotune"'})
        refusal.force_close()
        return refusal

    def leader() -> Leader:
        if switchboard.leader is None:
            raise web.HTTPServiceUnavailable(text="This replica stands by; see `cotune viewer`.")
        return switchboard.leader

    async def show_metrics(_: web.Request) -> web.Response:
        body = generate_latest(metrics.registry)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def show_status(_: web.Request) -> web.Response:
        body = msgspec.json.encode(fleet_status(leader().controller, now()))
        return web.Response(body=body, content_type="application/json")

    async def show_report(request: web.Request) -> web.Response:
        # One at a time and off the event loop, so that viewers cannot hold up the control of jobs.
        async with drawing:
            content = leader().content(request.query.get("jobs", ""))
            page = await asyncio.to_thread(render, content)
        return web.Response(text=page, content_type="text/html", headers=_PAGE_HEADERS)

    drawing = asyncio.Lock()
    app = web.Application(middlewares=[authenticate])
    pages = {"/": show_report, "/metrics": show_metrics, "/status": show_status}
    app.add_routes(web.get(path, show) for path, show in pages.items())
    runner = web.AppRunner(app, access_log=None, logger=_log, shutdown_timeout=0.1)
    await runner.setup()
    try:
        assert runner.server
        with contextlib.closing(await _listen(address, runner.server)):
            yield
    finally:
        await runner.cleanup()


async def _listen(address: Address, server: web.Server) -> asyncio.Server:
    """Only the newest connections stay open, or idle ones could use up the replica's files."""
    newest: deque[web.RequestHandler] = deque()

    def accept() -> web.RequestHandler:
        if len(newest) == MAX_CONNECTIONS:
            newest.popleft().force_close()
        newest.append(server())
        return newest[-1]

    try:
        host = listening_address(address.host)
        return await asyncio.get_running_loop().create_server(accept, host, address.port)
    except OSError as error:
        raise CotuneError(f"cannot listen on {address}: {error.strerror}") from None


def _is_our_fault(record: logging.LogRecord) -> bool:
    """A stranger's malformed requests must not fill the log."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


_log = logging.getLogger(__name__)
_log.addFilter(_is_our_fault)
