"""The one key that says who leads. Every write compares it and moves it on.

That makes it three things: a fence against a deposed leader, a heartbeat, and a sequence number
by which a write that timed out can be sent again and still be applied once.
"""

import contextlib
from collections.abc import Mapping
from typing import Any

import msgspec
from aetcd import rpc
from msgspec import Struct

from cotune.storage.ledger.members import LedgerDamaged, Members, Point

# Releases up to 0.3.0 wrote 1, and lead no ledger of another.
LEDGER_FORMAT = 2
DATA_PREFIX = b"data/"
CHECKSUM_KEY = b"checksum"

_SEAT_KEY = b"seat"


class Seat(Struct, frozen=True):
    format: int
    replica: int
    # Random, and new with each term.
    token: str
    sequence: int

    def next(self) -> "Seat":
        return msgspec.structs.replace(self, sequence=self.sequence + 1)


async def read_seat(members: Members) -> Seat | None:
    return _decode(await members.range(key=_SEAT_KEY))


async def move_seat(
    members: Members,
    old: Seat | None,
    new: Seat,
    changes: Mapping[str, bytes | None],
    checksum: int = 0,
    at_any_sequence: bool = False,
) -> tuple[Point, Seat | None]:
    """Write `new` and `changes` (None deletes) if the seat is `old`; return what it is now.

    `checksum` is that of the ledger after the changes.
    """
    response = await members.transact(
        rpc.TxnRequest(
            compare=_term_is(old) if old and at_any_sequence else [_seat_is(old)],
            success=[
                _change(_SEAT_KEY, msgspec.json.encode(new)),
                *(_change(DATA_PREFIX + key.encode(), value) for key, value in changes.items()),
                *([_change(CHECKSUM_KEY, b"%d" % checksum)] if changes else []),
            ],
            failure=[rpc.RequestOp(request_range=rpc.RangeRequest(key=_SEAT_KEY))],
        )
    )
    seat = new if response.succeeded else _decode(response.responses[0].response_range)
    return Point.of(response), seat


def data_key(item: Any) -> str:
    return str(item.key.removeprefix(DATA_PREFIX), "utf-8")


def _seat_is(seat: Seat | None) -> Any:
    if seat is None:
        return rpc.Compare(key=_SEAT_KEY, target=rpc.Compare.VERSION, version=0)
    return rpc.Compare(key=_SEAT_KEY, target=rpc.Compare.VALUE, value=msgspec.json.encode(seat))


def _term_is(seat: Seat) -> list[Any]:
    """etcd orders values by their bytes, and a term's seats differ only in their last number."""
    prefix = msgspec.json.encode(seat).rpartition(b":")[0]
    bounds = (rpc.Compare.GREATER, prefix), (rpc.Compare.LESS, prefix + b"\xff")
    return [
        rpc.Compare(key=_SEAT_KEY, target=rpc.Compare.VALUE, result=result, value=value)
        for result, value in bounds
    ]


def _change(key: bytes, value: bytes | None) -> Any:
    if value is None:
        return rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(key=key))
    return rpc.RequestOp(request_put=rpc.PutRequest(key=key, value=value))


def _decode(response: Any) -> Seat | None:
    if not response.kvs:
        return None
    value = response.kvs[0].value
    with contextlib.suppress(msgspec.DecodeError, ValueError, LookupError, TypeError):
        if (found := msgspec.json.decode(value)["format"]) not in (1, LEDGER_FORMAT):
            raise LedgerDamaged(f"the ledger has format {found}; this reads {LEDGER_FORMAT}")
        # It is compared byte for byte, so one that is spelled otherwise could never be taken.
        if msgspec.json.encode(seat := msgspec.json.decode(value, type=Seat)) == value:
            return seat
    raise LedgerDamaged("the key that says who leads is damaged")
