"""Runs seeds with one planted bug: `python -m tests.simulation.planted_run SCOPE FIRST COUNT [BUG]`.

Each seed's failure, or null, is printed as a line of JSON. The bug is planted as its module is imported, so
nothing of the product may be imported at the top of this file.
"""

import importlib
import json
import os
import sys
import traceback
from importlib.machinery import PathFinder, SourceFileLoader

from tests.simulation.planted_bugs import BUGS, Bug

CHECKED_BEFORE_RESTORES = "restraints", "teams", "waits"
"""These scopes' own checks come first, and only they catch their bugs. Restores take most of the time."""


def plant(bug: Bug) -> None:
    module = "galewatch." + bug.file.removesuffix(".py").replace("/", ".")
    assert module not in sys.modules

    class Loader(SourceFileLoader):
        def get_code(self, name):
            """It neither reads nor writes bytecode."""
            return compile(bug.planted_in(self.get_source(name)), self.path, "exec")

    class Finder(PathFinder):
        @classmethod
        def find_spec(cls, name, path=None, target=None):
            if name != module:
                return None
            spec = super().find_spec(name, path, target)
            spec.loader = Loader(name, spec.origin)
            return spec

    sys.meta_path.insert(0, Finder)
    if bug.scope in CHECKED_BEFORE_RESTORES:
        scope = importlib.import_module(f"galewatch_lab.simulation.{bug.scope}")
        scope.check_restores = lambda _timeline, life, _count: life.entries


def main(scope: str, first: str, count: str, name: str = "") -> None:
    if name:
        plant(next(bug for bug in BUGS if bug.name == name))
    from tests.simulation.aimed import simulate_named

    for seed in range(int(first), int(first) + int(count)):
        if child := os.fork():  # A run that fails is abandoned, with its patches in place.
            if status := os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]):
                sys.exit(f"seed {seed} ended with the status {status}")
            continue
        try:
            print(json.dumps(simulate_named(scope, seed).failure), flush=True)
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
