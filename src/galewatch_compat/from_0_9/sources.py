"""Up to 0.9.0 the inventory had one source. It becomes that of the site with no name."""

from typing import Any

from galewatch.policy.sites.names import UNNAMED

_FIELDS = {
    "source_read": "read",
    "follower": "follower",
    "source_notes": "notes",
    "scrape_intervals_s": "scrape_intervals_s",
}


def give_source_to_unnamed_site(controls: dict[str, Any]) -> None:
    source = {new: controls.pop(old) for old, new in _FIELDS.items() if old in controls}
    if controls.get("settings", {}).get("inventory", {}).get("value"):
        controls["sources"] = {UNNAMED: {"read": (0.0, 0.0)} | source}
