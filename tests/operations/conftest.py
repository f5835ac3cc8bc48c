import pytest

from tests.cluster import running_cluster, small_inventory
from tests.operations.stage import running_target
from tests.programs import eventually


@pytest.fixture(scope="module")
def target():
    with running_target() as running:
        yield running


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, target):
    """One for each file, whose tests have their own racks, and put the settings back.

    Files that shared one would spend one another's budgets, depending on which worker got which.
    """
    folder = tmp_path_factory.mktemp("operations")
    with running_cluster(folder, inventory=small_inventory(300), actuator=target.url) as running:
        eventually(lambda: running.json("GET", "/v1/controls")["actuator"], "an executor to connect")
        yield running
