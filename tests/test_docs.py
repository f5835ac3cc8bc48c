"""Whatever the manual points at exists."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parent.parent
JOURNAL_INDEXES = sorted((ROOT / "journal").rglob("README.md"))
PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md")), *JOURNAL_INDEXES]
TEXT_SUFFIXES = {".md", ".py", ".c", ".h", ".js", ".yaml", ".yml", ".service", ".txt"}


def anchors(page):
    headings = re.findall(r"^#+ (.+)$", page.read_text(), re.M)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_links_and_named_tests_exist(page):
    text = page.read_text()
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", text):
        target = page.parent / path if path else page
        assert target.exists(), path
        assert not anchor or anchor in anchors(target), f"{path}#{anchor}"
    for path, test in re.findall(r"`(tests/[\w/]+\.py)(?:::(\w+))?`", text):
        assert f"def {test}(" in (ROOT / path).read_text() or not test, test


def test_the_rest_of_the_repository_names_only_pages_and_headings_that_exist():
    folders = "src", "tests", "examples", "deploy", "benchmarks", "experiments", "journal"
    files = [ROOT / "CHANGELOG.md", *(file for folder in folders for file in (ROOT / folder).rglob("*"))]
    broken = [
        f"{file.relative_to(ROOT)}: {path}#{anchor}"
        for file in files
        if file.suffix in TEXT_SUFFIXES
        for path, anchor in re.findall(r"(docs/[\w-]+\.md)(?:#([\w-]+))?", file.read_text())
        if not (ROOT / path).exists() or (anchor and anchor not in anchors(ROOT / path))
    ]
    assert broken == []


def test_the_architecture_names_only_source_files_that_exist():
    paths = re.findall(r"`(\w+/[\w/]+\.(?:py|c))`", (ROOT / "docs/architecture.md").read_text())
    assert paths
    folders = ROOT / "src/galewatch", ROOT / "src"
    assert [path for path in paths if not any((at / path).exists() for at in folders)] == []


def test_the_readme_lists_every_page_and_the_journal_every_design():
    folders = {ROOT / "README.md": ROOT / "docs"} | {index: index.parent for index in JOURNAL_INDEXES}
    for index, folder in folders.items():
        text = index.read_text()
        pages = {page.name for page in folder.glob("*.md") if not page.match("bug-*")} - {"README.md"}
        assert {name for name in pages if f"{name})" not in text} == set()
