"""Makes the moves and renames of `tables.py` in a clean checkout, and leaves them staged.

    python3 -m venv /tmp/renames && /tmp/renames/bin/pip install libcst
    /tmp/renames/bin/python experiments/renames/apply.py

LibCST finds each use of a class. The checkout's own `.venv` supplies ruff, and imports the product. If the
script stops, it lists the problems. Then run `git reset --hard && git clean -fd src tests`, mend the table,
and run it again.
"""

import ast
import difflib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from pathlib import Path

import libcst as cst
import libcst.helpers
import libcst.matchers
import tables
import wrapping
from libcst.metadata import MetadataWrapper, QualifiedNameProvider, QualifiedNameSource

HERE = Path(__file__).parent
PYTHON, RUFF, MYPY = ".venv/bin/python", ".venv/bin/ruff", ".venv/bin/mypy"
FROZEN = Path("src/galewatch_compat/release_0_5_0")
PLANTED_BUGS = Path("tests/simulation/planted_bugs.py")
PLANTED = "__planted_"
"""In the name of a copy of a source file that holds a planted bug, and is renamed like the original."""
TEXT_SUFFIXES = {".py", ".md", ".toml", ".js", ".yaml", ".yml", ".service", ".txt", ".sh", ""}
# These run with the code of an earlier commit, or tell what the names were.
LEFT_ALONE = re.compile(r"experiments/(?!.*\.md$)|tests/formats/freeze_0_|journal/plain-names\.md")
_OLD_CODE = re.compile(r"galewatch_compat\.release_0_5_0|tests\.formats\.freeze_0_")

problems = []
symbols = {}
"""New names by old qualified name, in the modules' new places."""
structs = {}
"""The shapes of the structs that need pins, by the same keys."""
modules = {}
"""The old path of each module, by its new name."""


def run(*command, check=True):
    environment = os.environ | {"PYTHONPATH": "src:.", "MYPYPATH": "src:.", "PYTHONDONTWRITEBYTECODE": "1"}
    done = subprocess.run(command, capture_output=True, text=True, env=environment)
    if check and done.returncode:
        sys.exit(f"{' '.join(command)} failed:\n{done.stdout}{done.stderr}")
    return done.stdout


def stop_on_problems():
    if problems:
        sys.exit("\n".join(["Stopped, because:", *problems]))


def files():
    listed = run("git", "ls-files", "--cached", "--others", "--exclude-standard").splitlines()
    return [path for path in map(Path, listed) if path.is_file()]


def is_editable(path):
    is_frozen = re.match(r"src/.*0_5_0/(?!(__init__|__main__|pipe)\.py)", str(path))
    return path.suffix in TEXT_SUFFIXES and not is_frozen and not LEFT_ALONE.match(str(path))


def module_of(path):
    name = ".".join(path.with_suffix("").parts).removeprefix("src.").removesuffix(".__init__")
    return name.partition(PLANTED)[0]


def place_of(module):
    """Its path, less any `.py`."""
    return ("src/" if module.startswith("galewatch") else "") + module.replace(".", "/")


# Moves

_MOVED = re.compile(
    r"(?<![\w./-])(" + "|".join(map(re.escape, sorted(tables.MOVES, key=len, reverse=True))) + r")(?![\w/])"
)


def with_moved_modules(text):
    return _MOVED.sub(lambda found: tables.MOVES[found[1]], text)


def moved_path(path):
    for old in sorted(tables.MOVES, key=len, reverse=True):
        if found := re.match(rf"{place_of(old)}(?=/|\.py$|{PLANTED}|$)", path):
            return place_of(tables.MOVES[old]) + path[found.end() :]
    return path


