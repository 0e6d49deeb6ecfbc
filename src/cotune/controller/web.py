"""A replica's HTTP port. It only shows things, and only to those who have the viewer's password."""

import asyncio
import base64
import contextlib
import hmac
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from cotune.control.status import fleet_status
from cotune.controller.leader import Leader, now
from cotune.controller.metrics import Metrics
from cotune.controller.switchboard import Switchboard
from cotune.core.errors import CotuneError
from cotune.core.tickets import Address, derive_key
from cotune.report.page import render

VIEWER = "viewer"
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
            raise web.HTTPServiceUnavailable(text="This replica stands by; ask the one that leads.")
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
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, address.host, address.port).start()
        except OSError as error:
            raise CotuneError(f"cannot listen on {address}: {error.strerror}") from None
        yield
    finally:
        await runner.cleanup()
