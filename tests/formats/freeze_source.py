"""Copies into `src/galewatch_compat/release_0_5_0` the modules of 0.5.0 that its hand-written files import,
from git.

    python -m tests.formats.freeze_source

Only the package's name is changed. It prints the checksum that `test_frozen_source.py` expects.
"""

import ast
import hashlib
import re
import subprocess
from pathlib import Path

COMMIT = "8f0fb9d"
PACKAGE = "galewatch_compat.release_0_5_0"
FOLDER = Path(__file__).parents[2] / "src" / PACKAGE.replace(".", "/")
BY_HAND = "__init__.py", "__main__.py", "pipe.py"
STAND_INS = {
    "log/client.py": "LogClient",
    "gate/history/files.py": "Files",
    "migrate/settings.py": "Settings",
}
"""These modules use the network or write to the disk. Each becomes a line that imports from `pipe.py`."""
_NOT_PYTHON = re.compile(r"native/(?!deal).*\.c|policy/default\.yaml")


def git(*words):
    return subprocess.check_output(["git", *words], cwd=FOLDER.parents[2], text=True)


def imported_by(source):
    """Every path that the source's imports might name, packages included."""
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.ImportFrom) and node.module.startswith(PACKAGE):
            for alias in node.names:
                parts = [*node.module.split(".")[2:], alias.name]
                for path in ("/".join(parts[:length]) for length in range(1, len(parts) + 1)):
                    yield from (f"{path}.py", f"{path}/__init__.py")


def generate():
    """The text of each file, by its path in the package."""
    tree = f"{COMMIT}:src/galewatch"
    released, files = set(git("ls-tree", "-r", "--name-only", tree).split()), {}
    wanted = [path for name in BY_HAND for path in imported_by((FOLDER / name).read_text())]
    wanted += filter(_NOT_PYTHON.fullmatch, released)
    while wanted:
        path = wanted.pop()
        if path in STAND_INS:
            files[path] = f"from {PACKAGE}.pipe import {STAND_INS[path]}\n"
        elif path in released and path not in files:
            files[path] = git("show", f"{tree}/{path}")
            if path.endswith(".py"):
                files[path] = re.sub(r'(from |files\(")galewatch\b', rf"\1{PACKAGE}", files[path])
                wanted += imported_by(files[path])
    return files


def on_disk():
    paths = (path for path in FOLDER.rglob("*") if path.suffix in (".py", ".c", ".h", ".yaml"))
    files = {str(path.relative_to(FOLDER)): path.read_text() for path in paths}
    return {path: text for path, text in files.items() if path not in BY_HAND}


def checksum(files):
    return hashlib.sha256("".join(f"{path}\0{files[path]}\0" for path in sorted(files)).encode()).hexdigest()


if __name__ == "__main__":
    generated = generate()
    for stale in on_disk():
        (FOLDER / stale).unlink()
    for name, text in generated.items():
        (FOLDER / name).parent.mkdir(parents=True, exist_ok=True)
        (FOLDER / name).write_text(text)
    print(checksum(generated))
