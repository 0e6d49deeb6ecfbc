"""Moves checkpoints out of the files that Garage kept for releases up to 0.4.0.

Each node makes every object again from blocks, its own or a peer's, and checks it against the hash
in its name. All give it the same stamp, so their results are copies of one object. A block goes
once every object that uses it is safe on two nodes, and the database goes last. Nothing else is
ever changed, so after any interruption a node simply begins again.

Garage kept equal blocks once. Equal objects still share a file, but those that are only alike
grow. So nothing is changed until it is known that all will fit.
"""

import asyncio
import contextlib
import time
from collections import Counter
from math import ceil

import structlog
from msgspec import Struct
from msgspec.structs import replace

from cotune.cluster.store import direct
from cotune.cluster.store.direct import on_disk
from cotune.cluster.store.disk import Disk
from cotune.cluster.store.garage_disk import (
    NODES,
    Catalog,
    GarageDisk,
    Recipe,
    recipes,
    room_needed,
)
from cotune.cluster.store.peers import POLL_S, Peers
from cotune.cluster.store.turns import Turns
from cotune.storage.checkpoints.failures import Failure, Full, Missing
from cotune.storage.checkpoints.nodes.calls import Caller
from cotune.storage.checkpoints.nodes.messages import Object, Priority, Request

# A try that has found an object damaged is repeated after this, as a peer may be back.
_RETRY_S = 30.0

_log = structlog.get_logger()


class GetCatalog(Request):
    pass


class GetBlock(Request):
    name: bytes


class Block(Struct, tag=True):
    data: bytes | None


