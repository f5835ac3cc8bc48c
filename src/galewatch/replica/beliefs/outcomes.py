"""What earlier actions achieved, as one worker saw it: whether each one's symptom had gone a minute later."""

from collections import deque

from galewatch.evidence import symptom
from galewatch.evidence.observations import Observations
from galewatch.evidence.premises import Premises, Standing
from galewatch.policy.world import Need
from galewatch.replica.lineage import Belief

JUDGED_AFTER_S = 60.0
AWAITED_MAX, REMEMBERED_MAX = 64, 20
"""In a storm it follows only some actions. Of each kind it remembers the last few."""


class Outcomes:
    def __init__(self) -> None:
        self._awaited = deque[tuple[float, Need]](maxlen=AWAITED_MAX)
        self._helped: dict[str, deque[bool]] = {}

    def follow(self, target: str, before: Standing, now: Standing) -> None:
        for kind, finished in now.finished.items():
            if finished != before.finished.get(kind) and kind == before.unfinished:
                self._awaited.append((finished + JUDGED_AFTER_S, Need(kind, target)))

    def judge(self, observations: Observations) -> None:
        while self._awaited and self._awaited[0][0] <= observations.time:
            need = self._awaited.popleft()[1]
            if observations.world.knows(need) and not observations.world.policy.actions[need.kind].undoes:
                helped = self._helped.setdefault(need.kind, deque(maxlen=REMEMBERED_MAX))
                helped.append(symptom.has_gone(Premises(need, observations, observations.time)))

    def beliefs(self, need: Need, standing: Standing, time: float) -> list[Belief]:
        lines = [
            f"{kind} last finished on {need.target} {time - finished:.0f} s ago"
            for kind, finished in sorted(standing.finished.items())
        ]
        lines += [
            f"{kind} is in force on {need.target}"
            + ", but may be taken again" * (kind in standing.half_undone)
            for kind in sorted(standing.in_force)
        ]
        if helped := self._helped.get(need.kind):
            share = f"{sum(helped)} of the last {len(helped)} times"
            lines.append(f"On any target, the symptom had gone a minute after {need.kind} {share}")
        return [
            Belief("outcome", need.kind, 0.0, line, 1.0, (standing.settled_at,) * 2, "") for line in lines
        ]
