import pytest

from tests.gate.rig import Rig


@pytest.fixture
def rig():
    return Rig()
