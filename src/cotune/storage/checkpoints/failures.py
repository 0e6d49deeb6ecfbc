"""How the store fails, and which failures no waiting cures."""

from cotune.core.errors import CotuneError


class StoreError(CotuneError):
    """The store could not do it, at any endpoint; the message has each one's answer."""


class StoreFull(StoreError):
    pass


class StoreRefused(StoreError):
    """The store answers, and will not do it however often it is asked."""


class NoBucket(StoreRefused):
    """The job has never had a ticket."""


class NoCopy(StoreRefused):
    """Most endpoints answer that the object is missing or damaged."""


class Failure(Exception):
    """One try at one endpoint failed."""


class Final(Failure):
    """The endpoint works, and will not do it."""


class Unknown(Final):
    """The cluster's own store has never admitted the job."""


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