def path_rewriter(paths):
    """Returns a function that rewrites the paths in a text, even a short one like `door.py`."""
    by_ending = defaultdict(set)
    for path in paths:
        for place in (path, *path.parents[:-1]):
            if "0_5_0/" not in str(place) or path.name == "pipe.py":
                for start in range(len(place.parts)):
                    by_ending["/".join(place.parts[start:])].add(str(place))

    def rewrite(text, file):
        def one_path(found):
            dots, ending, slash = found.groups()
            if not (slash or "/" in ending or ending.endswith(".py")) or ending not in by_ending:
                return found[0]
            old = min(
                by_ending[ending],
                key=lambda place: (-len(os.path.commonpath([place, file]).split("/")), len(place), place),
            )
            new, above = moved_path(old), old.removesuffix(ending)
            if new.endswith("/" + ending) and not ending.startswith(("src/", "galewatch")):
                return found[0]
            return dots + new.removeprefix(above if new.startswith(above) else "src/") + slash

        return re.sub(r"(?<![\w./-])((?:\.\./)*)(\w+(?:/\w+)*(?:\.(?:py|c|h)\b)?)(/?)(?!\w)", one_path, text)

    return rewrite


def move():
    paths = files()
    rewrite = path_rewriter(paths)
    for path in filter(is_editable, paths):
        text = path.read_text()
        if (new := with_moved_modules(rewrite(text, str(path)))) != text:
            path.write_text(new)
    libraries = {path: path.read_bytes() for path in Path("src").rglob("*.so")}
    for path in paths:
        if (new := Path(moved_path(str(path)))) != path:
            new.parent.mkdir(parents=True, exist_ok=True)
            path.rename(new)
    for path, content in libraries.items():  # The old one stays until the end, in case the script stops.
        if (new := Path(moved_path(str(path)))) != path:
            new.write_bytes(content)
    for name in tables.NEW_FILES:
        Path(name).touch()
    return {moved_path(str(path)): str(path) for path in paths}


def check_moves():
    for old, new in tables.MOVES.items():
        if not (Path(place_of(old)).is_dir() or Path(place_of(old) + ".py").exists()):
            problems.append(f"MOVES: there is no {old}")
        if Path(place_of(new) + ".py").exists() or Path(place_of(new), "__init__.py").exists():
            problems.append(f"MOVES: {new} already exists")


# Classes


def classes_in_source():
    found = defaultdict(list)
    for path in files():
        if re.match(r"src/galewatch\w*/.*\.py$", str(path)) and "0_5_0" not in str(path):
            for name in re.findall(r"^class (\w+)", path.read_text(), re.M):
                found[name].append(module_of(path))
    return found


def read_classes():
    """New names by old qualified name."""
    existing, renames = classes_in_source(), {}
    for line in filter(None, (tables.PRIVATE_WORDS + tables.SHARED_NAMES).splitlines()):
        module, *pairs = f"galewatch.{line}".split()
        for old, new in (pair.split(">") for pair in pairs):
            if module not in existing.get(old, ()):
                problems.append(f"{module} has no class {old}")
            taken = [
                other for other in existing.get(new, ()) if with_moved_modules(other).startswith("galewatch.")
            ]
            if taken or new in renames.values():
                problems.append(f"{module}.{old}: another class is named {new} {taken}")
            renames[f"{module}.{old}"] = new
    return renames


def follow_reexports(sources):
    """A test may reach a class through a module that only imports it."""
    for path in sources:
        for node in ast.walk(ast.parse(path.read_text())):
            for alias in node.names if isinstance(node, ast.ImportFrom) else ():
                if (new := symbols.get(f"{node.module}.{alias.name}")) and not alias.asname:
                    symbols[f"{module_of(path)}.{alias.name}"] = new


# Words


def plural(word):
    if word.endswith("status"):
        return word + "es"
    return word if word.endswith("s") else re.sub(r"(?<=[^aeiou])y$", "ie", word) + "s"


@cache
def spellings(word):
    """Patterns for the word in `snake_case`, `CAPITALS` and `CamelCase`, each with what replaces it."""
    found = []
    for old, new in {plural(word.old): plural(word.new), word.old: word.new}.items():
        if word.whole:
            found.append((re.compile(rf"(?:^|(?<=^_)){old}$"), new))
        else:
            found.append((re.compile(rf"(?<![^_]){old}(?![^_])"), new))
            found.append((re.compile(rf"(?<![^_]){old.upper()}(?![^_])"), new.upper()))
            found.append((re.compile(rf"{old.title()}(?![a-z])"), new.title().replace("_", "")))
    return found


