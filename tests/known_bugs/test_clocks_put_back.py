"""What a sender says after its fast clock has been put back is taken for a lagging copy.

This is a limit: the two have the same dates. `fast_clock` pages while the clock is still fast.
"""

from tests.evidence.facts.test_facts import state, under
from tests.evidence.stage import Stage
from tests.known_bugs.test_what_fixes_left import still_open


@still_open("bug 2260: only samples wait to see whether the fast clock has stopped")
def test_2260_a_fact_is_soon_heard_once_its_clock_is_put_right():
    stage = Stage()
    for _ in range(70):
        state(stage, 1, under("memory"), stage.time + 60)
    for _ in range(20):
        state(stage, 0, under("memory"), stage.time + 60)
    assert [state(stage, 1, under("memory")) for _ in range(15)][-1]


@still_open("bug 2260: only a clock within 2 s of log time starts the wait")
def test_2260_a_sample_is_soon_heard_once_its_clock_is_put_partly_right():
    stage = Stage()
    stage.hardware(*[0] * 60, gap_s=1, ago_s=-50)
    stage.hardware(*[50] * 15, gap_s=1, ago_s=-10)
    assert stage.state() == "firing"
