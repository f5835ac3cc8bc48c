"""Up to 0.9.0, PagerDuty knew an incident by its page's key alone, and a page listed the resolves it owed.

What was open then keeps that key until it is resolved, or its page is raised again.
"""

from typing import Any

from galewatch.actuators.receivers.setting import parse, place_of
from galewatch.gate.state.leftovers import UNRECORDED


def keep_open_incidents(memory: dict[str, Any]) -> None:
    pages = memory.get("pages", {})
    settings = {name: setting.get("value") for name, setting in memory["controls"]["settings"].items()}
    for key, page in sorted(pages.get("listed", {}).items()):
        told = {*page.get("owed", ()), *(() if page.get("resolved") else page.get("receivers", ()))}
        names = [
            name for name in sorted(told) if settings.get(name) and parse(settings[name]).keeps_incidents
        ]
        page["incidents"] = {name: [UNRECORDED, 0] for name in names}
        for name in page.pop("unresolved", ()):
            if name not in told and settings.get(name):
                leftovers = pages.setdefault("leftovers", {})
                leftovers["last_id"] = leftovers.get("last_id", 0) + 1
                leftovers.setdefault("by_id", {})[leftovers["last_id"]] = {
                    "key": key,
                    "opened": [name, place_of(name, settings[name]), 0],
                    "summary": page["summary"],
                    "time": page.get("time", 0.0),
                    "labels": page.get("labels", {}),
                    "due": float(memory["clock"].get("steady", 0)),
                }
