"""A parser gives up on a whole body for one value that is nested too deeply. This cuts such values out."""

import numpy as np

DEPTH_MAX = 200
"""Of JSON's arrays and objects. OTLP spends four on each level of a map."""


def prune(body: bytes) -> bytes:
    """The JSON with 0 in place of each value past the limit. Its record then has a field of a wrong type."""
    unescaped = np.frombuffer(body.replace(b"\\\\", b"__").replace(b'\\"', b"__"), np.uint8)
    is_syntax = ~np.logical_xor.accumulate(unescaped == ord('"'))
    opens, closes = (
        is_syntax & ((unescaped == square) | (unescaped == curly)) for square, curly in (b"[{", b"]}")
    )
    depth = np.subtract(opens, closes, dtype=np.int32)
    depth.cumsum(out=depth)
    pruned = np.frombuffer(body, np.uint8).copy()
    pruned[(depth > DEPTH_MAX) | (closes & (depth == DEPTH_MAX))] = ord(" ")
    pruned[opens & (depth == DEPTH_MAX + 1)] = ord("0")
    return pruned.tobytes()
