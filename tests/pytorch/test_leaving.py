"""A generator can tell a `break` from an exception that ends the loop over it."""

from contextlib import suppress

import pytest

from cotune.torch.engines.leaving import is_by_break


def passed_on(steps):
    for step in steps:  # noqa: UP028  As a progress bar does it.
        yield step


def tqdm(steps):
    return pytest.importorskip("tqdm").tqdm(steps, disable=True)


def by_break(steps):
    for _ in steps():
        break


def by_return(steps):
    for step in steps():
        return step


def by_raise(steps):
    for _ in steps():
        raise ValueError


def by_call(steps):
    for _ in steps():
        int("no number")


def by_raise_with_a_name(steps):
    named = steps()
    for _ in named:
        raise ValueError


@pytest.mark.parametrize("wrap", [iter, enumerate, passed_on, tqdm])
@pytest.mark.parametrize("leave", [by_break, by_return, by_raise, by_call, by_raise_with_a_name])
def test_only_a_break_or_a_return_is_taken_for_one(wrap, leave):
    seen = []

    def steps():
        try:
            yield from range(3)
        finally:
            seen.append(is_by_break())

    with suppress(ValueError):
        leave(lambda: wrap(steps()))
    assert seen == [leave in (by_break, by_return)]
