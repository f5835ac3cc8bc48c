"""How many rollbacks a worker looks at before the gate asks.

A head start only saves time. So when a deploy of the whole fleet offers more than a worker can take, it
passes them over, and reasons about each once its slot opens.
"""

from galewatch.evidence.allowance import Allowance

STANCES_MAX = 2500


class HeadStarts:
    def __init__(self) -> None:
        self._looks = Allowance(per_s=1500.0, burst=3000)

    def admit(self, stances: int, time: float) -> bool:
        return stances < STANCES_MAX and self._looks.take(1, time) > 0
