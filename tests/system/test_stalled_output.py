"""A process goes on, and can end, while nothing reads its standard error."""

import json
import subprocess
import sys

TALKER = """
import logging, sys
from galewatch.node import logs

logs.QUEUED_LINES_MAX = 100
logs.start_logging("n1", "log")
for number in range(5000):
    logging.info("line %d %s", number, "x" * 100)
print("went on", flush=True)
if sys.stdin.readline():
    logs.FLUSH_PATIENCE_S = 60
    logging.getLogger().handlers[0].flush()
    logging.info("the last")
"""


def start():
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    return subprocess.Popen([sys.executable, "-c", TALKER], text=True, **pipes)


def test_a_process_ends_though_its_output_is_never_read():
    with start() as talker:
        try:
            talker.stdin.close()
            assert (talker.wait(60), talker.stdout.read()) == (0, "went on\n")
        finally:
            talker.kill()


def test_a_reader_that_comes_back_is_told_how_many_lines_it_missed():
    with start() as talker:
        assert talker.stdout.readline() == "went on\n"
        *said, last = [
            json.loads(line)["message"] for line in talker.communicate("more\n", 60)[1].splitlines()
        ]
    dropped = sum(int(line.split()[0]) for line in said if "were dropped" in line)
    assert (last, dropped > 0) == ("the last", True)
    assert dropped + sum(line.startswith("line") for line in said) == 5000
