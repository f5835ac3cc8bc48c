"""A wrong policy or inventory is refused with the place and the cause."""

import json

import pytest

from galewatch.errors import InvalidInput
from galewatch.policy.inventory import parse_inventory, parse_patch
from galewatch.policy.parse import default_policy_text, parse_accepted_policy, parse_policy
from tests.cluster import small_inventory


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        (
            "signal: hw_errors",
            "signal: hw_error",
            "conditions.host_faulty.signal: 'hw_error' is not declared",
        ),
        ("clears: {below: 1}", "clears: {below: 11}", "conditions.host_faulty.clears: one value could both"),
        ("fires: {above: 10}", "fires: {abve: 10}", "conditions.host_faulty: .*unknown field `abve`"),
        ("fires: {above: 10}", "fires: {above: .nan}", "conditions.host_faulty: Expected `float`"),
        (
            "host_faulty, is: firing",
            "tenant_surge, is: firing",
            r"drain_host.when\[0\]: tenant_surge is about",
        ),
        ("below: 1}", "below: 1}, out_of: 2", "host_faulty.out_of: 3 samples can never"),
        ("below: 1}", "below: 1}, out_of: 65", "host_faulty: .*<= 64.*out_of"),
        ("below: 1}", "below: 1}, out_of: 9, for_s: 5", "host_faulty.out_of: .*for_s"),
        ("below: 1}", "below: 1}, for_s: -1", "host_faulty: .*for_s"),
        ("above: 10}", "above: 10, for_s: 5}", "host_faulty: .*unknown field `for_s`.*fires"),
        ("below: 1}", "below: 1}, overrides: [{select: [a=b]}]", r"overrides\[0\]: give fires"),
        (
            "below: 1}",
            "below: 1}, overrides: [{select: [a], fires: {above: 5}}]",
            r"overrides\[0\].select\[0\]",
        ),
        (
            "below: 1}",
            "below: 1}, overrides: [{select: [a=b], fires: {above: 0}}]",
            r"overrides\[0\].clears: one",
        ),
        ("undoes: drain_host", "undoes: drain_host\n    select: [a=b]", "undrain_host.select: an undo"),
        ("target: service", "target: service\n    select: ['a=~(']", r"rollback_deploy.select\[0\]: .*RE2"),
        ("fact: launch", "fact: burn_in", r"actions.throttle_tenant.unless\[0\]"),
        ("undoes: drain_host", "undoes: throttle_tenant", "actions.undrain_host.undoes"),
        ("share: 0.2", "share: 20", "rules.rack_budget: .*<= 1"),
        ("keep, action: drain_host", "keep, action: throttle_tenant", "rules.last_host.action"),
        ("  latency_ms: {", "  error_rate: {", 'duplicate key "error_rate"'),
        ("\nrules:", "\n\trules:", r"line \d+"),
        ("format: 1", "format: 2", "format"),
    ],
)
def test_policy(old, new, message):
    text = default_policy_text().decode()
    assert old in text
    with pytest.raises(InvalidInput, match=message):
        parse_policy(text.replace(old, new).encode())


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"hosts": ["h1", "h99"]}, r"services\[3\] \(s3\): host 'h99' is not listed"),
        ({"hosts": ["h1", "h1"]}, "lists a host twice"),
        ({"tenant": "t9"}, "tenant 't9' is not listed"),
        ({"id": "s2"}, "'s2' is used twice"),
        ({"group": ""}, r"services\[3\].group"),
        ({"protcted": True}, r"unknown field `protcted` - at `\$.services\[3\]`"),
        ({"instances": [{"id": "a", "host": "h3", "redy": False}]}, "unknown field `redy`"),
        ({"instances": [{"id": "a", "host": "h3"}]}, "`hosts` and `instances` disagree about 'h4'"),
        ({"hosts": ["h3"], "instances": [{"id": "a", "host": "h3"}] * 2}, "lists the instance 'a' twice"),
        (
            {"hosts": ["h3"], "instances": [{"id": "a", "host": "h3"}], "gone": ["h3"]},
            "`gone` is for `hosts`",
        ),
    ],
)
def test_inventory(change, message):
    inventory = small_inventory()
    inventory["services"][3] |= change
    with pytest.raises(InvalidInput, match=message):
        parse_inventory(json.dumps(inventory).encode())


