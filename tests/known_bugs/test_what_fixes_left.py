"""The narrower cases that fixes left open. Each varies the test of its fix."""

import pytest


def still_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
