"""`--quick` leaves out the tests that start another process, such as a cluster."""

import subprocess

import pytest

from galewatch.wire import instances


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help="skip the tests that start a process")


@pytest.fixture(scope="session", autouse=True)
def no_processes_if_quick(pytestconfig):
    with pytest.MonkeyPatch.context() as patch:
        if pytestconfig.getoption("quick"):
            patch.setattr(subprocess.Popen, "__init__", lambda *_, **__: pytest.skip("it starts a process"))
        yield


@pytest.fixture(autouse=True)
def no_peers_from_earlier_tests():
    """Every test's machines have the same names, and an earlier one's connections are on a closed loop."""
    instances._live.clear()