@cache
def words_for(old_path):
    return [word for word in tables.WORDS if re.match(word.where, old_path.removeprefix("src/galewatch/"))]


def in_prose(text, word):
    def replacement(found):
        new = plural(word.prose) if found[3] else word.prose
        new = new.capitalize() if found[2][0].isupper() else new
        if not found[1]:
            return new
        article = found[1][0] + ("n" if new[0] in "aeiou" else "") + found[1].lstrip("Aan")
        return article + new

    pattern = rf"(\b[Aa]n?\s+\*?)?(?<![\w/.`-])([{word.old[0].upper()}{word.old[0]}]{word.old[1:]})(s?)"
    return re.sub(pattern + r"(?![\w/`-]|\.\w)", replacement, text)


class Renamer(cst.CSTTransformer):
    METADATA_DEPENDENCIES = (QualifiedNameProvider,)

    def __init__(self, path, old_path):
        self.path, self.module = path, module_of(path)
        self.words = words_for(old_path)
        self.used, self.problems = set(), []
        self.classes = {}
        """The renamed classes and modules that this file defines or imports."""
        self.names = defaultdict(set)
        """The old names behind each new one. Attributes and keywords are apart from variables."""
        self._members, self._docstrings, self._class_names, self._in_types = set(), set(), [], 0

    def by_words(self, name, words=None):
        for word in () if name.startswith("test_") else self.words if words is None else words:
            for pattern, new in spellings(word):
                name, count = pattern.subn(new, name)
                if count:
                    self.used.add(word)
        return name

    def qualified(self, node, member=""):
        for name in self.get_metadata(QualifiedNameProvider, node, ()):
            place = f"{self.module}.{name.name}" if name.source is QualifiedNameSource.LOCAL else name.name
            place += member and f".{member}"
            owner, _, last = place.rpartition(".")
            if owner in symbols and (moved := f"{owner.rpartition('.')[0]}.{symbols[owner]}") in modules:
                place = f"{moved}.{last}"
            yield place

    def renamed(self, places, name):
        """`places` are what the name may stand for."""
        for place in places:
            owner, _, last = place.rpartition(".")
            if last != name:  # An alias.
                continue
            if place in symbols:
                return symbols[place]
            if place in modules:
                return name
            if owner in modules and owner != self.module:
                return self.by_words(name, words_for(modules[owner]))
        return self.by_words(name)

    def visit_Module(self, node):
        self.classes = {
            place.rpartition(".")[2]: new
            for place, new in symbols.items()
            if place.rpartition(".")[0] == self.module
        }

    def visit_ImportFrom(self, node):
        return False

    def leave_ImportFrom(self, node, _):
        if isinstance(node.names, cst.ImportStar):
            return node
        package, aliases = cst.helpers.get_full_name_for_node(node.module), []
        for alias in node.names:
            old = alias.name.value
            is_ours = package.startswith(("galewatch", "tests", "benchmarks")) and not _OLD_CODE.match(
                package
            )
            new = self.renamed([f"{package}.{old}"], old) if is_ours else old
            if alias.asname:
                local = cst.Name(self.by_words(alias.asname.name.value))
                alias = alias.with_changes(asname=alias.asname.with_changes(name=local))
            else:
                self.names[False, new].add(old)
            aliases.append(alias.with_changes(name=cst.Name(new)))
        return node.with_changes(names=aliases)

    def visit_Attribute(self, node):
        self._members.add(node.attr)

    def visit_Arg(self, node):
        self._members.add(node.keyword)

    def leave_Name(self, node, updated):
        if node in self._members:
            return updated
        new = self.renamed(self.qualified(node), node.value)
        self.names[False, new].add(node.value)
        return updated.with_changes(value=new)

    def leave_Attribute(self, node, updated):
        places, owner = list(self.qualified(node)), cst.helpers.get_full_name_for_node(node.value) or ""
        if any(map(_OLD_CODE.match, places)) or f"{owner}.{node.attr.value}".endswith(tables.OF_0_5_0):
            return updated
        new = self.renamed(places, node.attr.value)
        if new == node.attr.value and (folder := tables.OWNERS.get(owner.rpartition(".")[2])):
            new = self.by_words(new, words_for(folder))
        self.names[owner, new].add(node.attr.value)
        return updated.with_changes(attr=cst.Name(new))

    def leave_Arg(self, node, updated):
        if not node.keyword:
            return updated
        return updated.with_changes(keyword=cst.Name(self.by_words(node.keyword.value)))

    def leave_Call(self, node, updated):
        """As in `patch.object(module, "Name")`."""
        function = cst.helpers.get_full_name_for_node(node.func) or ""
        if not (re.search(r"(patch\.object|(set|get|has|del)attr)$", function) and len(node.args) > 1):
            return updated
        owner, name = node.args[0].value, node.args[1].value
        if not isinstance(name, cst.SimpleString):
            return updated
        places = self.qualified(owner, name.raw_value)
        new = name.with_changes(value=f'"{self.renamed(places, name.raw_value)}"')
        return updated.with_changes(
            args=[updated.args[0], updated.args[1].with_changes(value=new), *updated.args[2:]]
        )

    def leave_ClassDef(self, node, updated):
        """Pins the tag and the fields' names of a struct to what they were."""
        if not (shape := structs.get(f"{self.module}.{node.name.value}")):
            return updated
        is_own = any(one.keyword.value == "tag" and "True" not in str(one.value) for one in node.keywords)
        if updated.name.value != node.name.value and isinstance(shape["tag"], str) and not is_own:
            pin = cst.parse_expression(f'f(tag="{shape["tag"]}")').args[0]
            others = [one for one in updated.keywords if one.keyword.value != "tag"]
            updated = updated.with_changes(keywords=[*others, pin])
        for old, stored in shape["fields"].items():
            if (new := self.by_words(old)) != old and shape["is_struct"]:
                updated = updated.with_changes(
                    body=updated.body.with_changes(
                        body=[self.pinned(line, new, stored) for line in updated.body.body]
                    )
                )
        return updated

    def pinned(self, line, name, stored):
        field = line.body[0] if isinstance(line, cst.SimpleStatementLine) else None
        if not (isinstance(field, cst.AnnAssign) and field.target.value == name):
            return line
        default = cst.Module([]).code_for_node(field.value) if field.value else ""
        factory = {"[]": "list", "{}": "dict"}.get(default)
        argument = f", default_factory={factory}" if factory else default and f", default={default}"
        value = cst.parse_expression(f'msgspec.field(name="{stored}"{argument})')
        return line.with_changes(body=[field.with_changes(value=value)])

    def visit_Annotation(self, node):
        self._in_types += 1

    def leave_Annotation(self, node, updated):
        self._in_types -= 1
        return updated

    def visit_Assign(self, node):
        self._in_types += cst.helpers.get_full_name_for_node(node.targets[0].target) == "__all__"

    def leave_Assign(self, node, updated):
        self._in_types -= cst.helpers.get_full_name_for_node(node.targets[0].target) == "__all__"
        return updated

    def visit_Expr(self, node):
        self._docstrings.add(node.value)

    def in_code(self, text):
        return re.sub(r"\w+", lambda name: self.classes.get(name[0]) or self.by_words(name[0]), text)

    def in_dotted_name(self, text):
        """As in `patch("galewatch.gate.gate.Gate.apply")`. A test's helper may add the first few parts."""
        has_class = re.search(r"^[a-z].*\.[A-Z]", text)
        for package in ("", *(f"{name}." for name in sorted(modules) if has_class)):
            parts = (package + text if not package else with_moved_modules(package + text)).split(".")
            length = max(at for at in range(len(parts) + 1) if not at or ".".join(parts[:at]) in modules)
            module, names = ".".join(parts[:length]), parts[length:]
            if names and length > package.count(".") and (not package or names[0][0].isupper()):
                owner = Renamer(Path("any.py"), modules[module])
                new = [owner.renamed([f"{module}.{names[0]}"], names[0]), *map(owner.by_words, names[1:])]
                return ".".join([module, *new]).removeprefix(package)
        return text

    def in_text(self, text):
        """A comment or a docstring."""

        def quoted(found):
            known = self.classes | unique_classes()
            if re.search(r"\.(py|c|h|md)\b|/", found[0]):
                return found[0]
            return re.sub(r"\w+", lambda name: known.get(name[0]) or self.by_words(name[0]), found[0])

        text = re.sub(r"`[^`\n]+`", quoted, text)
        for word in self.words:
            text = in_prose(text, word) if word.prose else text
        return text

    def leave_Comment(self, node, updated):
        return updated.with_changes(value=self.in_text(node.value))

    def in_program(self, text):
        """A test may hold a program for another process in a string."""
        inner = Renamer(self.path.with_name("program.py"), "")
        try:
            return MetadataWrapper(cst.parse_module(text)).visit(inner).code
        except cst.ParserSyntaxError:
            for module, names in re.findall(r"from (galewatch[\w.]*) import ([\w, ]+)", text):
                if any(f"{module}.{name.strip()}" in symbols for name in names.split(",")):
                    self.problems.append(f"{self.path}: cannot parse a string that imports {names}")
            return text

    def leave_SimpleString(self, node, updated):
        text = node.raw_value
        if node in self._docstrings:
            text = self.in_text(text)
        elif "from galewatch" in text:
            text = self.in_program(text)
        elif self._in_types and re.search("[A-Z]", text) and not re.search(r"\w \w", text):
            text = self.in_code(text)
        elif re.fullmatch(r"\w+(\.\w+)+", text):
            text = self.in_dotted_name(text)
        return updated.with_changes(value=node.prefix + node.quote + text + node.quote)

    def leave_FormattedString(self, node, updated):
        text = cst.Module([]).code_for_node(updated)[len(node.start) : -len(node.end)]
        if "from galewatch" not in text:
            return updated
        return cst.parse_expression(node.start + self.in_program(text) + node.end)


