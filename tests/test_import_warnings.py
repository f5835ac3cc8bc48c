"""A command that succeeds prints nothing of Python's own."""

import subprocess
import sys


def test_2371_loading_the_matchers_warns_of_nothing():
    words = [sys.executable, "-W", "default::FutureWarning", "-c", "import galewatch.matchers"]
    assert subprocess.run(words, capture_output=True, text=True, check=True).stderr == ""
