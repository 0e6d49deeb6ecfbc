"""One job's objects on the store nodes. Each method makes one round of tries, and `Store` repeats.

No node coordinates. A caller puts an object on two nodes itself, and lists or deletes on all.
"""

import asyncio
import contextlib
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable
from functools import lru_cache, partial
from itertools import combinations, starmap
from math import inf
from posixpath import commonpath
from typing import TypeVar

import yarl
from msgspec.structs import replace

from cotune.core.entries import Shard
from cotune.core.tickets import ELSEWHERE, Address, Credentials, StoreAccess, near_pods
from cotune.storage.checkpoints.backend import Blob, SmallGrant, Upload, digest_of, new_stamp
from cotune.storage.checkpoints.contents import SYNCED
from cotune.storage.checkpoints.failures import (
    Failure,
    Final,
    Full,
    Missing,
    NoneInPod,
    most_are,
    summary,
)
from cotune.storage.checkpoints.hedging import Attempt, Exhausted, Progress, Timed, finish, quickest
from cotune.storage.checkpoints.nodes import messages
from cotune.storage.checkpoints.nodes.calls import AtTarget, Caller
from cotune.storage.checkpoints.nodes.directory import Directory, Member, merged
from cotune.storage.checkpoints.nodes.messages import Deleted, Done, Listing, Object, Priority
from cotune.storage.checkpoints.nodes.wire import Wire
from cotune.transport.metering import Pacer

_DIRECTORY_FRESH_S = 5.0
_SHUNNED_S = 30.0
# Once enough nodes have answered, the rest get this long.
_STRAGGLERS_S = 0.5
_UPLOADS_AT_ONCE = 4
# A signal's shard that has been crossing this long gets a second copy where it is.
_CROSSING_PATIENCE_S = 2.0
_OBJECTS_AT_ONCE, _IDS_AT_ONCE = 2000, 30_000

T = TypeVar("T")


class _Knowledge:
    """What this process has learned of one store."""

    def __init__(self) -> None:
        self.directory, self.fresh_until = Directory(()), -inf
        # Nodes that have been slow, and so are tried last until then.
        self.shunned: dict[Address, float] = {}


@lru_cache(maxsize=16)
def _knowledge_of(endpoints: tuple[str, ...], authority: str) -> _Knowledge:
    return _Knowledge()


class _Round:
    """The nodes that one round of tries is using, and those that have failed it."""

    def __init__(self, known: _Knowledge) -> None:
        self._known, self.directory = known, known.directory
        self.failures: dict[Member, Failure] = {}
        self.busy: set[Member] = set()
        self._tries: Counter[Member] = Counter()

    def is_doubted(self, node: Member) -> bool:
        is_shunned = self._known.shunned.get(node.address, -inf) > time.monotonic()
        return is_shunned or node.number in self.directory.unfit

    def shun(self, node: Member) -> None:
        self._known.shunned[node.address] = time.monotonic() + _SHUNNED_S

    def best(self, nodes: Iterable[Member], order: Callable[[Member], object]) -> Member | None:
        free = (each for each in nodes if each not in self.failures and each not in self.busy)
        ranked = sorted(free, key=lambda it: (self._tries[it], self.is_doubted(it), order(it)))
        return ranked[0] if ranked else None

    def attempt(self, node: Member, work: Callable[[Progress], Awaitable[T]]) -> Attempt[T]:
        self.busy.add(node)
        self._tries[node] += 1

        async def noted(progress: Progress) -> T:
            try:
                return await work(progress)
            except Failure as failure:
                if not isinstance(failure, _NotItsFault):
                    self.failures[node] = failure
                raise
            finally:
                self.busy.discard(node)
                if progress.is_outrun and not progress.is_queued:
                    self.shun(node)

        return noted

    def failure(self, kind: type[Failure] = Failure) -> Failure:
        self._known.fresh_until = -inf
        said = {str(node): why for node, why in self.failures.items()}
        is_refused = most_are(Final, said) and not any(
            isinstance(w, Missing) for w in said.values()
        )
        return (Final if is_refused else kind)(summary(said) or "too few store nodes are left")


class _NotItsFault(Failure):
    """The node that was to send it a copy has failed."""


