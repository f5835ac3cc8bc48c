import pytest

from tests.cluster import running_cluster, small_inventory
from tests.operations.stage import running_target
from tests.programs import eventually


@pytest.fixture(scope="package")
def target():
    with running_target() as running:
        yield running


@pytest.fixture(scope="package")
def cluster(tmp_path_factory, target):
    """One for this whole folder. Each test has its own racks, and puts the settings back."""
    folder = tmp_path_factory.mktemp("operations")
    with running_cluster(folder, inventory=small_inventory(300), actuator=target.url) as running:
        eventually(lambda: running.json("GET", "/v1/controls")["actuator"], "an executor to connect")
        yield running
