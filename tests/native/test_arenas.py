"""Python's heap can move to huge pages in mid-run, and still gives back what it frees."""

import subprocess
import sys
from pathlib import Path

import pytest

PROGRAM = """
import re
from galewatch.native.arenas import use_huge_pages

def advised_mb():
    smaps = open("/proc/self/smaps").read()
    mappings = re.findall(r"^Size: +(\\d+) kB.*?^VmFlags:(.*?)$", smaps, re.S | re.M)
    return sum(int(kb) for kb, flags in mappings if " hg" in flags) >> 10

earlier = [(str(n),) for n in range(500_000)]
use_huge_pages()
before, later = advised_mb(), [(str(n),) for n in range(500_000)]
assert later == earlier
assert advised_mb() >= before + 40
del earlier, later
assert advised_mb() <= before + 10
"""


@pytest.mark.skipif(not Path("/sys/kernel/mm/transparent_hugepage").exists(), reason="no huge pages here")
def test_later_objects_are_on_huge_pages_and_all_can_be_freed():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)
