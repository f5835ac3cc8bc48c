"""Which tokens work after `recover`."""

import json

import pytest

from galewatch.cli.recover import recover
from galewatch.cluster.config import Cluster, load_cluster, token_digest
from galewatch.cluster.folder import parse_machines, write_cluster
from galewatch.log.ledger.tokens import Grant, Tokens, after
from tests.recovery.test_salvage import LOG, folder, salvaged


@pytest.mark.parametrize(
    ("revoke_tokens", "is_first_revoked", "working"),
    [
        (None, False, {"first"}),
        (None, True, {"new"}),
        (True, False, {"new"}),
        (False, False, {"first", "ana"}),
        (False, True, {"new", "ana"}),
    ],
)
def test_the_operator_has_one_and_none_that_may_be_revoked_is_kept_unasked(
    tmp_path, revoke_tokens, is_first_revoked, working
):
    before = Tokens({"ana": Grant("ana", token_digest("ana"), ["operate"])}, is_first_revoked)
    data, home = folder(tmp_path / "data", LOG, tokens=before), tmp_path / "dir"
    machines = parse_machines([f"n{number}=127.0.0.{number}:7100" for number in range(1, 6)])
    write_cluster(home, Cluster(1, "c", machines, "first", "secret", False))

    recover(home, [data], revoke_tokens=revoke_tokens, yes=True)

    table = salvaged(load_cluster(home).recovered_in(home) / "data").tokens
    digests = {grant.digest for grant in table.granted.values()}
    digests |= set() if table.is_first_revoked else {token_digest("first")}
    operators = json.loads((home / "client.json").read_text())["token"]
    assert (operators == "first") == ("first" in working)
    assert digests == {token_digest(operators if name == "new" else name) for name in working}


def recovered(tmp_path, before, own, revoke_tokens):
    """The token in `client.json`, and the tokens by name, after `own` was in it."""
    data, home = folder(tmp_path / "data", LOG, tokens=before), tmp_path / "dir"
    machines = parse_machines([f"n{number}=127.0.0.{number}:7100" for number in range(1, 6)])
    write_cluster(home, Cluster(1, "c", machines, "first", "secret", False), own)
    recover(home, [data], revoke_tokens=revoke_tokens, yes=True)
    rewritten = salvaged(load_cluster(home).recovered_in(home) / "data")
    table = rewritten.tokens or Tokens()
    for entry in () if rewritten.tokens else rewritten.tail:
        after(table, entry)
    return json.loads((home / "client.json").read_text())["token"], table.granted


@pytest.mark.parametrize("revoke_tokens", [None, False])
def test_a_personal_token_keeps_its_one_name_and_its_roles(tmp_path, revoke_tokens):
    before = Tokens({"ana": Grant("ana", token_digest("ana"), ["operate"])}, True)
    token, granted = recovered(tmp_path, before, "ana", revoke_tokens)
    assert token == "ana"
    assert [(one.name, one.digest, one.roles) for one in granted.values()] == [
        ("ana", token_digest("ana"), ["admin"])
    ]


@pytest.mark.parametrize("revoke_tokens", [None, False])
@pytest.mark.parametrize(
    ("before", "own"),
    [
        (Tokens({"ana": Grant("ana", token_digest("ana"), ["operate"])}, True), "revoked"),
        (Tokens({"bot": Grant("bot", token_digest("bot"), ["read"])}), "bot"),
        (None, "first"),  # A log of 0.5.0, whose ledger does not say what was revoked.
    ],
)
def test_a_token_that_the_log_does_not_let_operate_is_replaced(tmp_path, before, own, revoke_tokens):
    token, granted = recovered(tmp_path, before, own, revoke_tokens)
    operators = {one.digest for one in granted.values() if "admin" in one.roles}
    assert token_digest(token) in operators and token_digest(own) not in operators
