"""What a setting may be, and where its credentials go."""

import asyncio
import re
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.actuators import api, credentials
from galewatch.cluster.config import Cluster, LocalMachine, Machine, Port, ReasonerSettings
from galewatch.errors import InvalidInput
from galewatch.executor.settings import ExecutorSettings
from galewatch.gate.records import Setting
from galewatch.gate.state.controls import Controls
from galewatch.gate.work import ExecutorWork
from galewatch.gateway.backend import settings
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.wire.rpc import Server
from tests.programs import free_port

POLICY = parse_policy(default_policy_text())
SECRET_URL = "https://ann:hunter2@target.example/hook?token=swordfish"


def local_machine_in(folder, name="n1", machines=None, **fields):
    machines = machines or [Machine("n1", "127.0.0.1", 1, 0, True)]
    cluster = Cluster(format=1, id="c", machines=machines, token="t", secret="s", tls=False, **fields)
    return LocalMachine(folder, cluster, cluster.machine(name), folder)


@pytest.mark.parametrize(
    ("name", "value", "cause"),
    [
        *[
            ("actuator", url, "actuator")
            for url in ("", "localhost:80", "ftp://a", "http://", "http://a:port")
        ],
        ("actuator", "kubernetes:", "kubernetes:///PATH"),
        ("actuator", "http://a/\n", "printable"),
        ("actuator", "http://a/" + "x" * 5000, "4096"),
        ("actuator", "http://ann:123#word@a", "%23"),
        ("pager", "http://a/#credentials=../cluster.json", "%23"),
        ("pager", "kubernetes:///config", "must start with http"),
        ("pager", "http://a/api/v2/alerts http://b/hook", "only Alertmanagers"),
        ("reasoner", '{"seed": ' + "[" * 4000, "JSON"),
        ("archive", "relative", "absolute"),
        ("reasoner", "quick", "JSON"),
        ("reasoner", '{"mean_s": 1}', "mean_s"),
        ("reasoner", '{"median_s": 9}', "p99_s"),
        ("reasoner", '{"error": 2}', "from 0 to 1"),
        ("reasoner", '{"seed": 1' + "0" * 30 + "}", "seed"),
    ],
)
def test_a_bad_setting_is_refused_with_its_cause(name, value, cause):
    with pytest.raises(InvalidInput, match=cause):
        settings.check(name, value, POLICY, "1")


def test_a_kind_that_the_actuator_cannot_do_is_refused():
    policy = replace(POLICY, actions=POLICY.actions | {"reboot": POLICY.actions["drain_host"]})
    settings.check_kinds({"actuator": "kubernetes:///config"}.get, POLICY)
    settings.check_kinds({"actuator": "http://webhook"}.get, policy)
    with pytest.raises(InvalidInput, match="cannot do the policy's reboot of a host"):
        settings.check_kinds({"actuator": "kubernetes:///config"}.get, policy)


def test_only_the_kinds_that_go_to_kubernetes_must_be_its_own():
    reboot = replace(POLICY.actions["drain_host"], actuator="scripts")
    policy = replace(POLICY, actions=POLICY.actions | {"reboot": reboot})
    settings.check_kinds({"actuator": "kubernetes:///config", "actuator.scripts": "http://r"}.get, policy)
    with pytest.raises(InvalidInput, match=r"the actuator\.scripts cannot do the policy's reboot"):
        settings.check_kinds({"actuator.scripts": "kubernetes:///config"}.get, policy)


def test_credentials_go_to_a_private_file_that_is_read_at_each_call(tmp_path):
    setting = settings.prepare(tmp_path, "actuator", SECRET_URL, POLICY)
    (file,) = (tmp_path / "secrets").iterdir()
    assert re.fullmatch(rf"https://target\.example/~[0-9a-f]{{8}}#credentials={file.name}", setting)
    assert (str(credentials.resolve(tmp_path, setting)), file.stat().st_mode & 0o777) == (SECRET_URL, 0o600)
    file.write_text(SECRET_URL.replace("hunter2", "hunter3"))
    assert credentials.resolve(tmp_path, setting).password == "hunter3"


def test_a_setting_cannot_send_credentials_to_another_address(tmp_path):
    setting = settings.prepare(tmp_path, "actuator", SECRET_URL, POLICY)
    with pytest.raises(InvalidInput, match="must hold") as refusal:
        credentials.resolve(tmp_path, setting.replace("target.", "other."))
    assert "hunter2" not in str(refusal.value)


