"""Joins lines of JSON from tables of pieces, by copying whole fixed-width records.

Pieces differ in length, so each is padded. A piece is copied with its padding to where the last one's text
ended, and so overwrites that one's padding. That is quicker than removing the padding afterwards.
"""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from galewatch_lab.fleet.workload import Ints

Padded = NDArray[np.bytes_]


class Pieces:
    def __init__(self, texts: list[str]) -> None:
        self.padded: Padded = np.array(texts, "S")
        self.lengths = np.strings.str_len(self.padded).astype(np.int16)


def join_lines(stamps_ms: Ints, middles: Pieces, middle_of: Ints, endings: Pieces, ending_of: Ints) -> bytes:
    """A line for each Unix time. The first must lie in the earliest second, and the last in the latest."""
    first_s, last_s = int(stamps_ms[0]) // 1000, int(stamps_ms[-1]) // 1000
    openings = np.concatenate([_openings(second) for second in range(first_s, last_s + 1)])
    layout = [("opening", openings.dtype), ("middle", middles.padded.dtype), ("room", endings.padded.dtype)]
    lines = np.empty(len(stamps_ms), layout)
    lines["opening"] = openings.take(stamps_ms - first_s * 1000)
    lines["middle"] = middles.padded.take(middle_of)
    lengths = middles.lengths.take(middle_of) + openings.itemsize
    _write(endings.padded.take(ending_of), lines, np.arange(0, lines.nbytes, lines.itemsize) + lengths)
    lengths += endings.lengths.take(ending_of)
    ends = lengths.cumsum()
    text = np.empty(ends[-1] + lines.itemsize, np.uint8)
    _write(lines, text, ends - lengths)
    return text[: ends[-1]].tobytes()


@lru_cache(maxsize=16)
def _openings(second: int) -> Padded:
    """For each of its milliseconds. They are of one length from the year 2001 to 2286."""
    return np.array([f'{{"ts":{second}.{millisecond:03}' for millisecond in range(1000)], "S")


def _write(records: NDArray[np.generic], into: NDArray[np.generic], offsets: Ints) -> None:
    """Copies each record to its offset in bytes. NumPy assigns in order, so a later one wins an overlap."""
    raw = np.dtype((np.void, records.itemsize))
    at_every_byte = np.ndarray(into.nbytes - raw.itemsize + 1, raw, into.data, strides=1)
    at_every_byte[offsets] = records.view(raw)
