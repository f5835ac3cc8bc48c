"""`galewatch test`, and folders of runbooks."""

import contextlib
import json
import math
import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest
import yaml

from galewatch.backtest.runbook_tests.play import play
from galewatch.backtest.runbook_tests.story import find_tests, read_story
from galewatch.backtest.runbook_tests.values import NoValue, expand
from galewatch.errors import InvalidInput
from galewatch.policy.folder import read_policy_text
from galewatch.policy.parse import parse_policy
from tests.programs import debian

RUNBOOKS = Path(__file__).parents[2] / "examples/runbooks"
DISK = """format: 1
signals:
  disk_used: {of: host}
  load: {of: host, query: node_load1 / 2}
conditions:
  disk_full: {signal: disk_used, fires: {above: 0.95}, clears: {below: 0.8}}
  busy: {signal: load, fires: {above: 4}, clears: {below: 1}}
actions:
  stop_writes: {target: host, when: [{condition: disk_full, is: firing}]}
  allow_writes: {target: host, undoes: stop_writes, when: [{condition: disk_full, is: clear}]}
  shed: {target: host, when: [{condition: busy, is: firing}], stays_in_service: true, settles_s: 600}
"""
LIMITS = """rules:
  one: {type: budget, action: stop_writes, per: rack, share: 0, at_least: 1}
  all: {type: budget, action: stop_writes, per: fleet, share: 1}
"""
STORY = ["stop_writes h1", "allow_writes h1", "stop_writes h2"]
TEST = {
    "inventory": {"hosts": [{"id": f"h{n}", "rack": "r1"} for n in (1, 2)], "tenants": [], "services": []},
    "series": [
        {"signal": "disk_used", "host": "h1", "values": "0.5x4 0.99x14 0.5x9"},
        {"series": 'disk_used{instance="h2:9100"}', "values": "0.5x9 0.99x19"},
    ],
    "expect": [
        {"at": "6m", "actions": [], "pages": []},
        {"at": "7m", "actions": STORY[:1], "pages": []},
        {"at": "18m", "pages": ["one racks"]},
        {"at": "28m", "actions": STORY, "pages": []},
    ],
}
LOAD = [{"series": 'node_load1{instance="h1:9100"}', "values": "1x4 10x4"}]


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "disk.yaml").write_text(DISK)
    (tmp_path / "limits.yml").write_text(LIMITS)
    return tmp_path


@pytest.fixture
def with_prometheus(monkeypatch):
    monkeypatch.setenv("PATH", f"{debian('prometheus') / 'usr/bin'}:{os.environ['PATH']}")


def written(folder, **changes):
    fields = {name: value for name, value in (TEST | changes).items() if value is not None}
    (file := folder / "disk.test.yaml").write_text(yaml.safe_dump(fields))
    return file


def misses(folder, **changes):
    return play(read_story(written(folder, **changes)))


@pytest.mark.parametrize(
    ("notation", "values"),
    [
        ("1+2x2 -1-1x1 5x1", [1, 3, 5, -1, -2, 5, 5]),
        ("1 _x2 stale _ 1e-1+1e1x1", [1, *[NoValue.MISSING] * 2, NoValue.STALE, NoValue.MISSING, 0.1, 10.1]),
        ("0x2 +Inf", [0, 0, 0, math.inf]),
    ],
)
def test_values_are_written_as_for_promtool(notation, values):
    assert expand(notation) == values


def test_a_true_story_passes(folder):
    assert misses(folder) == []


def test_values_that_yaml_would_take_for_a_number_are_read_as_written(folder):
    (file := written(folder)).write_text(file.read_text().replace("0.5x9 0.99x19", "0x10"))
    assert read_story(file).metrics[0].values == [0] * 11


