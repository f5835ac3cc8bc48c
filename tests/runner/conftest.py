import pytest

from tests.runner.rig import runner_in


@pytest.fixture
def unstarted(tmp_path):
    with runner_in(tmp_path) as runner:
        yield runner


@pytest.fixture
def runner(unstarted):
    unstarted.start()
    return unstarted