@cache
def unique_classes():
    """The renamed classes that any docstring may name, since no other class had that name."""
    return {old: new for old, new in symbols.items() if "." not in old}


def rename_in(path, old_path):
    """Returns the words that were used, and the problems."""
    text, renamer = path.read_text(), Renamer(path, old_path)
    renamer.words = [word for word in renamer.words if re.search(word.beside, text)]
    names = set(re.findall(r"\w+", text))
    has_symbol = any(place.rpartition(".")[2] in names for place in symbols)
    parts = {part.lower() for name in names for part in re.findall("[A-Z]?[a-z]+|[A-Z]+", name)}
    has_word = any(word.old in text.lower() for word in renamer.words) or any(
        {word.old, plural(word.old)} & parts for word in tables.WORDS
    )
    if has_symbol or has_word or '"galewatch' in text:
        path.write_text(MetadataWrapper(cst.parse_module(text), unsafe_skip_copy=True).visit(renamer).code)
        for (_, new), olds in renamer.names.items():
            if len(olds) > 1 and PLANTED not in path.name:
                renamer.problems += collisions(path, text, new, olds)
    return renamer.used, renamer.problems


def collisions(path, text, new, olds):
    """Two names may become one only if no function, class or module's top level holds both."""
    tree = ast.parse(text)

    def names_in(nodes):
        fields = "id", "arg", "name", "attr"
        return {getattr(node, field, None) for node in nodes for field in fields} & olds

    functions = [node for node in ast.walk(tree) if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef)]
    scopes = [names_in(ast.walk(function)) for function in functions]
    for owner in (node for node in ast.walk(tree) if isinstance(node, ast.ClassDef)):
        members = [node for node in ast.walk(owner) if isinstance(node, ast.Attribute)]
        scopes.append(
            names_in([*owner.body, *(node for node in members if ast.unparse(node.value) == "self")])
        )
    outer = [node for node in tree.body if isinstance(node, ast.Assign | ast.AnnAssign | ast.ImportFrom)]
    scopes.append(names_in([*tree.body, *(inner for node in outer for inner in ast.walk(node))]))
    if any(len(scope) > 1 for scope in scopes):
        return [f"{path}: {' and '.join(sorted(olds))} would both be {new}"]
    return []


