import io
from unittest import mock

from rich.console import Console

from galewatch_lab.demo.summary import summary
from tests.check.scene import Scene


def test_a_late_action_breaks_the_promise_that_decisions_keep_coming():
    scene = Scene()
    scene.fail("h0")
    scene.wait(2)
    verdict = scene.judge()
    verdict.broken = {"NEED_MET": 1}
    figures = mock.Mock(**{"decided.time": None, "ingested.longest_gap_s": 0.0})
    Console(file=(text := io.StringIO()), width=200).print(summary(verdict, figures))
    (line,) = (line for line in text.getvalue().splitlines() if "Decisions kept coming" in line)
    assert line.startswith("BROKEN")
