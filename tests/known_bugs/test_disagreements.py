"""The mark of an expected failure."""

import pytest


def bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {reason}")
