"""Turns 0.5.0's `Memory`, as plain MessagePack data, into today's."""

from typing import Any

from galewatch.gate.answers import PATCH_RECEIPTS_MAX, action_name, patch_name
from galewatch.log.ledger import batches_in


def memory_from_0_5_0(old: dict[str, Any]) -> dict[str, Any]:
    """Its three tables of requests become receipts."""
    new = {name: old[name] for name in old if name not in ("orders", "requests", "producers", "answers")}
    receipts = {str(fingerprint): [0, answer] for fingerprint, answer in old["orders"].items()}
    for key, (content, decision) in old["requests"].items():
        receipts[action_name(key)] = [content, {"decision": decision}]
    patch_receipts, last_numbers = [], {}
    for producer, history in old["producers"].items():
        for seq, position, digest in batches_in(history):
            patch_receipts.append((patch_name(producer, seq), [digest, {"position": position}]))
            last_numbers[producer] = seq
    return new | {
        "receipts": receipts,
        "patch_receipts": dict(patch_receipts[-PATCH_RECEIPTS_MAX:]),
        "last_numbers": last_numbers,
        "retractions": {one["position"]: one["retraction"] for one in old["retractions"]},
    }
