"""Whatever the manual points at exists."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parent.parent
PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md")), ROOT / "journal/README.md"]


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


def test_the_readme_lists_every_page_and_the_journal_every_entry():
    for index, folder in (ROOT / "README.md", "docs"), (ROOT / "journal/README.md", "journal"):
        pages = {page.name for page in (ROOT / folder).glob("*.md")} - {"README.md"}
        assert {name for name in pages if f"{name})" not in index.read_text()} == set()
