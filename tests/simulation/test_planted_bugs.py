import ast

import pytest

from tests.simulation.plant import SOURCE, hunt
from tests.simulation.planted_bugs import BUGS


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.name)
def test_each_planted_bug_still_fits_the_source(bug):
    source = (SOURCE / "galewatch" / bug.file).read_text()
    assert ast.dump(ast.parse(bug.planted_in(source))) != ast.dump(ast.parse(source))


def test_a_planted_bug_is_caught():
    seed, why = hunt(next(bug for bug in BUGS if bug.name == "acknowledge before fsync"))
    assert seed < 20 and why.startswith("a commit is not durable")
