"""Brings stored deploy notices from 0.5.0's layout to today's. It works on plain MessagePack data."""

from typing import Any

from galewatch.evidence.deploys import rollback_symptoms
from galewatch.policy.world import World


def notices_from_0_5_0(notices: dict[int, list[list[Any]]], world: World) -> dict[int, list[dict[str, Any]]]:
    """0.5.0 knew no instance's version, and watched no rollout. So its versions count as having served."""
    upgraded = {}
    for series, history in notices.items():
        service, conditions = world.subject_name(series, "service"), world.policy.conditions
        headcounts = [
            {
                "condition": name,
                "version": None,
                "count": len(world.series_about(conditions[name].signal, "service", service)),
            }
            for name in rollback_symptoms(world.policy)
        ]
        upgraded[series] = [
            {
                "version": version,
                "ts": ts,
                "position": position,
                "sent_ts": sent_ts,
                "failing": [{"condition": name} for name in failing],
                "proofs": [
                    dict(zip(("condition", "series", "positions", "dated"), one, strict=True))
                    for one in proofs
                ],
                "headcounts": headcounts if position else [],
            }
            for version, ts, position, sent_ts, failing, proofs in history
        ]
    return upgraded
