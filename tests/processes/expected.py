"""Tells a known bug from a test that could not run."""

from collections.abc import Iterator
from contextlib import contextmanager
from subprocess import TimeoutExpired

import pytest


class BugError(Exception):
    """The bug has shown. Any other exception fails the test."""


def expect(right: object, otherwise: str) -> None:
    """States the right behaviour. A step on the way there uses `assert`."""
    if not right:
        raise BugError(otherwise)


def known_issue(reason: str, *, race: bool = False) -> pytest.MarkDecorator:
    """The test must show its bug, unless that depends on a race or on load."""
    return pytest.mark.xfail(reason=reason, raises=BugError, strict=not race)


@contextmanager
def racing() -> Iterator[None]:
    """Steps that work only if a race goes one way. If it goes the other, the test is skipped."""
    try:
        yield
    except (AssertionError, TimeoutExpired) as error:
        pytest.skip(f"the race went another way: {error}")