def test_a_miss_says_what_started_and_why_the_rest_did_not(folder):
    (miss,) = misses(folder, expect=[{"at": "18m", "actions": ["stop_writes h2"], "pages": []}])
    assert miss.wrong == ["actions", "pages"] and list(miss.pages) == ["one racks"]
    assert [(start.action, start.at_s // 60) for start in miss.actions] == [("stop_writes h1", 7)]
    missing, unexpected = miss.why
    assert "stop_writes h2 has not started" in missing and "(one)" in missing
    assert "stop_writes h1 started because disk_full is firing" in unexpected


@pytest.mark.parametrize(("order", "passes"), [((0, 2, 1), True), ((1, 0, 2), False), ((0, 1), False)])
def test_only_actions_of_one_interval_may_be_listed_in_any_order(folder, order, passes):
    assert (misses(folder, expect=[{"at": "28m", "actions": [STORY[n] for n in order]}]) == []) == passes


def test_an_action_can_be_made_to_fail(folder):
    (miss,) = misses(folder, results={"stop_writes": "failed"}, expect=[{"at": "8m", "pages": []}])
    assert any("failed" in summary for summary in miss.pages.values())


@pytest.mark.parametrize(
    "series", [{"signal": "disk_used", "host": "h1"}, {"series": 'disk_used{host="h1"}'}]
)
@pytest.mark.parametrize(("end", "is_unknown"), [("stale", True), ("_", False)])
def test_a_series_ends_at_once_if_it_is_stale_and_its_silence_is_paged(folder, series, end, is_unknown):
    expect = [{"at": "4m", "actions": STORY[:2]}, {"at": "6m", "pages": []}]
    early, late = misses(folder, series=[series | {"values": f"0.99x3 {end}"}], expect=expect)
    assert ("cannot be judged" in early.why[0]) == is_unknown
    assert "lost disk_used" in late.pages


@pytest.mark.parametrize(("gap", "actions"), [("0.99", STORY[:1]), ("_x5", [])])
def test_a_series_that_pauses_breaks_its_run(folder, gap, actions):
    series = [{"signal": "disk_used", "host": "h1", "values": f"0.99 0.99 {gap} 0.99"}]
    assert misses(folder, series=series, expect=[{"at": "9m", "actions": actions}]) == []


def test_a_querys_values_can_be_given_with_no_prometheus(folder, monkeypatch):
    monkeypatch.setenv("PATH", "")
    series = [{"signal": "load", "host": "h1", "values": "5x9"}]
    assert misses(folder, series=series, expect=[{"at": "5m", "actions": ["shed h1"], "pages": []}]) == []
    with pytest.raises(InvalidInput, match="needs `prometheus` on the PATH"):
        misses(folder, series=LOAD)


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"expect": None}, "expect"),
        ({"expect": []}, "nothing to check"),
        ({"expect": [{"at": "1m"}]}, "nothing to check"),
        ({"expect": [{"at": "1m", "action": []}]}, "unknown field `action`"),
        ({"expect": [{"at": "soon", "actions": []}]}, "not a duration"),
        ({"expect": [{"at": "1m", "actions": ["stop_write h1"]}]}, "no kind of action 'stop_write'"),
        ({"expect": [{"at": "1m", "actions": ["stop_writes h3"]}]}, "no host 'h3'"),
        ({"results": {"drain": "failed"}}, "no kind of action 'drain'"),
        ({"interval": "0s"}, "interval"),
        ({"series": []}, "it has none"),
        ({"series": [{"signal": "disk", "host": "h1", "values": "1"}]}, "no signal 'disk'"),
        ({"series": [{"signal": "disk_used", "host": "hl", "values": "_x99 1"}]}, "host 'hl'"),
        ({"series": [{"signal": "disk_used", "values": "1"}]}, "no subject"),
        ({"series": [{"signal": "disk_used", "host": "h1", "values": "1*3"}]}, "is not like"),
        ({"series": [{"signal": "disk_used", "host": "h1", "values": "1x99999999999"}]}, "at most"),
        ({"series": [{"series": 'disk_used{instance="hl:9100"}', "values": "_x99 1"}]}, "hl"),
        ({"series": [{"series": 'disk_used{job="node"}', "values": "1"}]}, "series: "),
        ({"series": [{"series": 'disk{instance="h1:9100"}', "values": "1"}]}, "reads the metric 'disk'"),
        ({"series": [{"series": 'disk_used{instance=~"h.*"}', "values": "1"}]}, "is not a series"),
        ({"series": [*LOAD, {"signal": "load", "host": "h2", "values": "1"}]}, "would feed load"),
        ({"series": TEST["series"] * 2}, "two have the same"),
    ],
)
def test_no_test_passes_on_nothing(folder, changes, cause):
    with pytest.raises(InvalidInput, match=cause):
        misses(folder, **changes)


