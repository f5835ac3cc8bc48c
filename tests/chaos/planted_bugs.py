"""Shows that each repair and disaster of the chaos run can fail.

    python -m tests.chaos.planted_bugs [KIND ...]

Each bug is planted in a copy of the package, which then runs that one kind. That takes a minute or more for
each, and root for full disks, so it is no part of the test suite.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import galewatch

PACKAGE = Path(galewatch.__file__).parent


class Bug(NamedTuple):
    path: str
    right: str
    wrong: str
    caught_by: str
    """Words that the run must print."""


BUGS = {
    "wipe in turn": Bug(
        "gateway/api/status.py",
        "if log is None or log.waiting_for:",
        "if log is None or not log.ready:",
        "said `ready` while it lacked",
    ),
    "full disks": Bug(
        "gateway/api/status.py",
        "ready=waiting_for is None,",
        'ready=waiting_for is None or "full" in waiting_for,',
        "said `ready` with a full disk",
    ),
    "full cluster": Bug(
        "gateway/api/controls.py", "log.append(Kind.STOP,", "log.append(Kind.RECORD,", "took no stop"
    ),
    "twin": Bug(
        "wire/server.py", 'hello.instance in ("", local_machine.instance)', "True", "should only refuse"
    ),
    "move actuator": Bug(
        "executor/core.py",
        "Call(verb, attempt, actuator,",
        "Call(verb, attempt, self._setting_for(*act.need),",
        "that went to another",
    ),
    "restore": Bug(
        "recovery/rebuild.py",
        "cluster.generation, cause, cluster.machines,",
        "0, cause, cluster.machines,",
        "before anybody resumed",
    ),
    "restore by hand": Bug(
        "log/raft/election.py",
        "self.restored |= vote.restored",
        "self.restored = False",
        "before anybody resumed",
    ),
    "lose majority": Bug(
        "node/peers.py",
        "return self.sighting.generation if",
        "return 0 if",
        "before anybody resumed",
    ),
}


def is_caught(kind: str) -> bool:
    bug = BUGS[kind]
    with tempfile.TemporaryDirectory() as scratch:
        file = shutil.copytree(PACKAGE, Path(scratch, "galewatch")) / bug.path
        file.write_text(file.read_text().replace(bug.right, bug.wrong))
        # With an even seed the target answers 202, so some attempt is always waiting to be settled.
        options = "--scale", "0.1", "--duration", "30", "--seed", "4", "--fault", kind
        run = subprocess.run(
            [sys.executable, "-m", "galewatch", "chaos", Path(scratch, "run"), *options],
            env=os.environ | {"PYTHONPATH": scratch, "COLUMNS": "200"},
            capture_output=True,
            text=True,
        )
    said = [line for line in (run.stderr + run.stdout).splitlines() if bug.caught_by in line]
    caught = run.returncode == 1 and bool(said)
    print(
        f"{kind}: "
        + (f"caught: {said[-1][:300]}" if caught else f"MISSED\n{run.stderr}\n{run.stdout[-1500:]}")
    )
    return caught


if __name__ == "__main__":
    sys.exit(not all([is_caught(kind) for kind in sys.argv[1:] or BUGS]))  # noqa: C419