class Nodes:
    """`pod` is the caller's. With `stays_in_pod`, it has no grant to upload over the spine."""

    def __init__(
        self,
        access: StoreAccess,
        credentials: Credentials,
        pacer: Pacer | None,
        dscp: int,
        pod: int,
        stays_in_pod: bool,
    ) -> None:
        self._access, self._bucket = access, access.bucket
        self._pacer, self.pod, self.stays_in_pod = pacer, pod, stays_in_pod
        self._caller = Caller(access.identity, credentials, dscp)
        self._known = _knowledge_of(access.endpoints, credentials.authority)
        self.grant = SmallGrant(None if pod != ELSEWHERE and pod in access.pods else pacer)
        self.sending = asyncio.Semaphore(_UPLOADS_AT_ONCE)

    async def put(self, upload: Upload) -> None:
        await _Placing(self, await self._round(), upload, self._object(upload)).run()

    async def preseed(self, upload: Upload) -> None:
        """To the node of this pod that the other pod's copy will be offered to first."""
        tries = await self._round()
        near = (each for each in tries.directory.active if not each.is_far_from(self.pod))
        if node := tries.best(near, lambda each: each.rank(upload.key)):
            request = messages.Put(node.number, self._object(upload), _priority(upload), True)
            async with self.sending:
                await self.send(node, request, upload.data, Progress())

    async def get(self, shard: Shard, room: memoryview) -> Blob:
        def allocate(size: int) -> memoryview:
            if size != shard.size:
                raise Missing("its copy has another size")
            return room

        await self._download(shard.key, 0, shard.size, shard.digest, allocate)
        if await digest_of(room) != shard.digest:  # A node that was given up had a damaged copy.
            raise Failure("it arrived damaged")
        return room

    async def read(self, key: str, start: int, stop: int, digest: str = "") -> bytes:
        return bytes(
            await self._download(key, start, stop, digest, lambda n: memoryview(bytearray(n)))
        )

    async def names(self, prefix: str) -> tuple[list[str], str]:
        objects, _, doubt = await self._objects(prefix)
        return sorted({each.key for each in objects}), doubt

    async def is_empty(self, prefix: str) -> bool:
        tries = await self._round()
        request = partial(messages.List, bucket=self._bucket, prefix=prefix)

        def silent(answers: dict[int, Listing]) -> list[Member]:
            told = _agreed([each.directory for each in answers.values()] or [tries.directory])
            return [it for it in told.present if it.number not in {*answers, *told.overridden}]

        def is_enough(answers: dict[int, Listing]) -> bool:
            """Many names may wait for one node, and must not each wait out its silence."""
            missed = frozenset[int]().union(*(each.directory.absent for each in answers.values()))
            return all(each.number in missed for each in silent(answers))

        answers = await self._ask_all(tries, request, Listing, is_enough)
        if nodes := silent(answers):
            raise Failure(f"{', '.join(map(str, nodes))} must answer, or be overridden")
        return not any(each.objects or each.is_migrating for each in answers.values())

    async def standing(self, shards: Collection[Shard]) -> tuple[bool, bool]:
        tries, prefix = await self._round(), commonpath([each.key for each in shards])
        request = partial(messages.List, bucket=self._bucket, prefix=prefix, only_held=True)

        def holders(answers: dict[int, Listing]) -> list[set[int]]:
            found = defaultdict[Shard, set[int]](set)
            for number, answer in answers.items():
                for each in answer.objects:
                    found[Shard(each.key, each.size, each.digest)].add(number)
            return [found[each] for each in shards]

        answers = await self._ask_all(tries, request, Listing, lambda some: all(holders(some)))
        if not answers:
            raise tries.failure()
        directory, held = tries.directory, holders(answers)
        staying = ([it for it in directory.active if it.number in its] for its in held)
        rules = (directory.for_size(each.size) for each in shards)
        return all(held), all(map(Directory.safe_pair, rules, staying))

    async def current(self, prefix: str) -> list[Object]:
        """All that are acknowledged, and none that a node only lists as it missed a deletion."""
        listed, deleted_before, _ = await self._objects(prefix, ())
        ids, gone = [each.id for each in listed], set[Object]()
        for start in range(0, len(ids) or 1, _IDS_AT_ONCE):
            seen, deleted, doubt = await self._objects(prefix, ids[start : start + _IDS_AT_ONCE])
            if doubt:
                raise Failure(doubt)
            gone |= listed - seen
        found = list(seen - gone)
        # What replaced one of these may lie on nodes that had answered already.
        for key in {it.key for it in deleted - deleted_before}.difference(it.key for it in found):
            found += (each for each in await self.current(key) if each.key == key)
        return found

    async def delete(self, keys: Collection[str], is_always_confirmed: bool = False) -> None:
        """If it `is_always_confirmed`, one pod cannot say that a key is gone already."""
        doomed, (listed, _, doubt) = set(keys), await self._objects("")
        objects = [each for each in listed if each.key in doomed]
        if doubt and is_always_confirmed:
            raise Failure(doubt)
        if objects or is_always_confirmed:
            await self.delete_objects(objects)
        unseen = doomed.difference(each.key for each in objects)
        # Only S3 has keys that end so.
        if doubt and not all(key.endswith(SYNCED) for key in unseen):
            raise Failure(doubt)

    async def delete_objects(self, objects: list[Object]) -> None:
        """The nodes tell each other, so it is enough that a deletion is as safe as an object."""
        tries = await self._round()

        def is_safe(done: dict[int, Done]) -> bool:
            directory = tries.directory.without(tries.failures)
            return bool(directory.safe_pair(it for it in directory.present if it.number in done))

        for start in range(0, len(objects) or 1, _OBJECTS_AT_ONCE):
            request = partial(messages.Delete, objects=objects[start : start + _OBJECTS_AT_ONCE])
            if not is_safe(await self._ask_all(tries, request, Done, is_safe)):
                raise tries.failure()

    async def _objects(
        self, prefix: str, suspects: Collection[bytes] | None = None
    ) -> tuple[set[Object], set[Object], str]:
        """Then, if any may be `suspects`, those just deleted; and why some may be missing."""
        tries, asked = await self._round(), list(suspects or ())

        def request(node: int) -> messages.List:
            return messages.List(node, self._bucket, prefix, False, asked, suspects is not None)

        def shows_all(answers: dict[int, Listing]) -> bool:
            unhealed = [number for number, each in answers.items() if not each.is_healed]
            told = [each.directory for each in answers.values()]
            return bool(told) and _agreed(told).shows_all(answers, unhealed)

        answers = await self._ask_all(tries, request, Listing, shows_all)
        if not answers:
            raise tries.failure()
        members = merged(
            tries.directory.members, *(it.directory.members for it in answers.values())
        )
        if members != tries.directory.members:
            self._known.directory = replace(tries.directory, members=members)
            self._known.fresh_until = time.monotonic() + _DIRECTORY_FRESH_S
            return await self._objects(prefix, suspects)
        doubt = "" if shows_all(answers) else str(tries.failure())
        if any(each.is_migrating for each in answers.values()):
            doubt = "the store is still moving the checkpoints of an earlier release"
        listed = {each for answer in answers.values() for each in answer.objects}
        deleted = {its for answer in answers.values() for its in answer.deleted}
        lately = {each for answer in answers.values() for each in answer.lately_deleted}
        return {each for each in listed if not deleted or each.id not in deleted}, lately, doubt

    async def send(
        self, node: Member, request: messages.Put, data: Blob, progress: Progress
    ) -> None:
        pacer = self._pacer_to(node, progress)
        if self.lacks_booking(node):
            request = replace(request, unbooked_from=self.pod)

        async def write(wire: Wire) -> None:
            if node.may_meet_tenants(self.pod):
                wire.yield_to_tenants(self._known.directory.buffer_s, pacer.floor if pacer else 0)
            await wire.write(memoryview(data), pacer)

        await self._caller.put(node, request, write, progress, pacer)

    async def ask(self, node: Member, request: object, kind: type[T], progress: Progress) -> T:
        return await self._caller.ask(node, request, kind, progress, self._pacer_to(node, progress))

    def is_near(self, node: Member) -> bool:
        """It is in the caller's pod; or on its machine, under a grant that would not bind."""
        if node.may_meet_tenants(self.pod):
            return False
        return not node.is_far_from(self.pod) or self.grant.outruns_disks

    def lacks_booking(self, node: Member) -> bool:
        """A capped link lies between them, and jobs book none for a pod that has its own nodes."""
        capped = self._known.directory.capped
        is_capped = bool(capped if self.pod == ELSEWHERE else capped & {self.pod, node.pod})
        today = tuple(each.pod for each in self._known.directory.present)  # A ticket may be old.
        is_booked = self._pacer and self.pod not in near_pods(self._access.pods) | near_pods(today)
        return is_capped and not is_booked and node.may_meet_tenants(self.pod)

    def _object(self, upload: Upload) -> Object:
        return Object(self._bucket, upload.key, upload.stamp, len(upload.data), upload.digest)

    def _pacer_to(self, node: Member, progress: Progress) -> Pacer | None:
        return Timed(self._pacer, progress) if self._pacer and not self.is_near(node) else None

    async def _round(self) -> _Round:
        """A ticket need name only one node that is still there."""
        known, tries = self._known, _Round(self._known)
        if time.monotonic() < known.fresh_until:
            return tries
        urls = map(yarl.URL, self._access.endpoints)
        named = (
            _Endpoint(-1, Address(url.host or "", (url.port or 0) + 1), pod)
            for url, pod in zip(urls, self._access.endpoint_pods, strict=True)
        )
        nodes = {each.address: each for each in (*named, *known.directory.present)}.values()

        def offer(_: Progress | None) -> Attempt[Listing] | None:
            node = tries.best(nodes, lambda it: (it.is_far_from(self.pod), it.rank(self._bucket)))
            if not node:
                return None
            return tries.attempt(node, partial(self.ask, node, messages.GetDirectory(), Listing))

        try:
            known.directory = (await quickest(offer, 0)).directory
        except Exhausted:
            raise tries.failure() from None
        known.fresh_until = time.monotonic() + _DIRECTORY_FRESH_S
        return _Round(known)

    async def _download(
        self, key: str, start: int, stop: int, digest: str, allocate: Callable[[int], memoryview]
    ) -> memoryview:
        tries = await self._round()

        async def get(node: Member, progress: Progress) -> memoryview:
            pacer, wanted = self._pacer_to(node, progress), (self._bucket, key, start, stop, digest)
            pacer = None if self.lacks_booking(node) else pacer  # Then the node keeps to its cap.
            way = node.may_meet_tenants(self.pod), pacer.floor if pacer else None
            request = messages.Get(node.number, *wanted, *way, self.pod)
            return await self._caller.get(node, request, allocate, progress, pacer)

        def offer(slow: Progress | None) -> Attempt[memoryview] | None:
            hints = (it for it in tries.failures.values() if isinstance(it, messages.Elsewhere))
            named = {number for hint in hints for number in hint.holders}
            node = tries.best(
                _worth_trying(tries.directory.present, self.pod, slow),
                lambda it: (it.number not in named, it.is_far_from(self.pod), it.rank(key)),
            )
            return tries.attempt(node, partial(get, node)) if node else None

        try:
            return await quickest(offer, stop - start)
        except Exhausted:
            # While any node that could have it is away, it only looks lost.
            said = (tries.failures.get(each) for each in tries.directory.awaited)
            is_lost = all(isinstance(each, Missing) for each in said)
            raise tries.failure(Missing if is_lost else Failure) from None

    async def _ask_all(
        self,
        tries: _Round,
        request: Callable[[int], object],
        kind: type[T],
        is_enough: Callable[[dict[int, T]], bool],
    ) -> dict[int, T]:
        asking: dict[asyncio.Task[T], Member] = {}
        for node in tries.directory.present:
            attempt = tries.attempt(node, partial(self.ask, node, request(node.number), kind))
            asking[asyncio.create_task(attempt(Progress()))] = node
        answers: dict[int, T] = {}
        try:
            while asking:
                if (enough := is_enough(answers)) and all(map(tries.is_doubted, asking.values())):
                    timeout: float | None = _STRAGGLERS_S / 10
                else:
                    timeout = _STRAGGLERS_S if enough else None
                done, _ = await asyncio.wait(asking, timeout=timeout, return_when="FIRST_COMPLETED")
                if not done:
                    break
                for task in done:
                    node = asking.pop(task)
                    if not isinstance(task.exception(), Failure):
                        answers[node.number] = task.result()
        finally:
            await finish(*asking)
        return answers


