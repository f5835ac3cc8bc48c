"""Which tokens a rotation revokes."""

import asyncio

import pytest

from galewatch.cli.machine import rotate


class Tokens:
    """The routes that a rotation's last step uses. `admin-new` is in `client.json`."""

    def __init__(self, reasons):
        self.reasons = reasons

    async def call(self, method, path, body=None):
        if path == "/v1/credentials":
            return {"token": "admin-new"}
        if method == "GET":
            return [{"name": name, "reason": reason} for name, reason in self.reasons.items()]
        return self.reasons.pop(body["name"])


def left_by_rotation(reasons):
    asyncio.run(rotate._revoke_old_tokens(Tokens(reasons)))
    return set(reasons)


@pytest.mark.parametrize("reason", [rotate._REPLACES + "admin-0a1b2c3d", ""])
def test_a_rotation_that_0_8_0_began_revokes_the_old_token(reason):
    assert left_by_rotation({"admin-0a1b2c3d": "", "admin-new": reason}) == {"admin-new"}


@pytest.mark.parametrize("name", ["ada2", "ada"])
def test_a_rotation_spares_a_new_token_with_a_replaced_ones_name(name):
    reasons = {"admin-old": rotate._REPLACES + "ada", name: "", "admin-new": rotate._REPLACES + "admin-old"}
    assert left_by_rotation(reasons) == {name, "admin-new"}


def test_a_rotation_that_was_begun_twice_revokes_both_earlier_tokens():
    reasons = {"ada": "", "admin-20270109": "", "admin-old": rotate._REPLACES + "ada"}
    assert left_by_rotation(reasons | {"admin-new": rotate._REPLACES + "admin-old"}) == {
        "admin-20270109",
        "admin-new",
    }
