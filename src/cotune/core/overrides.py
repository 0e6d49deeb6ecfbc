"""The terms that a ticket or an operator may give a job, where its script leaves room."""

from collections.abc import Iterable
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from cotune.core.errors import InputError


class Overrides(Struct, frozen=True, omit_defaults=True):
    """Each is a field of `Limits` too. A script's is a floor if named `min_`, else a ceiling."""

    tolerance: Annotated[float, Meta(ge=0, le=1)] | None = None
    max_accumulation: Annotated[int, Meta(ge=1, le=2**31)] | None = None
    min_bits: Annotated[float, Meta(ge=0, le=32)] | None = None
    mirror: bool | None = None

    @property
    def given(self) -> dict[str, Any]:
        return dict(msgspec.to_builtins(self))

    @classmethod
    def parse(cls, words: Iterable[str]) -> "Overrides":
        """From NAME=VALUE, as a script's options are typed."""
        given = {}
        for word in filter(None, (it.strip() for each in words for it in each.split(","))):
            name, _, value = word.lower().replace(" ", "").partition("=")
            if (name := name.replace("-", "_")) not in cls.__struct_fields__:
                raise InputError(f"{name!r} is no term; give {' or '.join(cls.__struct_fields__)}")
            given[name] = "0" * value.startswith(".") + value
            try:
                msgspec.convert(given, cls, strict=False)
            except msgspec.ValidationError as error:
                raise InputError(f"cannot use {word!r}: {error}") from None
        return msgspec.convert(given, cls, strict=False)


NO_OVERRIDES = Overrides()