def rename(old_paths):
    paths = [path for path in files() if is_editable(path) and path.suffix == ".py"]
    paths = [path for path in paths if FROZEN not in path.parents and path != PLANTED_BUGS]
    modules.update({module_of(path): old_paths[str(path)] for path in paths})
    follow_reexports(paths)
    used = set()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for words, found in pool.map(rename_in, paths, [old_paths[str(path)] for path in paths], chunksize=8):
            used |= words
            problems.extend(found)
    problems.extend(f"WORDS: no name has {word.old} in {word.where!r}" for word in set(tables.WORDS) - used)


def edit():
    for name, edits in tables.EDITS.items():
        text = Path(name).read_text()
        for old, new in edits.items():
            if text.count(old) != 1:
                problems.append(f"EDITS: {name} must hold this text exactly once: {old!r}")
            text = text.replace(old, new)
        Path(name).write_text(text)


def refreeze():
    """Copies the frozen release from git again, under its new name."""
    checksum = run(PYTHON, "-m", "tests.formats.freeze_source").strip()
    test = Path("tests/formats/test_frozen_source.py")
    test.write_text(re.sub(r"\b[0-9a-f]{64}\b", checksum, test.read_text()))


def format_all():
    run(RUFF, "check", "--quiet", "--fix-only", "--select", "I,RUF022,RUF023", ".")
    for _ in range(4):
        run(RUFF, "format", "--quiet", ".")
        found = json.loads(run(RUFF, "check", "--select", "E501", "--output-format", "json", check=False))
        for finding in reversed(found):
            wrapping.wrap(Path(finding["filename"]), finding["location"]["row"])
    run(RUFF, "format", "--quiet", ".")


