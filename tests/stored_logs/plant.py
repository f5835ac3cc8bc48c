"""Shows that the stored logs' test can fail: `python -m tests.stored_logs.plant [NAME...]`.

Each of the simulator's planted bugs that lies in the gate's fold goes into its own copy of the source, and
the test runs on that. It prints a Markdown table.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.simulation.plant import SOURCE
from tests.simulation.planted_bugs import BUGS, Bug
from tests.stored_logs import storage

TEST = f"{storage.FOLDER}/test_stored_logs.py::test_a_stored_log_leads_to_its_transcript"
OF_THE_FOLD = re.compile(r"gate/(?!server/)|evidence/|policy/|actuators/fence")


def first_failure(bug: Bug) -> str | None:
    """Returns the first bundle that fails with this bug."""
    with tempfile.TemporaryDirectory() as folder:
        copy = shutil.copytree(SOURCE, Path(folder) / "src")
        path = copy / "galewatch" / bug.file
        path.write_text(bug.planted_in(path.read_text()))
        options = "-x", "-q", "--tb=no", "-o", f"pythonpath={copy} .", "-p", "no:cacheprovider"
        likeliest_first = sorted(
            storage.bundles(), key=lambda name: (bug.scope not in name, "walk" not in name)
        )
        command = [sys.executable, "-m", "pytest", *options, *(f"{TEST}[{name}]" for name in likeliest_first)]
        done = subprocess.run(command, cwd=SOURCE.parent, capture_output=True, text=True)
    if done.returncode == 0:
        return None
    if failed := re.search(r"^FAILED \S+?\[(.+?)\]", done.stdout, re.MULTILINE):
        return failed[1]
    raise RuntimeError(f"the test did not run:\n{done.stdout}{done.stderr}")


def main(names: list[str]) -> None:
    bugs = [bug for bug in BUGS if (bug.name in names if names else OF_THE_FOLD.match(bug.file))]
    if unknown := set(names) - {bug.name for bug in bugs}:
        sys.exit(f"no bug is named {min(unknown)!r}")
    print("| bug | first bundle that fails |\n|---|---|")
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for bug, bundle in zip(bugs, pool.map(first_failure, bugs), strict=True):
            print(f"| {bug.name} | {bundle or '**none**'} |", flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