def test_a_series_that_nothing_reads_may_stand_beside_all_of_its_subjects_signals(folder):
    unread = {"series": 'node_uptime{instance="h1:9100"}', "values": "1+1x23"}
    series = [*TEST["series"], {"signal": "load", "host": "h1", "values": "0x28"}, unread]
    assert misses(folder, series=series) == []
    with pytest.raises(InvalidInput, match="reads the metric 'node_uptime', and h2 has no sample of load"):
        misses(folder, series=[*series, {"series": 'node_uptime{host="h2"}', "values": "1"}])


@pytest.mark.parametrize(
    ("query", "cores", "cause"),
    [
        ("node_load1 / on(instance) cores", 'cores{instance="hl:9100"}', "names the host 'hl'"),
        ("node_load1 / on(instance) cores", None, "no answer without a series of cores"),
        ("max by (instance) (rate(cores[5m]) > 0 and node_load1)", None, "without a series of cores"),
        ("node_load1 unless cores", None, None),
        ("node_load1 / (cores or 1 + 0 * node_load1)", None, None),
        ("node_load1 / on() group_left cores", 'cores{instance="exporter:8080"}', None),
    ],
)
def test_no_test_passes_because_one_side_of_a_join_is_missing(folder, with_prometheus, query, cores, cause):
    (folder / "disk.yaml").write_text(DISK.replace("node_load1 / 2", f'"{query}"'))
    series = [*LOAD, *([{"series": cores, "values": "1x9"}] if cores else [])]
    with pytest.raises(InvalidInput, match=cause) if cause else contextlib.nullcontext():
        assert misses(folder, series=series, expect=[{"at": "9m", "actions": ["shed h1"]}]) == []


def test_prometheus_gets_another_port_if_its_own_is_taken(folder, with_prometheus, monkeypatch):
    create = socket.create_server
    with create(("127.0.0.1", 0)) as taken:
        probes = [contextlib.nullcontext(taken)]
        monkeypatch.setattr(socket, "create_server", lambda where: probes.pop() if probes else create(where))
        assert misses(folder, series=LOAD, expect=[{"at": "9m", "actions": ["shed h1"]}]) == []
    assert not probes


def test_a_no_break_space_in_a_test_is_named(folder):
    (file := written(folder)).write_text(file.read_text().replace("at: ", "at:\N{NO-BREAK SPACE}"))
    with pytest.raises(InvalidInput, match="no-break space"):
        read_story(file)


def test_an_entry_may_merge_another(folder):
    series = "series: [&full {signal: disk_used, host: h1, values: 0x10}, {<<: *full, host: h2}]"
    (file := written(folder, series=None)).write_text(file.read_text() + series)
    assert [(given.event.host, given.values) for given in read_story(file).signals][1] == ("h2", [0] * 11)


@pytest.mark.parametrize("is_exported", [True, False])
def test_each_site_has_its_own_series_queries_and_budgets(folder, with_prometheus, is_exported):
    """An inventory that `inventory show` has printed tells of its sites by itself."""
    (folder / "limits.yml").write_text(
        "rules: {one: {type: budget, action: stop_writes, per: site, share: 0, at_least: 1}}"
    )
    hosts = [
        {"id": f"{site}/h{number}", "rack": f"{site}/r1", "labels": {"site": site} if is_exported else {}}
        for site in ("east", "west")
        for number in (1, 2)
    ]
    series = [
        {"signal": "disk_used", "host": "east/h1", "values": "1x9"},
        {"signal": "disk_used", "host": "h2", "site": "east", "values": "0x1 1x7"},
        {"series": 'disk_used{host="h2"}', "site": "west", "values": "1x9"},
        LOAD[0] | {"site": "west"},
        LOAD[0] | {"site": "east", "values": "1x9"},
    ]
    actions = ["stop_writes east/h1", "stop_writes west/h2", "shed west/h1"]
    story = {
        "inventory": TEST["inventory"] | {"hosts": hosts},
        "sites": None if is_exported else ["east", "west"],
        "expect": [{"at": "9m", "actions": actions, "pages": ["one site east"]}],
    }
    assert misses(folder, series=series, **story) == []
    with pytest.raises(InvalidInput, match="no site 'north'"):
        misses(folder, series=[series[2] | {"site": "north"}], **story)