@pytest.mark.parametrize("field", ["hosts", "version"])
def test_a_service_that_lacks_a_field_is_not_taken_for_an_empty_one(field):
    service = small_inventory()["services"][0]
    del service[field]
    with pytest.raises(InvalidInput, match=f"`{field}`"):
        parse_patch(json.dumps({"services": [service]}).encode())


def test_two_hosts_cannot_share_an_alias():
    inventory = small_inventory()
    inventory["hosts"][1]["aliases"] = inventory["hosts"][2]["aliases"] = ["10.0.0.5"]
    with pytest.raises(InvalidInput, match=r"'h1' and 'h2' share the alias '10\.0\.0\.5'"):
        parse_inventory(json.dumps(inventory).encode())


@pytest.mark.parametrize("parse", [parse_inventory, parse_patch, parse_policy])
@pytest.mark.parametrize(
    "start", ["", '{"hosts": [{"id": "a", "note": ', '{"hosts": [{"id": "a", "aliases": ']
)
def test_deep_nesting_is_refused(parse, start):
    with pytest.raises(InvalidInput):
        parse(start.encode() + b"[" * 5000 + b"]" * 5000)


@pytest.mark.parametrize(
    ("make", "count", "what"),
    [
        (
            lambda ids: {"hosts": [{"id": one, "rack": "r"} for one in ids]},
            60_000,
            "hosts, tenants and services",
        ),
        (lambda ids: {"remove": {"services": ids}}, 20_000, "services"),
        (lambda ids: {"updates": [{"service": "a", "remove": ids}]}, 60_000, "instances"),
    ],
)
def test_a_patch_that_would_stall_the_gates_is_refused(make, count, what):
    ids = [f"x{number}" for number in range(count + 1)]
    parse_patch(json.dumps(make(ids[1:])).encode())
    with pytest.raises(InvalidInput, match=f"may name {count:,} {what}, not {count + 1:,}"):
        parse_patch(json.dumps(make(ids)).encode())


def test_files_saved_on_windows_read_like_clean_ones():
    def saved(text):
        return b"\xef\xbb\xbf" + text.replace(b"\n", b"\r\n")

    inventory = json.dumps(small_inventory(), indent=1).encode()
    assert parse_inventory(saved(inventory)) == parse_inventory(inventory)
    assert parse_policy(saved(default_policy_text())) == parse_policy(default_policy_text())


@pytest.mark.parametrize("parse", [parse_policy, parse_inventory])
def test_an_empty_file_is_called_empty(parse):
    with pytest.raises(InvalidInput, match="the file is empty"):
        parse(b"\n")


def naming(name, section):
    text = default_policy_text().decode()
    if section == "signals":
        return text.replace("\nsignals:\n", f"\nsignals:\n  {json.dumps(name)}: {{of: host}}\n").encode()
    return f"{text}labels: {{signals: {{{json.dumps(name)}: hw_errors}}}}\n".encode()


@pytest.mark.parametrize("section", ["signals", "labels.signals"])
@pytest.mark.parametrize(
    ("name", "cause"),
    [
        ('node_md_disks{state="failed"}', "like a query"),
        ("rate(nic_errors[5m])", "like a query"),
        ("sum by (host) (errors)", "like a query"),
        ("errors[5m]", "like a query"),
        ("node_network_receive_errs_total", "counter"),
    ],
)
def test_a_signal_that_can_never_be_read_is_refused_unless_a_cluster_already_has_it(section, name, cause):
    with pytest.raises(InvalidInput, match=f"policy: {section}.*{cause}"):
        parse_policy(naming(name, section))
    assert "drain_host" in parse_accepted_policy(naming(name, section)).actions


@pytest.mark.parametrize("name", ["up == 0", "used / size", "CPU > 90%", "a unless b"])
def test_an_operator_is_refused_in_a_signal_but_not_in_an_alerts_name(name):
    with pytest.raises(InvalidInput, match="like a query"):
        parse_policy(naming(name, "signals"))
    parse_policy(naming(name, "labels.signals"))


@pytest.mark.parametrize(
    "name", ["host:errs_total:rate5m", "k8s.node/cpu-time", "Disk full (root)", "node_memory_MemTotal_bytes"]
)
def test_real_names_are_taken(name):
    assert name in parse_policy(naming(name, "signals")).signals
