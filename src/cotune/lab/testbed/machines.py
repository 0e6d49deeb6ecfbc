"""One run on several machines, each started with the same scenario.

Machine 0 has the spine, the tenants and the cluster. Each other machine has an edge of its own,
joined to machine 0's by VXLAN trunks, and works out for itself which workers and faults are its.
All that it gets from machine 0 is the jobs' tickets, which also start the clock; at the end it
hands in its history.
"""

import asyncio
import hashlib
import itertools
import os
import socket
import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from cotune.core.errors import CotuneError, InputError
from cotune.core.tickets import Address, Ticket
from cotune.lab.scenario.model import Scenario
from cotune.lab.testbed.namespaces import Namespace, bring_up, route
from cotune.lab.testbed.network import MOST_MACHINES, NO_POD_ZONE, Edge, block
from cotune.transport import Channel, ChannelClosed, Refused, connect, serve
from cotune.transport.hosts import is_local

KEY_VARIABLE = "COTUNE_RUN_KEY"

_VXLAN_PORT = 4789
_MEETING_POINT = Address(str(block(NO_POD_ZONE, 0)[1]), 7000)
_MEETING_TIMEOUT_S = 600.0
_SILENCE_S = 60.0
_RETRY_S = 0.5
_CHUNK_BYTES = 8 << 20


@dataclass(frozen=True)
class Machines:
    addresses: tuple[str, ...]
    this: int
    secret: bytes
    # A descriptor of the machine's real network, opened before the sandbox hid it.
    outside: int

    @classmethod
    def find(cls, names: Sequence[str]) -> "Machines":
        """Call before `sandbox.enter()`."""
        addresses = tuple(map(_resolve, names))
        if not 2 <= len(set(addresses)) == len(addresses) <= MOST_MACHINES:
            raise InputError(f"--machines must name from 2 to {MOST_MACHINES} different machines")
        own = [number for number, address in enumerate(addresses) if is_local(address)]
        if len(own) != 1:
            raise InputError(f"--machines must name this machine once, not {len(own)} times")
        if not (secret := os.environ.get(KEY_VARIABLE)):
            raise InputError(f"set {KEY_VARIABLE} to the same secret on every machine")
        return cls(addresses, own[0], secret.encode(), os.open("/proc/self/ns/net", os.O_RDONLY))

    def lay_trunks(self, edge: Edge) -> None:
        """Join each of this machine's routers, and its hub, to their twins. It takes root."""
        outside = Namespace(self.outside)
        others = range(1, len(self.addresses)) if self.this == 0 else [0]
        for zone, router in [*enumerate(edge.routers), (NO_POD_ZONE, edge.hub)]:
            zones = [*range(len(edge.routers)), zone] if router is edge.hub else [zone]
            for other in others:
                device, number = f"trunk{other}", max(self.this, other) << 8 | zone
                outside.ip(
                    f"link add {device} netns {router.path} type vxlan id {number} nolearning "
                    f"remote {self.addresses[other]} dstport {_VXLAN_PORT}"
                )
                behind = [str(block(each, other)) for each in zones] if other else ["default"]
                router.ip(*bring_up(device, self.this == 0), *(route(to, device) for to in behind))


class _Briefing(msgspec.Struct, frozen=True):
    scenario_digest: str
    tickets: list[Ticket]


class _Report(msgspec.Struct, frozen=True):
    """Machine 0 answers each with its number. While the jobs run, they are empty heartbeats."""

    number: int
    compressed_history: bytes = b""
    # Set in the last one: False if a worker failed with no fault to blame.
    clean: bool | None = None


