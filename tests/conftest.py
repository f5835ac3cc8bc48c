"""`--quick` leaves out the tests that start another process, such as a cluster. `--rest` then runs those.

The first kind can have a core each, and the second needs several.
"""

import subprocess

import hypothesis
import pytest

from galewatch.wire import instances

_DONE = "galewatch/done-by-quick"
_start_process = subprocess.Popen.__init__

# By default Hypothesis draws a new seed for each run, and fails an example that a busy host delays by 0.2 s.
hypothesis.settings.register_profile(
    "seeded", derandomize=True, deadline=None, suppress_health_check=[hypothesis.HealthCheck.too_slow]
)
hypothesis.settings.load_profile("seeded")


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help="skip the tests that start a process")
    parser.addoption(
        "--rest", action="store_true", help="leave out the tests that the last --quick run passed"
    )


def pytest_terminal_summary(terminalreporter, config):
    if config.getoption("quick") and not hasattr(config, "workerinput"):
        reports = [*terminalreporter.stats.get("passed", ()), *terminalreporter.stats.get("xfailed", ())]
        config.cache.set(_DONE, [report.nodeid for report in reports])


def pytest_collection_modifyitems(config, items):
    if config.getoption("rest"):
        done = set(config.cache.get(_DONE, ()))
        items[:] = [item for item in items if item.nodeid not in done]


@pytest.fixture(scope="session", autouse=True)
def no_processes_if_quick(pytestconfig):
    with pytest.MonkeyPatch.context() as patch:
        if pytestconfig.getoption("quick"):
            patch.setattr(subprocess.Popen, "__init__", lambda *_, **__: pytest.skip("it starts a process"))
        yield


@pytest.fixture
def on_one_core(monkeypatch):
    """For a test whose processes need one core in all, and no real clock. `--quick` runs it."""
    monkeypatch.setattr(subprocess.Popen, "__init__", _start_process)


@pytest.fixture(autouse=True)
def no_peers_from_earlier_tests():
    """Every test's machines have the same names, and an earlier one's connections are on a closed loop."""
    instances._live.clear()
