"""Turns 0.5.0's `Memory`, as plain MessagePack data, into today's, and moves its tokens to the log."""

import asyncio
import contextlib
from typing import Any

import msgspec

from galewatch.errors import Unavailable
from galewatch.gate.state.answers import action_name
from galewatch.gate.state.patch_receipts import PATCH_RECEIPTS_MAX, patch_name
from galewatch.log.client import LogClient
from galewatch.log.ledger import tokens
from galewatch.log.ledger.basis import Basis, Outdated
from galewatch.log.ledger.ledger import batches_in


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
    controls = {name: value for name, value in old["controls"].items() if "token" not in name}
    controls["untagged_generation"] = controls.get("generation", 0)
    return new | {
        "controls": controls,
        "receipts": receipts,
        "patch_receipts": dict(patch_receipts[-PATCH_RECEIPTS_MAX:]),
        "last_numbers": last_numbers,
        "retractions": {one["position"]: one["retraction"] for one in old["retractions"]},
    }


class _Checkpoint(msgspec.Struct):
    memory: dict[str, Any]


async def carry_tokens(log: LogClient, checkpoint: bytes | memoryview) -> None:
    """Gives every member's ledger the tokens of a 0.5.0 checkpoint, as later records have changed them.

    It restates them even if some members have them from an upgrade that was given up: 0.5.0 drops them from
    each snapshot that it writes.
    """
    old = (await asyncio.to_thread(msgspec.msgpack.decode, checkpoint, type=_Checkpoint)).memory
    known = {
        "granted": old["controls"]["tokens"],
        "is_first_revoked": old["controls"]["first_token_revoked"],
        # A late copy of a grant must not bring back a token that was revoked since.
        "receipts": {fingerprint: answer.get("message", "") for fingerprint, answer in old["orders"].items()},
    }
    table = msgspec.convert(known, tokens.Tokens)
    index = old["clock"]["index"]
    while True:
        head = await log.barrier()
        while index < head.index:
            if not (entries := await log.entries(index + 1, wait_s=1.0)):
                raise Unavailable(f"no member within reach has committed entry {index + 1}")
            for entry in entries:
                if entry.holds_record:
                    tokens.after(table, entry)
            index = entries[-1].index
        with contextlib.suppress(Outdated):
            return await log.restate_tokens(table, Basis(head.latest.generation, index))
