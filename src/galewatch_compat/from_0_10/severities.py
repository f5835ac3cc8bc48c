"""Up to 0.10.0, an incident's page did not note the severity of which it had told each receiver."""

from typing import Any

from galewatch.actuators.receivers.messages import SEVERITIES


def note_severities_told(memory: dict[str, Any]) -> None:
    """A severity that a page names may have risen in silence, so only the lowest has surely been told."""
    for page in memory.get("pages", {}).get("listed", {}).values():
        for told in page.get("told", {}).values():
            told[2:] = [SEVERITIES[-1] if "severity" in page["details"] else SEVERITIES[0]]
