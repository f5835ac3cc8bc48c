import ast
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.simulation.plant import SOURCE, hunt
from tests.simulation.planted_bugs import BUGS


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.name)
def test_each_planted_bug_still_fits_the_source(bug):
    source = (SOURCE / "galewatch" / bug.file).read_text()
    assert ast.dump(ast.parse(bug.planted_in(source))) != ast.dump(ast.parse(source))


def test_every_planted_bug_is_caught():
    bugs = sorted(BUGS, key=lambda bug: bug.scope in ("holds", "restraints"))[::-1]  # The slow ones first.
    with ThreadPoolExecutor(max(2, os.cpu_count() // 4)) as pool:
        found = dict(zip((bug.name for bug in bugs), pool.map(hunt, bugs), strict=True))
    assert [name for name, failure in found.items() if failure is None] == []
