"""What the fixes of bugs 2282, 2303 and 2304 left open."""

import pytest


def bug(number):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {number}")
