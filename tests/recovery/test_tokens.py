"""Which tokens work after `recover`."""

import json

import pytest

from galewatch.cli.recover import recover
from galewatch.cluster.config import Cluster, load_cluster, token_digest
from galewatch.cluster.folder import parse_machines, write_cluster
from galewatch.log.tokens import Grant, Tokens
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

    after = salvaged(load_cluster(home).recovered_in(home) / "data").tokens
    digests = {grant.digest for grant in after.granted.values()}
    digests |= set() if after.is_first_revoked else {token_digest("first")}
    operators = json.loads((home / "client.json").read_text())["token"]
    assert (operators == "first") == ("first" in working)
    assert digests == {token_digest(operators if name == "new" else name) for name in working}
