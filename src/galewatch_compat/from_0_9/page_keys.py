"""Up to 0.9.0, the keys and sources of pages were text, which routing parsed. They are now typed."""

from typing import Any

Plain = dict[str, Any]

_PHRASES = (
    *("back in service", "blocked by", "held up", "no better", "no label", "no version"),
    *("notices dropped", "set aside", "silent under", "unsettled under"),
)
"""The topics of several words."""


def type_page_keys(state: Plain) -> None:
    pages, arbiter = state["memory"].setdefault("pages", {}), state["arbiter"]
    for row in *arbiter.get("bad_deploys", {}).values(), *arbiter.get("outages", {}).values():
        if text := row.pop("page_key", ""):
            topic, _, detail = text.partition(" ")
            row["page_key"] = [topic, "", "", detail]
    for text, page in pages.get("listed", {}).items():
        page["about"] = _key(text)
    pages["news"] = {text: _request(request) for text, request in pages.get("news", {}).items()}
    old_sources, old_given = pages.get("sources", {}), pages.get("given", {})
    pages["sources"], pages["given"] = {}, {}
    for text, keys in sorted(old_sources.items()):
        source, said = (
            _source(text),
            {request[0]: (after, request) for after, request in old_given.get(text, ())},
        )
        act = arbiter["targets"].get(text.removeprefix("target "), {}).get("unfinished", {})
        for key in keys:
            after, request = said.get(key) or _unrecorded(key, source[2])
            pages["sources"].setdefault(source, []).append(key)
            pages["given"].setdefault(source, []).append([after, _request(request, act.get("kind", ""))])


def _key(text: str) -> list[str]:
    """Takes the next word for a kind, and the rest for a target. Routing checks the kind."""
    topic = next((words for words in _PHRASES if f"{text} ".startswith(f"{words} ")), text.partition(" ")[0])
    kind, _, target = text[len(topic) + 1 :].partition(" ")
    return [topic, kind, target, ""]


def _request(old: list[Any], action_kind: str = "") -> list[Any]:
    """Earlier releases' requests had fewer fields."""
    key, summary, details = old[:3]
    covers_others, is_urgent, stands_for = old[3:] + [False, False, ""][len(old) - 3 :]
    overflowed = _key(stands_for) if stands_for else None
    return [_key(key), summary, details, covers_others, is_urgent, overflowed, action_kind]


def _source(text: str) -> tuple[str, str, str]:
    if text.startswith("target "):
        of, _, target = text.removeprefix("target ").partition(":")
        return "target", of, target
    heading, _, target = text.partition("\n")
    sort, *words = heading.split(" ")
    if sort == "silence":
        return "series", "" if words == ["two", "clusters"] else words[-1], target
    return sort, "".join(words), target


def _unrecorded(key: str, target: str) -> tuple[int, list[Any]]:
    """Up to 0.8.0, what a source said was not kept."""
    return 0, [key, f"The page '{key}' still stands for {target}", {"target": target}]
