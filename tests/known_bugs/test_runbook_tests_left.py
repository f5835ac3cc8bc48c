"""`galewatch test` can pass on nothing, and shipped runbooks clash with the starter policy."""

import shutil

from galewatch.backtest.runbook_tests.story import find_tests
from galewatch.errors import InvalidInput
from galewatch.policy.folder import read_policy_text
from galewatch.policy.parse import parse_policy
from tests.known_bugs.staging import with_control
from tests.known_bugs.test_false_pages import misses_of, starter
from tests.runbooks.test_unit_tests import RUNBOOKS

UNITS = """format: 1
signals: {unit_failed: {of: host, metric: node_systemd_unit_state, where: [state=failed]}}
conditions: {unit_down: {signal: unit_failed, fires: {above: 0.5}, clears: {below: 0.5}}}
actions: {restart_unit: {target: host, when: [{condition: unit_down, is: firing}]}}
"""


def refusal_of(work):
    try:
        work()
    except InvalidInput as error:
        return str(error)


@with_control("label", "state", "status", "5094: a series that `where` leaves out is not checked")
def test_5094_a_test_whose_only_series_feeds_no_signal_is_refused(tmp_path, label):
    series = {f'node_systemd_unit_state{{instance="nosuch:9100",{label}="failed"}}': "1x30"}
    assert refusal_of(lambda: misses_of(tmp_path, UNITS, series, {"at": "10m", "actions": []}))


@with_control("is_linked", False, True, "5094: the search for tests follows no link to a folder")
def test_5094_a_test_in_a_linked_folder_is_not_skipped_in_silence(tmp_path, is_linked):
    for name in "runbooks", "team":
        (tmp_path / name).mkdir()
        (tmp_path / name / f"{name}.test.yaml").touch()
    place = tmp_path / "runbooks/team"
    place.symlink_to(tmp_path / "team") if is_linked else (tmp_path / "team").rename(place)
    found = []
    assert refusal_of(lambda: found.extend(find_tests(tmp_path / "runbooks"))) or len(found) == 2


@with_control("names", "success-rate", "*", "5094: runbooks define the starter's names in other ways")
def test_5094_a_shipped_runbook_can_share_a_folder_with_the_starter_policy(tmp_path, names):
    def is_refused(runbook):
        shutil.copy(runbook, tmp_path / "runbook.yaml")
        return refusal_of(lambda: parse_policy(read_policy_text(tmp_path)))

    (tmp_path / "starter.yaml").write_text(starter())
    runbooks = [file for file in sorted(RUNBOOKS.glob(f"{names}.yaml")) if "." not in file.stem]
    assert [file.stem for file in runbooks if is_refused(file)] == []
