"""Fails if modules of the evidence or the gate import one another in a circle, even only for types.

The contracts in `pyproject.toml` order folders. This also looks inside them.
"""

import graphlib

import grimp

PACKAGES = "galewatch.evidence.", "galewatch.gate.", "galewatch_compat."

if __name__ == "__main__":
    graph = grimp.build_graph("galewatch", "galewatch_compat")
    modules = [name for name in graph.modules if name.startswith(PACKAGES) and "release_0_5_0" not in name]
    try:
        graphlib.TopologicalSorter(
            {name: graph.find_modules_directly_imported_by(name) for name in modules}
        ).prepare()
    except graphlib.CycleError as error:
        raise SystemExit(f"An import cycle: {' -> '.join(reversed(error.args[1]))}") from None
