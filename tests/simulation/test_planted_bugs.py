import ast

import pytest

from tests.simulation.plant import SOURCE, hunt
from tests.simulation.planted_bugs import BUGS

each_bug = pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.name)


@each_bug
def test_each_planted_bug_still_fits_the_source(bug):
    source = (SOURCE / "galewatch" / bug.file).read_text()
    assert ast.dump(ast.parse(bug.planted_in(source))) != ast.dump(ast.parse(source))


@each_bug
def test_a_planted_bug_is_caught(bug, on_one_core):
    assert hunt(bug), f"every seed of {bug.scope} let it through"