class Others:
    """Machine 0's connections to the rest, if there are any."""

    def __init__(self, machines: Machines | None) -> None:
        self._machines = machines
        self._channels: dict[str, Channel] = {}

    async def gather(self) -> None:
        if self._machines is None:
            return
        wanted = {_identity(number) for number in range(1, len(self._machines.addresses))}

        async def hold(channel: Channel) -> None:
            self._channels[channel.identity] = channel
            await asyncio.Future()

        await serve(_MEETING_POINT, self._machines.secret, hold)
        deadline = asyncio.get_running_loop().time() + _MEETING_TIMEOUT_S
        while missing := wanted - self._channels.keys():
            if asyncio.get_running_loop().time() > deadline:
                raise CotuneError(f"{', '.join(sorted(missing))} did not join the run")
            await asyncio.sleep(_RETRY_S)

    def start(self, scenario: Scenario, tickets: list[Ticket]) -> None:
        for channel in self._channels.values():
            channel.send(msgspec.msgpack.encode(_Briefing(_digest(scenario), tickets)))

    async def collect(self, out: Path) -> bool:
        """Wait for every history. False if a worker failed with no fault to blame."""
        return all(await asyncio.gather(*(_collect(each, out) for each in self._channels.values())))


async def _collect(channel: Channel, out: Path) -> bool:
    with (out / f"{channel.identity.replace(' ', '-')}.jsonl").open("ab") as history:
        while True:
            message = await _receive(channel, channel.identity, _SILENCE_S)
            report = msgspec.msgpack.decode(message, type=_Report)
            channel.send(msgspec.msgpack.encode(report.number))
            if report.compressed_history:
                history.write(zlib.decompress(report.compressed_history))
            if report.clean is not None:
                return report.clean


async def _receive(channel: Channel, sender: str, patience: float) -> bytes:
    try:
        async with asyncio.timeout(patience):
            return await channel.receive()
    except (ChannelClosed, TimeoutError):
        raise CotuneError(f"{sender} left the run") from None


class First:
    """Another machine's connection to machine 0."""

    def __init__(self, machines: Machines) -> None:
        self._machines = machines
        self._channel: Channel
        self._numbers = itertools.count()

    async def await_start(self, scenario: Scenario) -> list[Ticket]:
        self._channel = await self._connect()
        message = await _receive(self._channel, _identity(0), _MEETING_TIMEOUT_S)
        briefing = msgspec.msgpack.decode(message, type=_Briefing)
        if briefing.scenario_digest != _digest(scenario):
            raise InputError("machine 0 has another scenario, seed or scale; give all the same")
        return briefing.tickets

    async def keep_in_touch(self) -> None:
        while True:
            await self._report()
            await asyncio.sleep(_RETRY_S)

    async def hand_in(self, out: Path, clean: bool) -> None:
        for path in out.glob("*.jsonl"):
            with path.open("rb") as history:
                while chunk := history.read(_CHUNK_BYTES):
                    await self._report(zlib.compress(chunk, level=1))
        await self._report(clean=clean)

    async def _connect(self) -> Channel:
        identity = _identity(self._machines.this)
        for _ in range(int(_MEETING_TIMEOUT_S / _RETRY_S)):
            retry = asyncio.create_task(asyncio.sleep(_RETRY_S))
            try:
                key = self._machines.secret
                return await connect(_MEETING_POINT, identity, key, timeout=_RETRY_S)
            except Refused:
                raise InputError(f"machine 0 has another {KEY_VARIABLE}, or version") from None
            except OSError:
                await retry
        raise CotuneError(f"machine 0 did not answer on UDP port {_VXLAN_PORT}")

    async def _report(self, compressed_history: bytes = b"", clean: bool | None = None) -> None:
        report = _Report(next(self._numbers), compressed_history, clean)
        self._channel.send(msgspec.msgpack.encode(report))
        answer = msgspec.msgpack.encode(report.number)
        while await _receive(self._channel, _identity(0), _SILENCE_S) != answer:
            pass


def _identity(machine: int) -> str:
    return f"machine {machine}"


def _digest(scenario: Scenario) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(scenario)).hexdigest()


def _resolve(name: str) -> str:
    try:
        return socket.gethostbyname(name.strip())
    except OSError as error:
        raise InputError(f"--machines: cannot find {name!r}: {error}") from None