# Planted bugs


def read_bugs():
    namespace = {}
    exec(PLANTED_BUGS.read_text(), namespace)
    return namespace["BUGS"]


def planted_copy(bug, number):
    source = Path("src/galewatch", bug.file)
    return source, source.with_stem(f"{source.stem}{PLANTED}{number}")


def plant():
    for number, bug in enumerate(read_bugs()):
        source, copy = planted_copy(bug, number)
        copy.write_text(bug.planted_in(source.read_text()))


def edits_between(right, wrong):
    """The smallest runs of whole lines that each occur once in `right`, and that turn it into `wrong`."""
    before, after = right.splitlines(True), wrong.splitlines(True)
    for context in range(20):
        edits = {}
        for group in difflib.SequenceMatcher(None, before, after, False).get_grouped_opcodes(context):
            old, new = "".join(before[group[0][1] : group[-1][2]]), "".join(after[group[0][3] : group[-1][4]])
            indent = min(len(text) - len(text.lstrip(" ")) for text in (old, new))
            end = -1 if old and new else None
            edits[old[indent:end]] = new[indent:end]
        if all(old and right.count(old) == 1 for old in edits):
            return edits
    raise AssertionError("no context makes the edits unique")


def replant():
    """Where a bug's text no longer gives the renamed copy that holds the bug, its text is taken from that."""

    def literal(text, beside=""):
        pieces = re.findall(r".{0,88}(?:\n|$)|.{1,88} ", text)[:-1] or [""]
        is_long = len(pieces) > 1 or len(text + beside) > 85
        return "(" + "\n".join(map(repr, pieces)) + ")" if is_long else repr(text)

    tree = cst.parse_module(PLANTED_BUGS.read_text())
    calls = cst.matchers.findall(tree, cst.matchers.Call(func=cst.matchers.Name("Bug")))
    replacements, wanted = {}, []
    for number, (bug, call) in enumerate(zip(read_bugs(), calls, strict=True)):
        source, copy = planted_copy(bug, number)
        right, wrong = source.read_text(), copy.read_text()
        copy.unlink()
        wanted.append(code_of(wrong))
        fits = all(right.count(text) == 1 for text in bug.edits)
        if not (fits and code_of(bug.planted_in(right)) == code_of(wrong)):
            edits = edits_between(right, wrong)
            pairs = ", ".join(f"{literal(old)}: {literal(new, old)}" for old, new in edits.items())
            replacements[call.args[-1].value] = cst.parse_expression(f"{{{pairs}}}")

    class Replanter(cst.CSTTransformer):
        def on_leave(self, node, updated):
            return replacements.get(node, updated)

    PLANTED_BUGS.write_text(tree.visit(Replanter()).code)
    for bug, wrong in zip(read_bugs(), wanted, strict=True):
        if code_of(bug.planted_in(Path("src/galewatch", bug.file).read_text())) != wrong:
            problems.append(f"the planted bug {bug.name!r} could not be carried over")
    print(f"{len(replacements)} of {len(calls)} planted bugs have new text.")