class Migration:
    def __init__(self, disk: Disk, peers: Peers, turns: Turns, caller: Caller) -> None:
        self._disk, self._peers, self._turns, self._caller = disk, peers, turns, caller
        self._old = GarageDisk(disk.root)
        self.catalog = replace(self._old.catalog(), blocks=self._old.block_sizes())
        # Until then the earlier release could run again, so the node takes nothing new.
        self.has_begun = not self._old.exists or bool(disk.held)
        self.is_refused = False
        # Some object that could be moved may be on no node yet.
        self.is_under_way = self._old.exists
        # It has done all that it can with the peers that it reaches.
        self.has_caught_up = not self._old.exists
        # For people: why Garage's files are still there.
        self.detail = "moving the checkpoints of an earlier release" * self._old.exists
        self._tried_at: dict[bytes, float] = {}

    async def block(self, request: GetBlock) -> Block:
        return Block(await on_disk(self._old.block, request.name))

    async def run(self) -> None:
        own = self._peers.membership.own.number
        catalogs = {own: self.catalog}
        await on_disk(self._old.make_room)
        while self._old.exists:
            await asyncio.sleep(POLL_S / 2 if self.is_under_way else 4 * POLL_S)
            for number in self._old_peers.difference(catalogs):
                with contextlib.suppress(Failure):
                    node = self._peers.membership[number]
                    catalogs[number] = await self._caller.ask(node, GetCatalog(number), Catalog)
            directory = self._peers.directory
            awaited = (it for it in directory.present if it.number not in directory.overridden)
            unheard = [str(it) for it in awaited if it.number < NODES and it.number not in catalogs]
            if len(catalogs) > 1 or not unheard:
                await self._go_through(catalogs, ", ".join(unheard))
        self.catalog, self.detail = Catalog(), ""

    @property
    def _old_peers(self) -> set[int]:
        return {number for number in self._peers.in_touch if number < NODES}

    async def _go_through(self, catalogs: dict[int, Catalog], unheard: str) -> None:
        """While a node is `unheard`, it may know of other uses of a block, so none is freed."""
        live, dead, nameless = await on_disk(recipes, list(catalogs.values()))
        if not (self.has_begun or await self._begin_if_all_fits(live, catalogs)):
            return
        if not unheard:  # Or a node that missed a deletion would undo it, once this one is done.
            with contextlib.suppress(Failure):  # A full disk saves them once blocks are freed.
                await self._disk.delete(dict.fromkeys(dead, int(time.time())))
        uses = Counter(name for recipe in live for name in recipe.blocks)
        unsafe, lacks_room = list[Recipe](), False

        async def free_what_is_safe(recent: list[Recipe]) -> list[Recipe]:
            safe = [] if unheard else [each for each in recent if self._is_settled(each)]
            uses.subtract(names := [name for each in safe for name in each.blocks])
            await on_disk(self._old.free, [name for name in names if not uses[name]])
            return [each for each in recent if each not in safe]

        originals: dict[object, Object] = {}
        for done, recipe in enumerate(live):
            if not self.has_caught_up:
                self.detail = (
                    f"moving an earlier release's checkpoints: {done} of {len(live)} objects"
                )
            try:
                if like := originals.get(recipe.content):
                    await self._link(recipe.object, like)
                await self._move(recipe)
            except Full:
                lacks_room |= not self._is_settled(recipe)
            if recipe.object.id in self._disk.held:
                originals[recipe.content] = recipe.object
            unsafe[-8:] = await free_what_is_safe([*unsafe[-8:], recipe])
        unsafe = [each for each in unsafe if not self._is_settled(each)]
        lost = [each.object for each in unsafe if not self._peers.holders(each.object.id)]
        is_damaged = [each.id in self._tried_at for each in lost]
        self.has_caught_up, self.is_under_way = True, bool(unheard) or not all(is_damaged)
        why = "its copies are not yet on two nodes" * bool(unsafe)
        if nameless or not self.catalog.is_readable:
            why = "Garage's database is damaged"
        if lost:
            why = f"{len(lost)} objects cannot be read, such as {lost[0].key} of {lost[0].bucket}"
        why = "its disk is too full to move the rest" if lacks_room else why
        why = f"it has yet to hear from {unheard}" if unheard else why
        self.detail = f"keeps the files of an earlier release, as {why}"
        if not why:
            await on_disk(self._old.remove)
            _log.info("migrated", objects=len(live))

    async def _begin_if_all_fits(self, live: list[Recipe], catalogs: dict[int, Catalog]) -> bool:
        """Two nodes that are far enough apart must have the room, unless one has begun."""
        peers, directory, lacking = self._peers, self._peers.directory, {}
        for node in directory.active:
            if (spare := directory.spare_bytes.get(node.number)) is not None:
                blocks = catalogs.get(node.number, Catalog()).blocks
                lacking[node] = await on_disk(room_needed, live, blocks) - max(0, spare)
        short = [node for node, count in lacking.items() if count > 0]
        fits = not short or directory.without(short).safe_pair(lacking.keys() - short)
        self.has_begun = bool(fits) or any(peers.holders(each.object.id) for each in live)
        self.is_refused = not self.has_begun
        if self.is_refused:
            needs = ", ".join(f"{ceil(lacking[node] / 2**20)} MiB on {node}" for node in short)
            self.detail = (
                f"it has changed nothing, as an earlier release's checkpoints lack {needs}; make"
                " that room, or start the earlier release again and delete some jobs"
            )
        return self.has_begun

    def _is_settled(self, recipe: Recipe) -> bool:
        its, directory = recipe.object.id, self._peers.directory.for_size(recipe.object.size)
        return bool(directory.safe_pair(self._peers.holders(its))) or its in self._disk.deleted

    async def _link(self, described: Object, like: Object) -> None:
        """Also in place of a whole copy, which a peer may have sent, or 0.5.0 have written."""
        disk = self._disk
        if described.id in disk.deleted or await on_disk(disk.are_one_file, described, like):
            return
        place = Priority.UPLOAD, described.bucket, described.size
        with contextlib.suppress(Failure), self._turns.enter(*place) as turn:
            async with disk.drafting(described) as draft:
                if await disk.verify(like, turn) and await disk.borrow(like, draft):
                    await disk.keep(draft, described)

    async def _move(self, recipe: Recipe) -> None:
        disk, its = self._disk, recipe.object.id
        if its in disk.held or its in disk.deleted:
            return
        if its in self._tried_at and time.monotonic() < self._tried_at[its] + _RETRY_S:
            return
        if self._is_settled(recipe) and (self.has_caught_up or not self._old.has(recipe.blocks)):
            return
        if recipe.object.size > max(0, disk.spare_bytes):
            raise Full
        for parts in recipe.ways:
            try:
                return await self._assemble(recipe, list(parts))
            except Missing:
                continue
            except Full:
                raise
            except Failure:
                return
        self._tried_at[its] = time.monotonic()

    async def _assemble(self, recipe: Recipe, parts: list[bytes]) -> None:
        described, rest = recipe.object, memoryview(b"")

        async def source(room: memoryview) -> int:
            nonlocal rest
            if not (rest or parts):
                raise Missing
            if not rest:
                part = parts.pop(0)
                rest = memoryview(part if recipe.is_inline else await self._fetch(part))
            count = min(len(rest), len(room))
            room[:count], rest = rest[:count], rest[count:]
            return count

        with self._turns.enter(Priority.UPLOAD, described.bucket, described.size) as turn:
            async with self._disk.drafting(described) as draft:
                await direct.write(draft, described, source, turn)
                await self._disk.keep(draft, described)

    async def _fetch(self, name: bytes) -> bytes:
        if data := await on_disk(self._old.block, name):
            return data
        for number in self._old_peers:
            node = self._peers.membership[number]
            if data := (await self._caller.ask(node, GetBlock(number, name), Block)).data:
                return data
        raise Missing
