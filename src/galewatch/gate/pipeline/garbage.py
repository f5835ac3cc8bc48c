"""Makes all deciders of a gate collect their garbage in the same rounds.

A round lasts as long as its slowest decider takes. If each paused when its own count of objects said so, a
gate with eight deciders would stall for eight pauses where one will do. So the log's time sets the pauses.
"""

import gc

YOUNG_EVERY_S, ALL_EVERY_S = 1.0, 600.0
_YOUNG, _ALL = 1, 2


class LockstepCollector:
    def __init__(self) -> None:
        """It takes over from Python's own collector, for the rest of the process's life."""
        gc.disable()
        self._time = 0.0

    def follow(self, log_time: float) -> None:
        """Call it after each message, with the log time that the decider has reached."""
        before, self._time = self._time, log_time
        if before // YOUNG_EVERY_S != log_time // YOUNG_EVERY_S:
            gc.collect(_ALL if before // ALL_EVERY_S != log_time // ALL_EVERY_S else _YOUNG)
