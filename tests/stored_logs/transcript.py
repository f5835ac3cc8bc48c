"""Words what a client sees of a replay, one line for each change. Each line starts with a position.

The lines use the field names of the HTTP API, and leave out fields that are empty or have not changed.
"""

import difflib
import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import islice, takewhile

from tests.stored_logs.driver import Changes, Replay
from tests.stored_logs.storage import StoredLog

_LINES_SHOWN, _WIDTH, _WORDS_OF_CONTEXT = 10, 240, 3
_PARTS = re.compile(r"([-+])(.*?)(?: (\w+=.*))?")
"""A changed line's sign, heading and fields."""


class Transcriber:
    def __init__(self, log: StoredLog) -> None:
        self.replay, self.lines = Replay(log), list[str]()
        self._log = log
        self._actions: dict[str, dict] = {}
        self._action_ids: dict[int, str] = {}
        """By the number of the decision."""
        self._pages: dict[str, dict] = {}

    def follow(self, round_end: int) -> None:
        """Folds the round that ends at this index, and writes down what came of it."""
        marks = len(self.replay.marks)
        changes, position = self.replay.advance(round_end), self._log.entries[round_end - 1].last
        for at, (code, message) in changes.refusals.items():
            self.lines.append(f"{at} order refused {_fields({'error': code, 'message': message})}")
        self.lines += [f"{position} {line}" for line in self._decisions_and_actions(changes)]
        if len(self.replay.marks) > marks:  # Pages change only in a step that is marked.
            self.lines += [f"{position} {line}" for line in self._page_changes(self.replay.pages())]

    def _decisions_and_actions(self, changes: Changes) -> Iterator[str]:
        for decision in changes.decisions:
            if decision["action"]:
                self._action_ids[decision["number"]] = decision["action"]["id"]
            yield _decision(decision)
        for action in sorted(changes.actions, key=lambda action: action["id"]):
            if changed := _fields(action, self._actions.get(action["id"], {"id": action["id"]})):
                yield f"action {action['id']} {changed}"
            self._actions[action["id"]] = action
        for number, outcome in sorted(changes.outcomes):
            yield f"action {self._action_ids[number]} {_fields({'outcome': outcome})}"

    def _page_changes(self, pages: dict[str, dict]) -> Iterator[str]:
        before, self._pages = self._pages, pages
        for key in sorted(before.keys() | pages.keys()):
            old, new = before.get(key, {"key": key, "resolved": True}), pages.get(key)
            if new is None:
                yield f"page {json.dumps(key)} unlisted"
            elif new != old:
                yield f"page {json.dumps(key)} {_page_verb(old, new)} {_fields(new, old)}"


def _page_verb(old: dict, new: dict) -> str:
    if new["resolved"] != old["resolved"]:
        return "resolved" if new["resolved"] else "raised"
    return "changed" if new["time"] == old.get("time") else "raised again"


def _decision(decision: dict) -> str:
    rest = dict(decision)
    heading = " ".join(str(rest.pop(name)) for name in ("number", "outcome", "kind", "subject"))
    for voters in "supporters", "others":  # A vote's other fields are copied from the log.
        rest[voters] = [f"{voter['replica']}@{voter['position']}" for voter in rest[voters]]
    return f"decision {heading} {_fields({'rule': None, 'reason': None} | rest)}"


def _fields(now: dict, before: dict | None = None) -> str:
    before = before or {}
    changed = (name for name, value in now.items() if value != before.get(name) and (value or name in before))
    return " ".join(
        f"{name}={json.dumps(now[name], sort_keys=True, separators=(',', ':'))}" for name in changed
    )


def difference(stored: list[str], replayed: list[str]) -> str:
    """Shows the first lines that differ, and counts the rest by sort. It is empty if there are none."""
    if stored == replayed:
        return ""
    changed = list(difflib.unified_diff(stored, replayed, n=0, lineterm=""))[2:]
    changed = [line for line in changed if not line.startswith("@@")]
    counts = Counter(f"{line[0]}{line.split()[1]}" for line in changed)
    summary = ", ".join(f"{sort} {count}" for sort, count in sorted(counts.items()))
    return "\n".join(
        [f"lines stored (-) and replayed (+): {summary}", *islice(_shortened(changed), _LINES_SHOWN)]
    )


def _shortened(changed: list[str]) -> Iterator[str]:
    """Puts each stored line beside the replayed one with its heading, and leaves out the words they share."""
    by_heading = defaultdict(list)
    for line in changed:
        sign, heading, fields = _PARTS.fullmatch(line).groups("")
        by_heading[heading].append((sign, fields.split(" ")))
    for heading in sorted(by_heading, key=lambda heading: int(heading.split()[0])):
        sides = by_heading[heading]
        columns = zip(*(words for _, words in sides), strict=False) if len(sides) > 1 else ()
        shared = list(takewhile(lambda column: len(set(column)) == 1, columns))
        start = max(0, len(shared) - _WORDS_OF_CONTEXT)
        for sign, words in sides:
            yield " ".join([sign + heading, *["..."] * (start > 0), *words[start:]])[:_WIDTH]
