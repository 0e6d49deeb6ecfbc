"""A generator can tell a `break` or an exit from an exception that ends the loop over it."""

import sys
from contextlib import suppress
from itertools import islice, product

import pytest

from cotune.torch.engines.leaving import is_by_error, loops_code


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


def by_exit(steps):
    for _ in steps():
        sys.exit()


def by_raise(steps):
    for _ in steps():
        raise ValueError


def by_call(steps):
    for _ in steps():
        int("no number")


def by_break_with_a_name(steps):
    named = steps()
    for _ in named:
        break


def by_raise_with_a_name(steps):
    named = steps()
    for _ in named:
        raise ValueError


def by_slice(steps):
    for _ in islice(steps(), 1):
        pass


ERRORS = by_raise, by_call, by_raise_with_a_name
CAUGHT = pytest.mark.xfail(strict=True, reason="it is closed only once the error has been handled")
OTHERS = by_break, by_return, by_exit, by_break_with_a_name, by_slice


@pytest.mark.parametrize(
    ("wrap", "leave"),
    [
        *product([iter, enumerate, passed_on, tqdm], [by_raise, by_call, *OTHERS]),
        pytest.param(iter, by_raise_with_a_name, marks=CAUGHT),
    ],
)
def test_an_error_is_told_from_leaving_on_purpose(wrap, leave):
    seen = []

    def steps():
        loop = loops_code()
        try:
            yield from range(3)
        finally:
            seen.append(is_by_error(loop))

    with suppress(ValueError, SystemExit):
        leave(lambda: wrap(steps()))
    assert seen == [leave in ERRORS]
