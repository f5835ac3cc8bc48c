"""The records of `machine.h`, `trace.h` and `table.h`, which say what each field means, as NumPy types."""

import math
import struct
from typing import Any

import numpy as np
from numpy.typing import NDArray

Records = NDArray[Any]

CLEAR, FIRING, UNKNOWN, NEITHER = range(4)
FIRES, ENDED, DOUBTED, GUESSED, OWES, POOLED, HEIR, BY_HOST = 1, 2, 4, 8, 32, 256, 512, 1024
BEHIND, NAMED = 4096, 16384
LOST_ITS_PACE = 128
"""A machine's `fall` while it `has_lost_its_pace`."""
ALWAYS, BY_UP, NEVER = range(3)
"""When a debt may pass to another address."""
NO_METER, RATE, PATTERN = range(3)
DEPTH = 4
"""How many samples a row's buffer holds."""
STRETCHES = 5
MIXED, FORGOTTEN = NEITHER + 1, NEITHER
"""In place of where a stretch's samples lead, and of its state."""
STRETCH = struct.Struct("<2dqfH2B")
_STRETCH_WORDS = STRETCH.size // 8


def _record(**fields: Any) -> np.dtype[Any]:
    return np.dtype(list(fields.items()))


MACHINE = _record(
    dated="<f8", fired_ts="<f8", cleared_ts="<f8", proof_first="<i8", proof_last="<i8",
    first_ts="<f8", first_position="<i8", last_position="<i8", longest_gap_s="<f4", discovered_s="<f4",
    behind_until="<u4", behind_for_s="u1", fall="u1", least_lag_s="<u2",
    count="<u2", stands_in="<u2", state="u1", leads="u1", resets_owed="u1", window="u1",
)  # fmt: skip
OF_THE_SENDER = {"discovered_s", "behind_until", "behind_for_s", "fall", "least_lag_s"}
"""The fields of a machine that hold under any condition."""

SERIES = _record(
    heard="<f8", sampled="<f8", recovered="<i8", replaced="<f8", overflowed="<f8",
    strangers_from="<f8", strangers_to="<f8", strangers="<u2", usual_lag="<u2",
    older_spares="<u2", reset_spares="<u2",
    older_ts="<f8", older_position="<i8", reset_ts="<f8", reset_position="<i8",
    parting=("<u8", _STRETCH_WORDS),
)  # fmt: skip


def row_type(
    earlier: int,
    *,
    counts_bad: bool = False,
    marks: int = 0,
    has_trace: bool = True,
    has_scrapes: bool = False,
    has_choice: bool = False,
) -> np.dtype[Any]:
    """Of a row that keeps so many timestamps beyond its buffer's. Its machine's fields begin with `base_`.

    The other arguments add what a rule with `out_of`, a meter, a reader of the past, `succession.h` and
    overrides need.
    """
    optional = [
        (counts_bad, "bad", ("<i8", earlier + DEPTH)),
        (marks, "marks", ("<f8", 2 * marks)),
        (has_trace, "trace", ("<u8", STRETCHES * _STRETCH_WORDS)),
        (has_scrapes, "scrapes_target", "<i8"),
        *((has_scrapes, f"scrapes_{one}", "<f8") for one in ("last", "removed", "failed_from", "failed_to")),
        *((has_scrapes, f"scrapes_{one}", "<i8") for one in ("namesakes", "witness")),
        *((has_scrapes, f"scrapes_{one}", "<f8") for one in ("witness_from", "witness_to")),
        *((has_scrapes, f"backlog_{one}", "<f8") for one in ("own_to", "others_from", "others_to")),
        (has_choice, "choice", "<i8"),
    ]
    return _record(
        next="<u4", slot="<u4", variant="<i8", pod="<u4", anchor="<u4", run="<u2", state="u1", toward="u1",
        flags="<u2", kinship="<u2", heard="<f8", born="<f8", ended="<f8", until="<f8", ahead_from="<f8",
        resumed="<f8", since="<i8", began="<i8",
        **{f"base_{name}": MACHINE[name] for name in MACHINE.names or ()},
        value=("<f8", DEPTH), sent_ts=("<f8", DEPTH),
        position=("<i8", DEPTH), stamp=("<u4", DEPTH), ts=("<f8", earlier + DEPTH),
        **{name: kind for is_needed, name, kind in optional if is_needed},
    )  # fmt: skip


BLANK_MACHINE = {"dated": -math.inf, "fired_ts": math.inf, "cleared_ts": math.inf, "leads": NEITHER}
_BLANK_ROW = {"toward": NEITHER, "value": math.nan, "ts": -math.inf} | {
    f"base_{name}": value for name, value in BLANK_MACHINE.items()
}


def blank_rows(count: int, dtype: np.dtype[Any]) -> Records:
    rows = np.zeros(count, dtype)
    for name, value in _BLANK_ROW.items():
        rows[name] = value
    return rows


def converted(records: Records, dtype: np.dtype[Any]) -> Records:
    """Column by column, by name. One that is missing is blank, and a list keeps its last items."""
    if records.dtype == dtype:
        return records
    new = np.zeros(len(records), dtype) if dtype == SERIES else blank_rows(len(records), dtype)
    for name in set(dtype.names or ()) & set(records.dtype.names or ()):
        if dtype[name].shape:
            length = min(dtype[name].shape[0], records.dtype[name].shape[0])
            new[name][:, -length:] = records[name][:, -length:]
        else:
            new[name] = records[name]
    return new