class _Endpoint(Member, frozen=True):
    """A node that only the ticket has named."""

    def __str__(self) -> str:
        return str(self.address)


class _Placing:
    """Puts one object on two nodes that are far enough apart.

    If both are near, it sends to both at once. Otherwise it sends once, and that node reads its
    disk to pass it on, so no byte crosses the caller's link twice.
    """

    def __init__(self, nodes: Nodes, tries: _Round, upload: Upload, described: Object) -> None:
        self._nodes, self._tries, self._directory = nodes, tries, tries.directory
        self._upload, self._object = upload, described
        self._holders: list[Member] = []
        self._sources: Counter[Member] = Counter()
        self._copying = Progress()

    async def run(self) -> None:
        while not await self._place():
            # One pod may do, now that the only node outside it has failed.
            lenient, nodes = self._directory.without(self._tries.failures), self._directory.active
            left = [it for it in nodes if it in self._holders or it not in self._tries.failures]
            if self._directory.safe_pair(left) or not lenient.safe_pair(left):
                raise self._failure()
            self._directory = lenient
        lenient = self._directory.without(self._tries.failures)
        self._upload.is_crossing = not lenient.safe_pair(self._holders)
        assert self._upload.may_be_left_crossing or not self._upload.is_crossing

    async def _place(self) -> bool:
        self._near = list(filter(self._nodes.is_near, self._directory.counted))
        self._reachable = self._near if self._nodes.stays_in_pod else self._directory.counted
        try:
            if not self._holders:
                await self._send_first()
            if not self._directory.safe_pair(self._holders):
                await self._copy_apart()
        except Exhausted:
            return False
        return True

    async def _send_first(self) -> None:
        size, both_near = self._object.size, self._directory.safe_pair(self._near)
        async with self._nodes.sending, self._nodes.grant.turn():
            sends = [quickest(self._offer_send, size) for _ in range(2 if both_near else 1)]
            tasks = list(map(asyncio.create_task, sends))
            try:
                await asyncio.wait(tasks)
            finally:
                await finish(*tasks)
        for task in tasks:
            task.result()

    async def _copy_apart(self) -> None:
        crossing = asyncio.create_task(quickest(self._offer_copy, self._object.size))
        tasks = [crossing]
        if self._upload.may_be_left_crossing:
            tasks.append(asyncio.create_task(self._copy_in_pod(crossing)))
        try:
            for ended in asyncio.as_completed(tasks):
                with contextlib.suppress(Exhausted):
                    return await ended
            raise Exhausted
        finally:
            await finish(*tasks)

    async def _copy_in_pod(self, crossing: asyncio.Task[None]) -> None:
        """The wait for a disk or a preseed does not count, as that is no sign of a slow spine."""
        waited_s, pause_s = 0.0, _CROSSING_PATIENCE_S / 8
        while waited_s < _CROSSING_PATIENCE_S and not crossing.done():
            await asyncio.wait([crossing], timeout=pause_s)
            waited_s += 0 if self._copying.is_queued else pause_s
        while not any(starmap(self._directory.are_two_machines, combinations(self._holders, 2))):
            try:
                await quickest(self._offer_copy_in_pod, self._object.size)
            except Exhausted:  # A trial for the crossing may be using the node that is needed.
                if crossing.done():
                    raise
                await asyncio.wait([crossing], timeout=pause_s)

    def _offer_copy_in_pod(self, _: Progress | None) -> Attempt[None] | None:
        source, directory = self._holders[0], self._directory
        near = (each for each in directory.active if each.pod == source.pod)
        others = (each for each in near if directory.are_two_machines(source, each))
        target = self._tries.best(others, lambda it: it.rank(self._object.key))
        if not target or source in self._tries.failures:
            return None
        return self._tries.attempt(target, partial(self._copy, source, target))

    def _candidates(self, slow: Progress | None) -> list[Member]:
        """A node that answers may be slow by a cap, which a rival would only share."""
        nodes = _worth_trying(self._reachable, self._nodes.pod, slow)
        is_heard = slow and not slow.is_silent
        return [each for each in nodes if not (is_heard and self._nodes.lacks_booking(each))]

    def _offer_send(self, slow: Progress | None) -> Attempt[None] | None:
        """The best node that would do beside those that have the object, or are getting it."""
        apart, others = self._directory.are_apart, (*self._holders, *self._tries.busy)
        nodes = self._candidates(slow)
        node = self._tries.best(
            (each for each in nodes if all(apart(each, other) for other in self._holders)),
            lambda it: (
                it not in self._near,
                not all(apart(it, other) for other in others),
                it.rank(self._object.key),
            ),
        )
        return self._tries.attempt(node, partial(self._send, node)) if node else None

    def _offer_copy(self, slow: Progress | None) -> Attempt[None] | None:
        """Either end of a copy may be what is slow, so each trial changes both if it can."""
        key, preseed, failures = self._object.key, self._upload.preseed_pod, self._tries.failures
        if slow and slow.is_queued and preseed is not None:
            return None
        others = [each for each in self._candidates(slow) if each not in self._tries.busy]
        sources = [each for each in (*self._holders, *others) if each not in failures]
        if not (source := min(sources, key=self._sources.__getitem__, default=None)):
            return None
        self._sources[source] += 1
        if source not in self._tries.busy and self._directory.safe_pair([source, *self._holders]):
            return self._tries.attempt(source, partial(self._send, source))
        target = self._tries.best(
            (each for each in self._directory.active if self._directory.are_apart(source, each)),
            lambda it: (it.pod != preseed, it.rank(key)),
        )
        return self._tries.attempt(target, partial(self._copy, source, target)) if target else None

    async def _send(self, node: Member, progress: Progress) -> None:
        request = messages.Put(node.number, self._object, _priority(self._upload))
        await self._nodes.send(node, request, self._upload.data, progress)
        self._holders.append(node)

    async def _copy(self, source: Member, target: Member, progress: Progress) -> None:
        has_preseed = target.pod is not None and target.pod == self._upload.preseed_pod
        has_preseed &= target.pod != source.pod
        priority, self._copying = _priority(self._upload), progress
        request = messages.Copy(source.number, self._object, priority, target.number, has_preseed)
        try:
            if source not in self._holders:
                first_leg = Progress()
                progress.heard_at = lambda: first_leg.heard_at()
                await self._send(source, first_leg)
            await self._nodes.ask(source, request, Done, progress)
        except AtTarget as error:
            raise error.failure from None
        except Failure as failure:
            self._tries.failures[source] = failure
            raise _NotItsFault from None
        self._holders.append(target)

    def _failure(self) -> Failure:
        failures, directory = self._tries.failures, self._directory
        if any(isinstance(why, Deleted) for why in failures.values()):
            self._upload.stamp = new_stamp()
        full = [node for node, why in failures.items() if isinstance(why, Full)]
        room_would_do = directory.safe_pair([*full, *self._holders])
        nothing_else_would = not directory.safe_pair(set(directory.active).difference(full))
        failure = self._tries.failure(Full if room_would_do or nothing_else_would else Failure)
        is_stuck = self._nodes.stays_in_pod and failures.keys() >= set(self._near)
        if is_stuck and len(self._near) < len(directory.active) and type(failure) is Failure:
            return NoneInPod(f"no store node of its pod takes it ({failure})")
        return failure


def _priority(upload: Upload) -> Priority:
    return Priority.SIGNAL if upload.is_urgent else Priority.UPLOAD


def _worth_trying(nodes: Collection[Member], pod: int, slow: Progress | None) -> Iterable[Member]:
    """A queue is no reason to cross the spine."""
    near = [each for each in nodes if not each.is_far_from(pod)]
    return near if near and slow and slow.is_queued else nodes


def _agreed(told: Collection[Directory]) -> Directory:
    """A node is left out only if all say so, as one of them may not know that it is back."""
    return Directory(
        merged(*(each.members for each in told)),
        overridden=frozenset.intersection(*(each.overridden for each in told)),
        covered=frozenset.intersection(*(each.covered | each.overridden for each in told)),
    )
