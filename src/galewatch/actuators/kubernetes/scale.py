"""Add to a workload's replicas or, if an autoscaler sets those, to the most that it may set.

The mark goes on the object that is edited, and autoscalers come and go. So an attempt begins at the workload,
and moves to an autoscaler only by *pinning* that one's UID on the workload. A pin is written like a mark, so
an attempt is either void, made on the workload, or pinned, and every machine finds the same.

The edited object also keeps each kind's last *step*, so that an undo takes back just that, and only once.
"""

import copy
import re

from galewatch.actuators.base import Outcome, Reply, Standing
from galewatch.actuators.kubernetes.api import Object
from galewatch.actuators.kubernetes.change import Declined, Deleted, annotations, hashed, labels
from galewatch.actuators.kubernetes.mark import MARK_LABEL, NOTE_ANNOTATION, Mark
from galewatch.actuators.kubernetes.ownership import hand_back_count
from galewatch.actuators.kubernetes.workloads import WorkloadChange
from galewatch.policy.verbs import scaling_problem

PIN_LABEL = "galewatch.io/pinned-attempt"
"""A mark. It is void, since that attempt can no longer be made on the workload itself."""
AUTOSCALER_LABEL = "galewatch.io/pinned-to"
STEP_LABEL = "galewatch.io/scaled-"
"""With a hash of the kind. Its value is such as `4.7`, and `UNDONE` after the undo."""
UNDONE = "undone"


class Scale(WorkloadChange):
    async def read(self) -> Object:
        workload = await super().read()
        attempt, mark, pin = self.attempt, Mark.on(workload), Mark.on(workload, PIN_LABEL)
        self._was_scaled = pin is not None or _step_label(attempt.undoes) in labels(workload)
        if mark and mark.records(attempt):
            return workload
        pinned = labels(workload).get(AUTOSCALER_LABEL, "") if pin and pin.records(attempt) else None
        for one in await self._autoscalers(workload):
            if one["metadata"]["uid"] == pinned or ((its := Mark.on(one)) and its.records(attempt)):
                self.collection = self._scalers
                return one
        if pinned is not None:
            raise Deleted("its autoscaler")
        if pin and not pin.precedes(attempt):
            labels(workload)[MARK_LABEL] = str(pin)  # A later attempt's pin fences as its mark would.
        return workload

    async def redirect(self, target: Object) -> bool:
        if self.collection == self._scalers or not (found := await self._autoscalers(target)):
            return False
        await self.edit(copy.deepcopy(found[0]))  # If it declines, nothing need be written.
        labels(target)[PIN_LABEL] = str(Mark.of(self.attempt, Outcome.VOID))
        labels(target)[AUTOSCALER_LABEL] = found[0]["metadata"]["uid"]
        await self.store(target)
        return True

    async def edit(self, target: Object) -> Reply:
        attempt, spec = self.attempt, target["spec"]
        if problem := scaling_problem(attempt.params):
            raise Declined(problem)
        by, most = (int(float(str(attempt.params[name]))) for name in ("by", "max"))
        field = "maxReplicas" if "maxReplicas" in spec else "replicas"
        old, least = spec[field], max(1, spec.get("minReplicas", 1))
        if attempt.undoes:
            by = self._left_to_undo(target, old, by)
            _shift_later_steps(target, _step_label(attempt.undoes), by)
            labels(target)[_step_label(attempt.undoes)] = UNDONE
            if not by:
                return Reply(Outcome.DONE, f"{field} is {old}, and nothing is left to undo")
        if not old:
            raise Declined("replicas is 0: someone has stopped the workload")
        new = min(old + by, most) if by > 0 else max(old + by, least)
        if (new - old) * by <= 0:  # A count that is beyond its bound already is never moved the other way.
            raise Declined(f"{field} is {old}, and may go no {'higher' if by > 0 else 'lower'} than {new}")
        spec[field] = new
        if not attempt.undoes:
            labels(target)[_step_label(attempt.kind)] = f"{old}.{new}"
        return Reply(Outcome.DONE, f"{field} went from {old} to {new}")

    async def tidy(self) -> None:
        if hand_back_count(target := await self.read()):
            await self.store(target)

    async def tend(self, target: Object, standing: Standing) -> str | None:
        steps = {
            labels(one).get(_step_label(standing.kind)) for one in (target, *await self._autoscalers(target))
        }
        return "its undo has run already" if steps - {None} == {UNDONE} else None

    def _left_to_undo(self, target: Object, count: int, by: int) -> int:
        """As much of `by` as the step added, and no more than leads back to where that began."""
        step = labels(target).get(_step_label(self.attempt.undoes))
        if step == UNDONE or not count:
            return 0
        # Releases up to 0.8.0 recorded a step only in their note.
        found = re.search(r"(\d+)(?:\.| to )(\d+)$", step or annotations(target).get(NOTE_ANNOTATION, ""))
        if not found and self._was_scaled:
            return 0  # The step was made on another object: an autoscaler has come or gone since.
        if not found:
            raise Declined("nothing shows that this object was scaled: it may have replaced the one that was")
        before, after = map(int, found.groups())
        bounds = by, before - after, before - count
        return min(0, max(bounds)) if by < 0 else max(0, min(bounds))

    @property
    def _scalers(self) -> str:
        return f"apis/autoscaling/v2/namespaces/{self._namespace}/horizontalpodautoscalers"

    async def _autoscalers(self, workload: Object) -> list[Object]:
        return [
            self.own(self._scalers, one)
            for one in await self.api.items(self._scalers)
            if {"kind": workload["kind"], "name": self.name}.items() <= one["spec"]["scaleTargetRef"].items()
        ]


def _shift_later_steps(target: Object, undone: str, by: int) -> None:
    """Steps that were made on top of an undone one now begin that much further back."""
    steps = {
        name: (int(found[1]), int(found[2]))
        for name, step in labels(target).items()
        if name.startswith(STEP_LABEL) and (found := re.fullmatch(r"(\d+)\.(\d+)", step))
    }
    for name, (before, after) in steps.items() if undone in steps else ():
        if name != undone and (before - steps[undone][1]) * by <= 0:
            labels(target)[name] = f"{before + by}.{max(0, after + by)}"


def _step_label(kind: str) -> str:
    return STEP_LABEL + hashed(kind)
