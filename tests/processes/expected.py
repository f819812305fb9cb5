"""Tells a known bug from a test that could not run."""

import pytest


class BugError(Exception):
    """The bug has shown. Any other exception fails the test."""


def expect(right: object, otherwise: str) -> None:
    """States the right behaviour. A step on the way there uses `assert`."""
    if not right:
        raise BugError(otherwise)


def known_issue(reason: str) -> pytest.MarkDecorator:
    """The test must show its bug in every run."""
    return pytest.mark.xfail(reason=reason, raises=BugError, strict=True)


def racy_issue(reason: str) -> pytest.MarkDecorator:
    """The bug, or the way to it, depends on a race or on real time. No outcome fails the run."""
    return pytest.mark.xfail(reason=reason, strict=False)
