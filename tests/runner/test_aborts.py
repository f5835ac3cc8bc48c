"""An aborted command has ended only when all of its work has."""

import shlex
import sys

import pytest

from galewatch.runner.process import birth_of
from tests.programs import eventually

TOOL = """
import os, pathlib, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
pathlib.Path("ran").write_text(f"{os.getpid()}\\n")
if signal.sigtimedwait([signal.SIGTERM], 100):
    pathlib.Path("told").touch()
while not os.path.exists("ran.go"):
    time.sleep(0.02)
"""


@pytest.mark.parametrize("wrapper", ["", "exec", "timeout 200", "setsid -w", "setsid -w timeout 200"])
def test_it_runs_until_its_last_process_has_gone_and_then_has_failed(unstarted, wrapper):
    runner, tool = unstarted, shlex.join([sys.executable, "-S", "-c", TOOL])
    runner.declare(job={"argv": ["/bin/sh", "-c", f"{wrapper} {tool}; touch next-step"]})
    runner.start()
    runner.execute()
    pid = runner.began()

    runner.settle(abort="a stop")
    eventually((runner.folder / "told").exists, "the tool's SIGTERM", 60)
    with pytest.raises(AssertionError, match="waited"):
        eventually(lambda: runner.settle()["state"] != "running", "an end that must not come", 1)
    runner.let_commands_end()

    assert (runner.ended()["state"], birth_of(pid)) == ("failed", None)
    assert runner.settle()["note"].startswith("aborted")
    assert not (runner.folder / "next-step").exists()