def test_a_key_in_a_pagers_path_reaches_neither_the_log_nor_status(tmp_path):
    url = "https://chat.example/services/T1/B2/hunter2"
    local_machine = local_machine_in(tmp_path, pager=url)
    logged = settings.founding(local_machine)["pager"]
    assert "hunter2" not in logged
    assert str(credentials.resolve(local_machine.folder, logged)) == url
    assert (
        settings.differences(local_machine.cluster, Controls(settings={"pager": Setting("pager", logged)}))
        == []
    )
    (difference,) = settings.differences(local_machine.cluster, Controls())
    assert "hunter2" not in difference.summary


def test_a_password_in_cluster_json_reaches_neither_the_log_nor_status(tmp_path):
    local_machine = local_machine_in(tmp_path, actuator=SECRET_URL)
    logged = settings.founding(local_machine)["actuator"]
    assert "hunter2" not in logged and "swordfish" not in logged
    assert (
        settings.differences(
            local_machine.cluster, Controls(settings={"actuator": Setting("actuator", logged)})
        )
        == []
    )
    (difference,) = settings.differences(local_machine.cluster, Controls())
    assert "galewatch settings set actuator" in difference.summary and "hunter2" not in difference.summary


def test_only_an_edit_of_cluster_json_is_named(tmp_path):
    controls = Controls(settings={"pager": Setting("pager", "http://b")}, founded_with={"pager": "http://a"})
    files = [local_machine_in(tmp_path, pager=f"http://{name}").cluster for name in "abc"]
    assert [len(settings.differences(file, controls)) for file in files] == [0, 0, 1]


def test_a_machine_fetches_credentials_that_it_missed_and_remembers_its_pager(tmp_path):
    machines = [Machine(name, "127.0.0.1", free_port() - Port.EXECUTOR, 0, False) for name in ("n1", "n2")]
    has, lacks = (
        local_machine_in(tmp_path / m.name, m.name, machines, pager="http://founded-with") for m in machines
    )
    lacks.folder.mkdir()
    pager = settings.prepare(has.folder, "pager", SECRET_URL, POLICY)

    async def members():
        return machines

    async def scenario():
        log, server = SimpleNamespace(members=members), Server(has)
        server.on(api.CREDENTIALS, ExecutorSettings(has, log).give_credentials)
        late = ExecutorSettings(lacks, log)
        assert late.pager == "http://founded-with"
        late.see(ExecutorWork(1, 1, True, [], {"pager": pager}, 0, [0], 2))
        jobs = [asyncio.create_task(job) for job in (server.serve(Port.EXECUTOR), late.keep_applied())]
        async with asyncio.timeout(60):
            while ExecutorSettings(lacks, log).pager != pager or not list(
                lacks.folder.glob("secrets/pager-????????")
            ):
                await asyncio.sleep(0.05)
        for job in jobs:
            job.cancel()

    asyncio.run(scenario())
    assert str(credentials.resolve(lacks.folder, pager)) == SECRET_URL


@pytest.mark.parametrize("between", [" ", ",", ", "])
def test_the_pager_may_list_alertmanagers_each_with_its_own_password(tmp_path, between):
    urls = [f"https://ann:hunter{n}@am{n}.example:9093/api/v2/alerts" for n in (1, 2)]
    setting = settings.prepare(tmp_path, "pager", between.join(urls), POLICY)
    assert "hunter" not in setting
    assert list(map(str, credentials.resolve_all(tmp_path, setting))) == urls
    assert settings.founding(local_machine_in(tmp_path, pager=setting))["pager"] == setting
    with pytest.raises(InvalidInput, match="must hold"):
        credentials.resolve_all(tmp_path, setting.replace("am2.", "other."))


def test_a_webhooks_query_may_hold_urls(tmp_path):
    setting = settings.prepare(tmp_path, "pager", "https://chat.example/?see=http://a,http://b", POLICY)
    assert len(credentials.resolve_all(tmp_path, setting)) == 1


def test_the_reasoner_errs_only_when_asked_to(tmp_path):
    logged, _ = settings.check("reasoner", '{"median_s": 2, "p99_s": 8}', POLICY, "1")
    for text in logged, "{}":  # The second is what replicas read when it is unset.
        assert msgspec.json.decode(text, type=ReasonerSettings).error == 0


def test_errors_that_were_turned_on_after_init_are_named(tmp_path):
    erring, cluster = '{"error": 0.05}', local_machine_in(tmp_path).cluster
    controls = Controls(settings={"reasoner": Setting("reasoner", erring)})
    assert [warning.key for warning in settings.differences(cluster, controls)] == ["reasoner_errs"]
    assert settings.differences(cluster, replace(controls, founded_with={"reasoner": erring})) == []