def test_a_folder_joins_its_files_but_for_tests_hidden_files_and_subfolders(folder):
    written(folder)
    (folder / "old").mkdir()
    for name in "old/limits.yaml", "._limits.yaml", "limits.yaml.bak":
        (folder / name).write_text(LIMITS.replace("at_least: 1", "at_least: 2"))
    (folder / "again.yaml").write_text("format: 1\n" + LIMITS)
    assert parse_policy(read_policy_text(folder)) == parse_policy((DISK + LIMITS).encode())


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (LIMITS.replace("at_least: 1", "at_least: 2"), r"rules.one differs between .*limits.yml and .*more"),
        ("format: 2", r"format differs between .*disk.yaml and .*more.yaml"),
        (
            "rules: {two: {type: budget, action: reboot, per: rack, share: 0}}",
            r"more.yaml: policy: rules.two",
        ),
        ("commands: {}", r"more.yaml: .*unknown field `commands`"),
        ("signals: [", r"more.yaml: policy: "),
    ],
)
def test_a_wrong_folder_is_refused_with_the_files_at_fault(folder, text, cause):
    (folder / "more.yaml").write_text(text)
    with pytest.raises(InvalidInput, match=cause):
        read_policy_text(folder)


def test_joining_keeps_numbers_and_quotes_as_they_were_written(folder):
    kind = "actions: {pin: {target: host, when: [{condition: busy, is: firing}], params: {to: {value: %s}}}}"
    (folder / "more.yaml").write_text(kind % '"1.10"')
    assert parse_policy(read_policy_text(folder)).actions["pin"].params["to"].value == "1.10"
    (folder / "more.yaml").write_text(kind % "1.10")
    with pytest.raises(InvalidInput, match=r"1\.10 is ambiguous"):
        parse_policy(read_policy_text(folder))


def test_a_folder_needs_a_policy_and_a_test(tmp_path):
    for read in read_policy_text, find_tests:
        with pytest.raises(InvalidInput, match="has no"):
            read(tmp_path)


def test_a_folders_check_can_be_read_by_a_program(folder):
    command = [sys.executable, "-m", "galewatch", "policy", "check", folder, "--json"]
    counts = {"signals": 2, "conditions": 2, "actions": 3, "rules": 2, "implied_caps": {}}
    assert json.loads(subprocess.run(command, capture_output=True).stdout) == counts


def test_the_command_tells_a_pass_from_a_miss_and_from_a_bad_file(folder, with_prometheus):
    def run(**changes):
        written(folder, **changes)
        command = [sys.executable, "-m", "galewatch", "test", folder, "--json"]
        done = subprocess.run(command, capture_output=True, text=True)
        return done.returncode, [verdict["result"] for verdict in json.loads(done.stdout)]

    shed = [{"at": "9m", "actions": ["shed h1"]}]
    assert run(series=LOAD, expect=shed) == (0, ["passed"])
    assert run(expect=shed) == (1, ["missed"])
    assert run(expect=None) == (2, ["bad_file"])


@pytest.mark.parametrize(
    "runbook", sorted(file.stem for file in RUNBOOKS.glob("*.yaml") if "." not in file.stem)
)
def test_every_shipped_runbook_passes_its_own_test(runbook, with_prometheus):
    story = read_story(RUNBOOKS / f"{runbook}.test.yaml")
    assert story.expectations[-1].actions and play(story) == []


@pytest.mark.parametrize("given", [{"signal": "ceph"}, {"series": "ceph_health_status"}])
def test_a_signal_of_a_site_needs_no_subject_and_counts_only_there(folder, with_prometheus, given):
    (folder / "limits.yml").write_text(
        "signals: {ceph: {of: site, query: max(ceph_health_status)}}\n"
        "conditions: {unwell: {signal: ceph, fires: {above: 0.5}, clears: {below: 0.5}}}\n"
        "rules: {ceph_ok: {type: wait_for, actions: [stop_writes], condition: unwell, pages_after_s: 300}}\n"
    )
    hosts = [{"id": "h1", "rack": "r1"}, {"id": "east/h1", "rack": "east/r1"}]
    series = [{"signal": "disk_used", "host": "h1", "site": site, "values": "1x20"} for site in ("", "east")]
    assert not misses(
        folder,
        sites=["east"],
        inventory={"hosts": hosts, "tenants": [], "services": []},
        series=[*series, given | {"site": "east", "values": "1x4 0x15"}],
        expect=[
            {"at": "6m", "actions": [], "pages": []},
            {"at": "12m", "actions": ["stop_writes east/h1"], "pages": ["ceph_ok stop_writes"]},
        ],
    )
