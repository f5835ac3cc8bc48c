import re
import subprocess
import sys


def test_the_demo_tells_its_story_without_a_terminal():
    command = [sys.executable, "-m", "galewatch", "demo", "--scale", "0.025", "--duration", "10"]
    run = subprocess.run(command, capture_output=True, text=True)
    # A busy host can make an action late, which the tests of `bench` and `chaos` judge.
    broken = set(re.findall(r"^P\d ([A-Z_]+):", run.stdout, re.MULTILINE))
    assert broken <= {"NEED_MET"}, run.stdout
    assert run.returncode == len(broken), run.stdout + run.stderr
    for line in ("Killed the leader", "has caught up", "ran once", "Five replicas, one decision"):
        assert line in run.stdout
    assert run.stdout.count("\nkept ") == 6 - len(broken)
    assert "\x1b" not in run.stdout
