"""0.9.0 took a deploy notice with no time for a deploy at its arrival. Each is now a hole in the timeline."""

from typing import Any

import msgspec

from galewatch.evidence.deploys.storage.holes import Hole, with_hole

Plain = dict[str, Any]


def make_holes_of_undated_notices(state: Plain) -> None:
    for section, partition in state.items():
        if section.startswith("partition") and (observed := partition.get("observed")):
            for series, history in observed.get("notices", {}).items():
                ledger = observed.get("ledgers", {}).get(series, {})
                # 0.9.0 kept a notice out of the timeline while it took that for a copy.
                if kept_out := ledger.pop("contradicted", None):
                    history.insert(
                        max(1, sum(notice["ts"] <= kept_out["ts"] for notice in history)), kept_out
                    )
                if any(notice.get("is_untimed") for notice in history):
                    _make_holes(history, ledger)
                    observed.setdefault("ledgers", {})[series] = ledger


def _make_holes(history: list[Plain], ledger: Plain) -> None:
    holes = msgspec.convert(ledger.get("holes", ()), tuple[Hole, ...])
    for place, notice in enumerate(history):
        if notice.get("is_untimed"):
            hole = Hole(notice["ts"], notice["position"], is_undated=True, named=(notice["version"],))
            holes = with_hole(holes, hole)
            history[place] = msgspec.to_builtins(hole.entry) | {"before": notice.get("before")}
    ledger["holes"] = msgspec.to_builtins(holes)
