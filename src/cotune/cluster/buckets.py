"""A job's key and bucket in Garage, made so that any node can finish what another began.

Garage has no transactions, lists for a key only the buckets that it may use, and refuses a name
that is taken. So a bucket is first opened to the key, and only then named. Nothing is ever deleted
or renamed; a try that is cut short leaves at most an empty bucket.

Garage can stall between checking a name and writing it, and the later write wins. So two nodes must
never try to name different buckets. A key's row is written to a majority and read from one, so of
two that each open a bucket and then look, at least one sees both.
"""

import re
from typing import Any

from cotune.cluster.garage import Garage, GarageError
from cotune.core.tickets import StoreAccess

_NOT_FOUND = 404
_READ_WRITE = {"read": True, "write": True}
# Only this refusal tells which bucket a key's name leads to. It gives the start of the ID.
_NAME_TAKEN = re.compile("points to different bucket: ([0-9a-f]{16})")


class Contested(Exception):
    """Another node has opened a bucket to the key too, and none is named."""


async def named_bucket(garage: Garage, access: StoreAccess) -> str | None:
    buckets = await _buckets_of(garage, access) or ()
    return min((each["id"] for each in buckets if each["localAliases"]), default=None)


async def has_key(garage: Garage, access: StoreAccess) -> bool:
    return await _buckets_of(garage, access) is not None


async def make_bucket(garage: Garage, access: StoreAccess, job: str) -> None:
    if (buckets := await _buckets_of(garage, access)) is None:
        key = {"accessKeyId": access.key_id, "secretAccessKey": access.secret, "name": job}
        await garage.call("ImportKey", key)
    bucket = min(each["id"] for each in buckets or [await garage.call("CreateBucket", {})])
    await _open(garage, access, bucket)
    buckets = await _buckets_of(garage, access) or []
    if len(buckets) == 1:
        await _name_or_take_named(garage, access, bucket)
    elif not any(each["localAliases"] for each in buckets):
        # Some may be on one node only. Whoever comes later must see the contest too.
        for each in buckets:
            await _open(garage, access, each["id"])
        raise Contested


async def choose_bucket(garage: Garage, access: StoreAccess) -> None:
    """After a contest, and only once no other node can be naming one."""
    buckets = await _buckets_of(garage, access) or ()
    chosen = min(buckets, key=lambda each: (not each["localAliases"], each["id"]))
    await give_bucket(garage, access, chosen["id"])


async def give_bucket(garage: Garage, access: StoreAccess, bucket: str) -> None:
    await _open(garage, access, bucket)
    await _name_or_take_named(garage, access, bucket)


async def _name_or_take_named(garage: Garage, access: StoreAccess, bucket: str) -> None:
    """If the name already leads to another bucket, that one is the job's."""
    try:
        await _name(garage, access, bucket)
    except GarageError as error:
        if not (taken := _NAME_TAKEN.search(str(error))):
            raise
        other = await garage.call("GetBucketInfo", search=taken[1])
        await give_bucket(garage, access, other["id"])


async def _open(garage: Garage, access: StoreAccess, bucket: str) -> None:
    pair = {"bucketId": bucket, "accessKeyId": access.key_id}
    await garage.call("AllowBucketKey", pair | {"permissions": _READ_WRITE})


async def _name(garage: Garage, access: StoreAccess, bucket: str) -> None:
    pair = {"bucketId": bucket, "accessKeyId": access.key_id}
    # Only this key knows the name. A global one would be in a table that Garage's repair omits.
    await garage.call("AddBucketAlias", pair | {"localAlias": access.bucket})


async def _buckets_of(garage: Garage, access: StoreAccess) -> list[Any] | None:
    """None if there is no such key."""
    try:
        return list((await garage.call("GetKeyInfo", id=access.key_id))["buckets"])
    except GarageError as error:
        if error.status != _NOT_FOUND:
            raise
        return None
