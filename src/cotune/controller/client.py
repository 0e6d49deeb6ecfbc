"""The operator's end of a request."""

import asyncio
import os
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec

from cotune.controller.core.work import Command
from cotune.controller.requests import Answer, AnyRequest, Deposed, MayNeedStore, Rejection
from cotune.core.errors import CotuneError, InputError
from cotune.core.messages import OPERATOR, SILENCE_S, Presence, decode_known, encode
from cotune.core.tickets import Address, Credentials
from cotune.transport import Channel, Refused, connect

PATIENCE_S = 10.0
_RETRY_S = 0.1
# More, for a leader that is looking in the store.
_SURVEY_S = 120.0
_STANDS_BY, _LEADS = "it stands by", "it leads, but has not finished"

_decoder = msgspec.msgpack.Decoder(Presence | Answer | Rejection | Deposed)
Value = TypeVar("Value")


class NoLeader(CotuneError):
    pass


class StoreAway(CotuneError):
    pass


class Operator(NamedTuple):
    replicas: Sequence[Address]
    key: Credentials
    patience: float = PATIENCE_S

    async def command(self, command: Command) -> None:
        """Return once it is saved."""
        try:
            await self.ask(command, type(None))
        except NoLeader as error:
            raise NoLeader(f"{error}; the command is unconfirmed, and safe to repeat") from None

    async def ask(self, request: AnyRequest, kind: type[Value]) -> Value:
        """Ask whichever replica leads, waiting out a failover. `kind` is the answer's type."""
        troubles = dict.fromkeys(self.replicas, "it did not answer")
        refusals: set[Address] = set()
        tries = [
            asyncio.create_task(self._persist(address, request, troubles, refusals))
            for address in self.replicas
        ]
        first, waited = partial(asyncio.wait, return_when=asyncio.FIRST_COMPLETED), self.patience
        try:
            done, _ = await first(tries, timeout=waited)
            if not done and isinstance(request, MayNeedStore) and _LEADS in troubles.values():
                done, _ = await first(tries, timeout=_SURVEY_S)
                waited += _SURVEY_S
        finally:
            for task in tries:
                task.cancel()
        if not done:
            why = "; ".join(f"{address}: {trouble}" for address, trouble in troubles.items())
            raise NoLeader(f"no leading controller answered in {waited:g} s ({why})")
        reply = done.pop().result()
        if isinstance(reply, Rejection):
            raise (StoreAway if reply.store_is_away else InputError)(reply.why)
        return msgspec.msgpack.decode(reply.value, type=kind)

    async def _persist(
        self,
        address: Address,
        request: AnyRequest,
        troubles: dict[Address, str],
        refusals: set[Address],
    ) -> Answer | Rejection:
        while True:
            try:
                channel = await connect(address, OPERATOR, self.key)
                try:
                    return await _converse(channel, request, partial(troubles.__setitem__, address))
                finally:
                    channel.abort()
            except OSError as error:
                troubles[address] = _describe(error)
                if isinstance(error, Refused):
                    refusals.add(address)
                    if len(refusals) == len(self.replicas):
                        raise
            await asyncio.sleep(_RETRY_S)


def _describe(error: OSError) -> str:
    return (
        os.strerror(number) if (number := error.errno or 0) > 0 else str(error) or "it fell silent"
    )


async def _converse(
    channel: Channel, request: AnyRequest, note: Callable[[str], None]
) -> Answer | Rejection:
    """Send the request whenever this replica begins to lead."""
    asked_in: int | None = None
    while True:
        async with asyncio.timeout(SILENCE_S):
            reply = decode_known(_decoder, await channel.receive())
        if isinstance(reply, Answer | Rejection):
            return reply
        if isinstance(reply, Presence):
            note(_STANDS_BY if reply.term is None else _LEADS)
            channel.send(encode(Presence()))
            if reply.term not in (None, asked_in):
                asked_in = reply.term
                channel.send(encode(request))
