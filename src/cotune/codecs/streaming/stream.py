"""One pod's side of streaming: what it sends of its pseudo-gradient, and the outer update."""

import math
import struct
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from operator import itemgetter
from typing import Any, NamedTuple, TypeAlias

import msgspec
import numpy as np
from xxhash import xxh32_intdigest

from cotune.codecs.streaming import blocks, payload, tiles
from cotune.codecs.streaming.blocks import BOOKS, SURVEYED, Ints, Term
from cotune.codecs.streaming.factors import SURVEY_STEPS
from cotune.codecs.streaming.kernels import kernels
from cotune.codecs.streaming.layout import BLOCK, Shard, is_flat, lay_out, shard_count
from cotune.codecs.streaming.payload import FLOORS, SCALE_UNIT, SIGN_BYTES, Entries
from cotune.core.gradients import Floats, Shapes

# Without a floor, a model of a few hundred values would never send a block.
LEAST_BYTES = 128
# They leave less of a block's pseudo-gradient than fp32 can tell.
MOST_PASSES = 32
# A late piece aims a step ahead, and further by about how long a block waits for its turn.
STEPS_AHEAD = 2
# Factors do about as much harm as blocks, with this share of the bits.
FACTORED_SHARE = 0.5
# All of a piece but its payload.
_NAME = itemgetter(0, 1, 2)
# The payload of a shard with tiles: that of its blocks, its factors, and its list of tiles.
_read = msgspec.msgpack.Decoder(tuple[memoryview, tiles.Factors, bytes]).decode


Move: TypeAlias = Callable[[Sequence[Shard]], None]


class Piece(NamedTuple):
    pod: int
    shard: int
    late: bool
    payload: bytes | memoryview


class _Content(NamedTuple):
    entries: Entries
    factors: tiles.Factors
    listed: bytes


def piece_bytes(values: int, bits: float) -> int:
    """What a pod's pieces of one kind may take in a step, if no mask has grown since its survey."""
    shards = shard_count(values)
    least = LEAST_BYTES if bits else payload.HEADER.size
    return shards * max(int(values * bits / 8 / shards), least)


