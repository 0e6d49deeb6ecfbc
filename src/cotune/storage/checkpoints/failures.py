"""How the store fails, and which failures no waiting cures."""

from collections.abc import Mapping

from cotune.core.errors import CotuneError

UNTRUSTED = "its certificate is not trusted; if the secret has changed, issue the ticket again"


class StoreError(CotuneError):
    """The store could not do it, at any endpoint; the message has each one's answer."""


class StoreFull(StoreError):
    pass


class StoreRefused(StoreError):
    """The store answers, and will not do it however often it is asked."""


class NeedsGrant(StoreError):
    """Only nodes across the spine are left, and this worker may not send there."""


class NoCopy(StoreRefused):
    """The object is missing or damaged wherever it could be."""


class Failure(Exception):
    """One try at one endpoint failed."""


class Final(Failure):
    """The endpoint works, and will not do it."""


class NoneInPod(Failure):
    pass


class Missing(Final):
    """It has no whole copy."""


class Corrupt(Missing):
    pass


class Full(Failure):
    pass


class WrongClock(Failure):
    """The request bore the wrong time. The next will bear the endpoint's own."""


class Damaged(Failure):
    """The endpoint refuses an upload that is unlike its checksum. The next may arrive whole."""


def most_are(kind: type[Failure], failures: Mapping[str, Failure]) -> bool:
    return 2 * sum(isinstance(why, kind) for why in failures.values()) > len(failures)


def summary(failures: Mapping[str, Failure]) -> str:
    endpoints: dict[str, list[str]] = {}
    for endpoint, why in sorted(failures.items()):
        endpoints.setdefault(str(why), []).append(endpoint)
    return "; ".join(f"{', '.join(where)}: {why}" for why, where in endpoints.items())