def code_of(text):
    return ast.dump(ast.parse(text))


# What others can see


def read_formats():
    return json.loads(run(PYTHON, "-P", str(HERE / "formats.py")))


def compare_formats(before, after):
    if before["schemas"] != after["schemas"]:
        problems.append("the OpenAPI description or the policy's schema has changed: keep that name")
    for place, shape in structs.items():
        module, _, old = place.rpartition(".")
        renamer = Renamer(Path("any.py"), "")
        renamer.words = tables.WORDS
        names = symbols.get(place), old, renamer.by_words(old)
        now = next(filter(None, (after["structs"].get(f"{module}.{name}") for name in names)), None)
        stored = list(shape["fields"].values())
        if not now or (now["tag"], list(now["fields"].values())) != (shape["tag"], stored):
            problems.append(f"{place} was encoded as {shape}, and now as {now}")


def unknown_names_in_tests():
    """What mypy cannot find, by file. An expected failure, or a test that is not run, would hide a miss."""
    options = "--config-file=", "--check-untyped-defs", "--ignore-missing-imports", "--explicit-package-bases"
    with tempfile.TemporaryDirectory() as cache_folder:
        said = run(MYPY, *options, f"--cache-dir={cache_folder}", "tests", "benchmarks", check=False)
    if not re.search(r"\d+ source files", said):
        sys.exit(f"mypy did not check the tests:\n{said}")
    found = defaultdict(list)
    for line in said.splitlines():
        if re.search(r"\[(attr-defined|name-defined|call-arg|union-attr)\]", line):
            found[moved_path(line.partition(":")[0])].append(line)
    return found


def main():
    if run("git", "status", "--porcelain"):
        sys.exit(__doc__)
    check_moves()
    renames = read_classes()
    stop_on_problems()
    before, existing = read_formats(), classes_in_source()
    for place, new in renames.items():
        symbols[with_moved_modules(place)] = new
        if len(existing[old := place.rpartition(".")[2]]) == 1:
            symbols[old] = new
    for old, new in tables.MOVES.items():  # For `from package import module`.
        package, _, name = old.rpartition(".")
        if package and new.rpartition(".")[0] == with_moved_modules(package):
            symbols[f"{with_moved_modules(package)}.{name}"] = new.rpartition(".")[2]
    for place, shape in before["structs"].items():
        if not place.startswith(tables.NEVER_STORED):
            structs[with_moved_modules(place)] = shape
    unknown_before = unknown_names_in_tests()
    plant()
    rename(move())
    edit()
    stop_on_problems()
    refreeze()
    format_all()
    replant()
    run(RUFF, "format", "--quiet", ".")
    run("git", "add", "--all")
    problems.extend(run(RUFF, "check", "--quiet", "--output-format", "concise", check=False).splitlines())
    stop_on_problems()
    compare_formats(before, read_formats())
    for path, lines in unknown_names_in_tests().items():
        if len(lines) > len(unknown_before[path]):
            problems.extend([f"{path} has more unknown names than it had:", *lines])
    stop_on_problems()
    for old in tables.MOVES:  # Stale bytecode would keep an old package importable.
        shutil.rmtree(place_of(old), ignore_errors=True)
    for name, places in classes_in_source().items():
        places = [place for place in places if place.startswith("galewatch.")]
        if len(places) > 1 and not name.startswith("_"):
            print(f"{name} still names several classes: {', '.join(places)}")
    print(run("git", "diff", "--cached", "--shortstat"), end="")


if __name__ == "__main__":
    main()
