"""What 0.9.0 had open at PagerDuty keeps its key after the upgrade, and is resolved under it."""

import json
import subprocess
import sys
import time

import msgspec

from galewatch.actuators.receivers.messages import PageMessage
from galewatch.executor.unresolved import Saved, Unresolved
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.state.leftovers import UNRECORDED
from galewatch.gate.state.memory import Memory
from galewatch_compat.from_0_9.incidents import keep_open_incidents
from tests.executor.receiver import page_key, running_receiver
from tests.formats.fixtures import at_its_ports, expected, started, target_port
from tests.formats.test_beside_a_release import COMMITS
from tests.gate.test_receivers import KEY, put, rig_with
from tests.programs import eventually, released
from tests.system.repairs import succeeds


def open_after(events):
    last = {event["dedup_key"]: event["event_action"] for event in events if "dedup_key" in event}
    return {key for key, action in last.items() if action == "trigger"}


def test_incidents_that_stood_are_not_opened_again_and_end_under_their_old_keys(tmp_path):
    with at_its_ports("0.9.0-killed", tmp_path) as folder, running_receiver(target_port(folder)) as duty:
        duty.answer = lambda body: (202 if "dedup_key" in body else 503, {})
        before = expected(folder)["paged"]
        with started(folder) as cluster:

            def standing():
                return {
                    page["key"]
                    for page in cluster.json("GET", "/v1/overview")["pages"]
                    if not page["resolved"]
                }

            def incidents():
                return {key for key in open_after(before + duty.taken) if not key.startswith("trouble")}

            eventually(lambda: sorted(map(page_key, incidents())) == sorted(standing()), "one for each page")
            kept = open_after(before) & incidents()
            assert {"no better reimage", "unapproved restart_unit"} <= kept

            receiver = json.loads(cluster.json("GET", "/v1/settings")["receiver.duty"]["value"])
            narrowed = json.dumps(receiver | {"where": ["page=none"]})
            cluster.json("POST", "/v1/settings", {"name": "receiver.duty", "value": narrowed})
            eventually(lambda: not incidents(), "every incident to be resolved")

            # Routes and silences that were written for 0.9.0 match this exact name.
            with running_receiver() as peer:
                cluster.json("POST", "/v1/settings", {"name": "pager", "value": f"{peer.url}/api/v2/alerts"})
                cluster.send([{"ts": time.time(), "signal": "deploy", "service": "s0"}])

                def alerts():
                    return [alert["labels"] for batch in list(peer.taken) for alert in batch]

                eventually(lambda: any("galewatch_cluster" in labels for labels in alerts()), "a new page")
                assert {labels["alertname"] for labels in alerts()} == {"GalewatchPage"}


def test_a_resolve_that_was_owed_is_sent_once():
    put(rig := rig_with(protected=True), "duty", type="pagerduty")
    memory = msgspec.to_builtins(rig.gate.memory, builtin_types=(bytes,))
    page = {"key": KEY, "summary": "", "details": {}, "steady": 0.0, "number": 1, "resolved": True}
    memory["pages"]["listed"] = {
        KEY: page | {"receivers": ["receiver.duty"], "unresolved": ["receiver.duty"]}
    }
    keep_open_incidents(memory)
    upgraded = msgspec.msgpack.decode(msgspec.msgpack.encode(memory), type=Memory)

    rig.gate.memory.pages = upgraded.pages
    rig.gate = Gate(rig.gate.checkpoint())
    leftovers = rig.gate.memory.pages.leftovers
    (left,) = leftovers.by_id.values()
    assert (left.key, left.opened.episode) == (KEY, (UNRECORDED, 0)) and left.due is not None
    rig.record(records.Paged(leftovers=list(leftovers.by_id)))
    assert not (leftovers.by_id or leftovers.to_repeat)


def test_0_9_0_resolves_a_trouble_that_was_paged_before_its_machine_went_back(tmp_path):
    page = PageMessage("trouble gate_down n1", "It waits for a hand-over.", 0, episode="7c37da7c/0/42")
    (unresolved := Unresolved(tmp_path / "troubles", "localhost:7100", list))._write(
        [saved := Saved("duty", "", page, True, True)]
    )
    assert unresolved.read([]) == [saved]
    print_its_dedup_key = (
        "from pathlib import Path; from galewatch.executor.unresolved import Unresolved;"
        "print(Unresolved(Path('troubles'), list).read([])[0].page.short_key())"
    )
    with released(COMMITS["0.9.0"]):
        printed = subprocess.check_output(
            [sys.executable, "-c", print_its_dedup_key], cwd=tmp_path, text=True
        )
    assert printed.strip() == page.unique_key()


def test_a_drill_of_its_backup_calls_neither_its_target_nor_pagerduty(tmp_path):
    with at_its_ports("0.9.0-backup", tmp_path) as folder, running_receiver(target_port(folder)) as original:
        succeeds("recover", folder, "--data", folder / "backup", "--drill", "--yes")
        with started(folder) as drill, running_receiver() as pager:
            succeeds("resume", "-c", folder)
            settings = drill.json("GET", "/v1/settings")
            assert not any(setting["value"] for name, setting in settings.items() if records.is_outlet(name))
            drill.json("POST", "/v1/settings", {"name": "pager", "value": pager.url})
            eventually(lambda: pager.taken, "a page at the drill's own pager")
        assert not original.taken
