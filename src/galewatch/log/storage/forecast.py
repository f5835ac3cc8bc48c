"""How long a disk will last, going by how its free space has fallen, whichever program took it.

The looks of a window are cut into thirds, and the lowest of each is taken. The rate is the lesser of the two
falls between them. So neither one large file nor segments that come and go pass for a trend.
"""

import math
from collections import deque

LOOK_EVERY_S = 10.0
DAY_S = 86_400
_SHORT_LOOKS, _LONG_LOOKS = 30, 360
"""Five minutes, to notice a flood in time, and an hour."""
_REACH = 72
"""A trend is believed for so many times as long as it was seen: an hour's for three days."""


class DiskForecast:
    def __init__(self) -> None:
        self.left_s = math.inf
        self.is_alarming = False
        self._looks = deque[tuple[float, int]](maxlen=_LONG_LOOKS)

    def note(self, now: float, usable_bytes: int) -> None:
        if self._looks and now < self._looks[-1][0]:
            self._looks.clear()  # A faulty clock has leapt back.
        if self._looks and now < self._looks[-1][0] + LOOK_EVERY_S:
            return
        self._looks.append((now, usable_bytes))
        looks = list(self._looks)
        reach = _REACH * (2 if self.is_alarming else 1)  # So that a page does not come and go.
        alarms = [
            left_s
            for window in (looks, looks[-_SHORT_LOOKS:])
            if len(window) >= _SHORT_LOOKS
            and (left_s := _left_s(window)) < reach * len(window) * LOOK_EVERY_S
        ]
        self.left_s, self.is_alarming = min(alarms, default=_left_s(looks)), bool(alarms)


def _left_s(looks: list[tuple[float, int]]) -> float:
    if not (third := len(looks) // 3):
        return math.inf
    times, usable = zip(*looks[-3 * third :], strict=True)
    early, middle, late = (min(usable[at : at + third]) for at in (0, third, 2 * third))
    fall, third_s = min(early - middle, middle - late), (times[-1] - times[third - 1]) / 2
    return float(usable[-1] * third_s / fall) if fall > 0 else math.inf
