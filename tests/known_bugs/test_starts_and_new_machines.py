"""Restarting, adding and replacing machines."""

import asyncio
import contextlib
import json
import re
from pathlib import Path
from unittest import mock

from galewatch.cli.machine import grow
from galewatch.cluster.config import Machine
from galewatch.cluster.folder import write_cluster
from galewatch.errors import InvalidInput, Refusal
from galewatch.gateway.api import machines
from galewatch_0_5_0.cluster.config import ReasonerSettings as OldReasonerSettings
from tests.executor.test_settings import site_in
from tests.known_bugs.staging import run_in_virtual_time, with_control
from tests.known_bugs.test_disagreements import bug
from tests.log.archive.test_start_check import CLAIM, Scene

MEMBERS = [Machine(f"n{zone + 1}", "127.0.0.1", 5000 + 100 * zone, zone, True) for zone in range(5)]
BY_NAME = {one.name: one for one in MEMBERS}


@with_control("is_replacing", False, True, "2088: `add` does not look at the log's own members")
def test_2088_a_machine_is_added_unless_it_is_replacing_a_member(tmp_path, monkeypatch, is_replacing):
    backend, successor = mock.AsyncMock(site=site_in(tmp_path)), Machine("n6", "127.0.0.1", 5500, 1, True)
    backend.log.membership.return_value.machines = MEMBERS + [successor] * is_replacing
    addition = machines.Addition("n6=127.0.0.1:5500", 0)
    for name, gives in {"read_json": addition, "_enlisted": BY_NAME, "obey": None, "refuse": None}.items():
        monkeypatch.setattr(machines, name, mock.AsyncMock(return_value=gives))
    for name in "authorize", "key_of":
        monkeypatch.setattr(machines, name, lambda *_: "ann")
    with contextlib.suppress(InvalidInput, Refusal):
        asyncio.run(machines.add_machine(mock.Mock(app={machines.BACKEND: backend})))
    assert machines.obey.called != is_replacing


@bug("2088: a change of machines writes every field of the reasoner's settings")
def test_2088_a_change_of_machines_writes_no_setting_that_0_5_0_refuses(tmp_path):
    write_cluster(tmp_path, site_in(tmp_path, machines=MEMBERS).cluster)
    grow._rewrite(tmp_path, BY_NAME)
    written = json.loads((tmp_path / "cluster.json").read_text())
    assert set(written.get("reasoner", ())) <= set(OldReasonerSettings.__struct_fields__)


@with_control("call_s", 0.1, 4, "2087: the archive's sighting is awaited with no deadline")
def test_2087_a_slow_archive_holds_claims_back_only_briefly(tmp_path, monkeypatch, call_s):
    async def start():
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(scene.check.run(), 15)

    scene = Scene(tmp_path, monkeypatch, None)
    scene.sighting = lambda: asyncio.sleep(7 * call_s)  # Finding the newest takes seven calls.
    run_in_virtual_time(start())
    assert not scene.holds(CLAIM)


@bug("2085: a parallel StatefulSet's rollout ignores unready pods of lower ordinals")
def test_2085_the_charts_rollout_waits_for_members_that_are_down():
    """It reads the template. Seeing the third member go takes Helm and a control plane."""
    template = (Path(__file__).parents[2] / "deploy/chart/templates/machines.yaml").read_text()
    stateful_set = template[template.index("kind: StatefulSet") :]
    is_restrained = re.search(r"type: OnDelete|partition:|maxUnavailable:", stateful_set)
    assert is_restrained or "podManagementPolicy: Parallel" not in stateful_set
