"""What an earlier release granted and revoked, once this one has taken its place."""

import asyncio
import json
from contextlib import ExitStack

import pytest

from tests.cluster import running_cluster
from tests.formats.test_beside_a_release import COMMITS
from tests.formats.test_sharing_a_log import upgrade_three
from tests.operations.issuer import running_issuer
from tests.programs import eventually, released


def upgrade_all(cluster):
    for name in cluster.names:
        asyncio.run(cluster.stop(name))
    for name in cluster.names:
        cluster.start(name)
    cluster.wait_ready()


def create(cluster, name, role):
    def answer():
        status, text = cluster.ask("POST", "/v1/tokens", {"name": name, "roles": [role], "key": name})
        return status != 503 and json.loads(text)

    return eventually(answer, "an answer").get("token")


@pytest.mark.parametrize(("release", "is_repeat"), [("0.9.0", True), ("0.10.0", False)])
def test_a_request_for_an_operator_repeats_only_one_that_0_9_0_took(tmp_path, release, is_repeat):
    with ExitStack() as stack:
        with released(COMMITS[release]):
            cluster = stack.enter_context(running_cluster(tmp_path))
        first = create(cluster, "ada", "operate" if is_repeat else "admin")
        cluster.json("POST", "/v1/tokens/revoke", {"name": "ada"})
        upgrade_all(cluster)
        assert first and (create(cluster, "ada", "operate") == first) == is_repeat
        assert ("ada" in [token["name"] for token in cluster.json("GET", "/v1/tokens")]) != is_repeat

        admins = create(cluster, "bob", "admin")
        assert admins and create(cluster, "bob", "operate") is None
        for roles in ("admin", "operate"), ("operate", "admin"):
            revoked = create(cluster, name := "-then-".join(roles), roles[0])
            cluster.json("POST", "/v1/tokens/revoke", {"name": name})
            second = create(cluster, name, roles[1])
            statuses = [cluster.ask("GET", "/v1/tokens", token=token)[0] for token in (revoked, second)]
            assert statuses == [401, 200 if roles[1] == "admin" else 403]
            assert create(cluster, name, roles[1]) == second


def test_logins_that_either_release_has_ended_stay_ended(tmp_path):
    def log_in(id_token):
        status, text = cluster.ask("POST", "/v1/login", {"id_token": id_token}, token="none")
        return json.loads(text)["token"] if status == 200 else status

    def give(*groups):
        setting = {"issuer": issuer.url, "client_id": "galewatch"}
        setting["groups"] = {name: {"role": name} for name in groups}
        cluster.json("POST", "/v1/settings", {"name": "oidc", "value": json.dumps(setting)})

    with running_issuer() as issuer, ExitStack() as stack:
        with released(COMMITS["0.10.0"]):
            cluster = stack.enter_context(running_cluster(tmp_path))
        give("admin", "operate")
        people = {"pia": "admin", "Uma": "admin", "UMA": "admin", "leo": "operate", "eve": "admin"}
        id_tokens = [issuer.sign(email=f"{name}@example.com", groups=role) for name, role in people.items()]
        eventually(lambda: log_in(id_tokens[0]) != 503, "the first login")
        tokens = list(map(log_in, id_tokens))
        cluster.json("POST", "/v1/tokens/revoke", {"name": "pia@example.com"})

        upgrade_three(cluster)
        cluster.json("POST", "/v1/tokens/revoke", {"name": "uma@example.com"})
        give("admin")
        upgrade_all(cluster)
        for name in cluster.names:
            cluster.usual = name
            statuses = [cluster.ask("GET", "/v1/whoami", token=token)[0] for token in tokens]
            assert statuses == [401, 401, 401, 401, 200]
            assert list(map(log_in, id_tokens[:4])) == [401, 401, 401, 403]
        assert isinstance(log_in(issuer.sign(email="eve@example.com", groups="admin")), str)
