"""Credentials that are accepted and cannot be used."""

import pytest

from galewatch.errors import InvalidInput
from galewatch.gateway.backend import settings
from galewatch.policy.parse import default_policy_text, parse_policy


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 680: only Latin-1 can be sent")
def test_680_a_password_that_cannot_be_sent_is_refused():
    with pytest.raises(InvalidInput):
        settings.check("actuator", "http://:пароль@target", parse_policy(default_policy_text()), "1")