class Stream:
    """Every worker of the pod has one, and they stay equal to the bit.

    `own` and `agreed` have one flat fp32 array for each tensor, and are changed in place.
    With the tensors' `shapes`, matrices may cross as factors.
    """

    def __init__(
        self, own: Sequence[Floats], agreed: Sequence[Floats], pod: int, shapes: Shapes = ()
    ) -> None:
        self._pod, self._shards = pod, lay_out(own, agreed)
        self._values = sum(tensor.size for tensor in own)
        self.shards = len(self._shards)
        self._searches = [*map(tiles.Search, tiles.deal(shapes, self.shards))]
        # By shard, how many of its blocks this pod sends as factors.
        self._skipped = [0] * self.shards
        # Only the worker that codes a shard keeps these up.
        self._books = [np.zeros((BOOKS, shard.blocks), np.float32) for shard in self._shards]
        self._mask_bytes = [np.zeros(shard.blocks, np.uint8) for shard in self._shards]
        self._steps = [0] * self.shards
        # By shard, oldest first: this pod's late pieces that have not landed.
        self._flying: list[list[Piece]] = [[] for _ in self._shards]
        # By shard and payload: this pod's pieces, until they land, so that none is unpacked twice.
        self._own: list[dict[bytes, _Content]] = [{} for _ in self._shards]

    def code(
        self,
        shard: int,
        gradient: Floats | None,
        on_time_bits: float,
        late_bits: float,
        seed: int,
        noise_share: float = 0.0,
        factors: bool = False,
        spares: bool = False,
    ) -> list[Piece]:
        """An on-time piece, and a late one of what that leaves; each if it is given any bits.

        `gradient` is the pod's mean, if there is a new one. Bits are for each value of the whole
        model. Different shards may be coded at once, and the weights do not change.

        Beside an on-time piece, the late one aims at where the pod will be, as far as the `Match`'s
        `noise_share` allows. Without noise to damp them, the pods would swing against each other.

        With `factors`, a step that `spares` bits sends only so many as do the harm that blocks
        would with all.
        """
        if gradient is not None and not is_flat(gradient, self._values):
            raise ValueError(f"the gradient must be a flat fp32 array of {self._values} values")
        if not (0 <= on_time_bits < math.inf and 0 <= late_bits < math.inf):
            raise ValueError("bits must be finite, and not negative")
        part, books, masks = self._shards[shard], self._books[shard], self._mask_bytes[shard]
        search, flying = self._searches[shard], [*map(self._content, self._flying[shard])]
        ahead = [Term(each.entries, -1) for each in flying]
        aim, total = noise_share if on_time_bits else 0.0, on_time_bits + late_bits
        pieces, needs = [], np.empty(part.blocks, np.int32)
        turn = self._turn(part, has_stepped=gradient is not None)
        floor = _floor(kernels.measure(part, ahead, gradient, turn, books, masks, needs))
        sent = [each.factors for each in flying]
        search.run(part, gradient if factors else None, sent, needs, total, aim)
        in_blocks = BLOCK * (part.blocks - self._skipped[shard])
        if spares and self._skipped[shard]:
            needed = max(in_blocks + FACTORED_SHARE * search.listed_values, 1)
            total *= min(needed / (BLOCK * part.blocks), 1)
            on_time_bits = min(on_time_bits, total / 2) if late_bits else total
            late_bits = total - on_time_bits
        for late, bits in (False, on_time_bits), (True, late_bits):
            if not bits:
                continue
            taken, size, earned = search.take(piece_bytes(self._values, bits) // self.shards)
            # If a few blocks got all that factors leave of a late piece, a stiff model would swing.
            if self._skipped[shard]:
                size = min(size, max(earned, LEAST_BYTES + int(in_blocks * total / 8)))
            room, entry_bits = payload.room(size, part.blocks)
            at = np.empty(min(room // entry_bits, MOST_PASSES * part.blocks), np.int32)
            count = kernels.choose(needs, masks, room, entry_bits, MOST_PASSES, at)
            entries = _blank(f"{seed} {self._pod} {shard} {late}", floor, at[:count])
            masked = kernels.encode(part, ahead, late * STEPS_AHEAD * aim, books, entries)
            entries = Entries(*entries[:-1], entries.changes[: masked * SIGN_BYTES])
            ahead.append(Term(entries, -1))
            packed = kernels.pack(entries, part.blocks)
            if search.tiles:
                packed = msgspec.msgpack.encode((packed, taken, search.fitting))
            self._own[shard][packed] = _Content(entries, taken, search.fitting)
            pieces.append(Piece(self._pod, shard, late, packed))
        return pieces

    def land(
        self,
        due: Sequence[Piece],
        leaving: Sequence[Piece],
        shares: Mapping[int, float],
        each: Callable[..., Iterable[Any]] = map,
        through: Callable[[Sequence[Move]], None] | None = None,
    ) -> None:
        """Moves the agreed weights by the mean of `due`, and own by that less what this pod sent.

        `leaving` are this pod's late pieces of this step, which `code` allows for until they are
        due. `shares` has each pod's weight in the mean, and `each` may map over shards on several
        cores. After a ValueError nothing has changed. A caller that shares the weights with other
        workers makes the moves itself, in `through`, on the shards and memory of its choice. Each
        move must end on all shards before the next begins.
        """
        arriving, departing = self._by_shard(due, shares), self._by_shard(leaving, shares)
        if any(piece.pod != self._pod or not piece.late for piece in leaving):
            raise ValueError("only this pod's late pieces can leave")

        contents = list(each(lambda pieces: [*map(self._content, pieces)], arriving))
        landing = [
            [
                (content, shares[it.pod], it.pod == self._pod)
                for it, content in zip(*pair, strict=True)
            ]
            for pair in zip(arriving, contents, strict=True)
        ]

        def land_blocks(part: Shard) -> None:
            terms = landing[part.number]
            kernels.land(part, [Term(it.entries, share - own, share) for it, share, own in terms])

        def land_tiles(part: Shard) -> None:
            terms = [(it.factors, share, own) for it, share, own in landing[part.number]]
            tiles.land(self._searches[part.number].tiles, part, terms)

        has_factors = any(content.factors for pieces in contents for content in pieces)
        moves = [partial(_on_all, each, it) for it in (land_blocks, land_tiles)[: 1 + has_factors]]
        if through:
            through(moves)
        else:
            for move in moves:
                move(self._shards)
        for number, (arrived, left) in enumerate(zip(arriving, departing, strict=True)):
            landed = sum(piece.late and piece.pod == self._pod for piece in arrived)
            if lists := [content.listed for content, _, is_own in landing[number] if is_own]:
                self._follow(self._searches[number], lists[0])  # One on time is the newer.
            # The caller's buffers may not last.
            kept = [Piece(*piece[:3], bytes(piece.payload)) for piece in left]
            self._flying[number] = self._flying[number][landed:] + kept
            own, late = self._own[number], [piece.payload for piece in kept]
            self._own[number] = {packed: own[packed] for packed in own if packed in late}

    def use(self, shards: Sequence[Shard]) -> None:
        """The weights are now in other memory, as `lay_out` gave it."""
        self._shards = list(shards)

    def recall(self) -> None:
        """The late pieces in flight will never land, so what they hold is to be sent again."""
        self._flying, self._steps = [[] for _ in self._shards], [0] * self.shards
        for search in self._searches:
            self._follow(search, b"")

    def start_over(self) -> None:
        """The own weights have been set to the agreed, so nothing is left to send or to land."""
        for books in self._books:
            books[SURVEYED] = 0
        self.recall()

    def _content(self, piece: Piece) -> _Content:
        own = self._own[piece.shard] if piece.pod == self._pod else {}
        if own and (coded := own.get(bytes(piece.payload))):
            return coded
        count = len(self._searches[piece.shard].tiles)
        packed, sent, listed = _read(piece.payload) if count else (piece.payload, {}, b"")
        if sent and not 0 <= min(sent) <= max(sent) < count:
            raise ValueError("a streamed piece names a tile outside its shard")
        return _Content(kernels.unpack(packed, self._shards[piece.shard].blocks), sent, listed)

    def _follow(self, search: tiles.Search, listed: bytes) -> None:
        """From now on factors serve these of a shard's tiles, and blocks the others."""
        for tile, is_listed in search.follow(listed):
            for part, all_books in zip(self._shards, self._books, strict=True):
                books, sign = all_books[:, tile.blocks(part)], 1 if is_listed else -1
                books[[blocks.ENERGY, SURVEYED, blocks.GROWTH, blocks.UNSEEN]] = 0
                books[blocks.WATCHED] = -sign
                self._skipped[part.number] += sign * books.shape[1]

    def _turn(self, part: Shard, has_stepped: bool) -> tuple[int, int]:
        """The stretch of blocks to survey: all of them at first, and with no new gradient."""
        steps = self._steps[part.number] = self._steps[part.number] + has_stepped
        if steps == 1 or not has_stepped:
            return 0, part.blocks
        first, stop = (part.blocks * (steps % SURVEY_STEPS + n) // SURVEY_STEPS for n in (0, 1))
        return first, stop

    def _by_shard(self, pieces: Sequence[Piece], shares: Mapping[int, float]) -> list[list[Piece]]:
        """In an order that is the same in every pod."""
        if len(set(map(_NAME, pieces))) < len(pieces):
            raise ValueError("a streamed piece came twice")
        by_shard: list[list[Piece]] = [[] for _ in self._shards]
        for piece in sorted(pieces, key=_NAME):
            if piece.pod not in shares or not 0 <= piece.shard < self.shards:
                raise ValueError(f"this job has no pod {piece.pod} with a shard {piece.shard}")
            by_shard[piece.shard].append(piece)
        return by_shard


def _on_all(
    each: Callable[..., Iterable[Any]], move: Callable[[Shard], None], parts: Sequence[Shard]
) -> None:
    list(each(move, parts))


def _floor(largest_energy: float) -> int:
    """No scale is above its block's length, so the longest block sets the top of their range."""
    top = int.from_bytes(struct.pack(">f", math.sqrt(largest_energy))) // SCALE_UNIT
    return max(top - (payload.NOT_FINITE - 1), FLOORS.start)


def _blank(name: str, floor: int, at: Ints) -> Entries:
    signs, changes = [np.empty(len(at) * SIGN_BYTES, np.uint8) for _ in range(2)]
    seed = xxh32_intdigest(name.encode())
    return Entries(seed, floor, at, np.empty(len(at), np.uint8), signs, changes)
