"""Add to a workload's replicas or, if an autoscaler sets those, to the most that it may set.

The mark goes on the object that is edited, and autoscalers come and go. So an attempt begins at the workload,
and moves to an autoscaler only by *pinning* that one's UID on the workload. A pin is written like a mark, so
an attempt is either void, made on the workload, or pinned, and every machine finds the same.

The edited object also keeps each action's step (`steps.py`), so that an undo takes back just that, once.
"""

import copy
import re
from collections.abc import Mapping

from galewatch.actuators.base import ActionInForce, ActuatorReply, Outcome
from galewatch.actuators.kubernetes import steps
from galewatch.actuators.kubernetes.api import Object
from galewatch.actuators.kubernetes.change import ChangeDeclined, Deleted, annotations, hashed, labels
from galewatch.actuators.kubernetes.mark import MARK_LABEL, NOTE_ANNOTATION, AttemptMark
from galewatch.actuators.kubernetes.ownership import another_set_count, hand_back_count
from galewatch.actuators.kubernetes.steps import STEP_LABEL, UNDONE, ScaleStep
from galewatch.actuators.kubernetes.workloads import WorkloadChange
from galewatch.policy.verbs import scaling_problem

PIN_LABEL = "galewatch.io/pinned-attempt"
"""A mark. It is void, since that attempt can no longer be made on the workload itself."""
AUTOSCALER_LABEL = "galewatch.io/pinned-to"
RESET_LABEL = "galewatch.io/scaled-over"
"""Someone else had set the count. It is noted because a `scale` erases that from `managedFields`."""
NOTE = re.compile(r"\w+ went from (\d+) to (\d+)")


class Scale(WorkloadChange):
    async def read(self) -> Object:
        workload = await super().read()
        attempt, mark, pin = self.attempt, AttemptMark.on(workload), AttemptMark.on(workload, PIN_LABEL)
        self._is_pinned, self._is_on_workload = pin is not None, self._label in labels(workload)
        self._is_stopped = not workload["spec"]["replicas"]
        if mark and mark.records(attempt):
            return workload
        pinned = labels(workload).get(AUTOSCALER_LABEL, "") if pin and pin.records(attempt) else None
        for one in await self._autoscalers(workload):
            if one["metadata"]["uid"] == pinned or ((its := AttemptMark.on(one)) and its.records(attempt)):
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
        labels(target)[PIN_LABEL] = str(AttemptMark.of(self.attempt, Outcome.VOID))
        labels(target)[AUTOSCALER_LABEL] = found[0]["metadata"]["uid"]
        await self.store(target)
        return True

    async def edit(self, target: Object) -> ActuatorReply:
        attempt, spec = self.attempt, target["spec"]
        if problem := scaling_problem(attempt.params):
            raise ChangeDeclined(problem)
        by, most = _amounts(attempt.params)
        field = "maxReplicas" if "maxReplicas" in spec else "replicas"
        old, least = spec[field], _least(target)
        if attempt.undoes:
            steps.trim(target, old)
            step = self._left_to_undo(target, old - steps.opposed(target, -by), by)
            by = min(0, max(by, -step.size)) if by < 0 else max(0, min(by, -step.size))
            steps.remove(target, self._label, attempt.undone, step, by)
            if not by:
                return ActuatorReply(Outcome.DONE, f"{field} is {old}, and nothing is left to undo")
        if not old or (self._is_stopped and not attempt.undoes):  # An idle autoscaler can still be put back.
            raise ChangeDeclined("replicas is 0: someone has stopped the workload")
        if not (attempt.undoes or attempt.by_person) and _is_fixed(target):
            raise ChangeDeclined(f"minReplicas and maxReplicas are both {old}: someone has fixed the count")
        new = min(old + by, most) if by > 0 else max(old + by, least)
        if (new - old) * by <= 0:  # A count that is beyond its bound already is never moved the other way.
            if attempt.undoes and abs(steps.opposed(target, -by)) >= abs(by):
                # What a bound keeps back is trimmed from the opposite steps, whose undos then take less.
                return ActuatorReply(
                    Outcome.DONE, f"{field} stays at its bound of {old}, because of another scale"
                )
            raise ChangeDeclined(
                f"{field} is {old}, and may go no {'higher' if by > 0 else 'lower'} than {new}"
            )
        spec[field] = new
        if MARK_LABEL in labels(target) and another_set_count(target):
            labels(target)[RESET_LABEL] = "true"
        if not attempt.undoes:
            steps.add(target, self._label, ScaleStep(old, new))
        return ActuatorReply(Outcome.DONE, f"{field} went from {old} to {new}")

    async def tidy(self) -> None:
        if hand_back_count(target := await self.read()):
            await self.store(target)

    async def tend(self, target: Object, standing: ActionInForce) -> str | None:
        found = [labels(one) for one in (target, *await self._autoscalers(target))]
        of_kind = {
            one[name].partition(".")[0] for one in found if (name := steps.label_for(standing.kind)) in one
        }
        is_undone = of_kind == {UNDONE} or any(steps.undone(standing.id) in one.values() for one in found)
        return "its undo has run already" if is_undone else None

    def _left_to_undo(self, target: Object, count: int, by: int) -> ScaleStep:
        if self._label in labels(target):
            return steps.in_force(target).get(self._label, ScaleStep(count, count)).left_at(count)
        is_elsewhere = self._is_on_workload if "maxReplicas" in target["spec"] else self._is_pinned
        if not is_elsewhere and (step := self._unlabelled_step(target, count, by)):
            return step.left_at(count)
        if is_elsewhere or self._is_pinned:  # An autoscaler has come or gone since the step.
            return ScaleStep(count, count)
        raise ChangeDeclined(
            "what is left of the scale is unknown: someone has set the count, or replaced the object"
        )

    def _unlabelled_step(self, target: Object, count: int, by: int) -> ScaleStep | None:
        """Releases up to 0.8.0 kept a step only in the object's note, which the next action replaces.

        An earlier step is whole if nobody else has set the count, and its bound cannot have cut it short.
        """
        if (mark := AttemptMark.on(target)) is None:
            return None
        found = NOTE.fullmatch(annotations(target).get(NOTE_ANNOTATION, ""))
        noted = ScaleStep(int(found[1]), int(found[2])) if found and mark.state is Outcome.DONE else None
        if noted and noted.size * by < 0 and not any(name.startswith(STEP_LABEL) for name in labels(target)):
            labels(target)[STEP_LABEL + mark.action] = str(noted)  # Its kind is not known.
        later = steps.in_force(target)
        if (own := STEP_LABEL + hashed(self.attempt.undone)) in later:
            del labels(target)[own]
            return later[own]
        was_reset = another_set_count(target) or RESET_LABEL in labels(target)
        if was_reset or scaling_problem(self.attempt.undone_params):
            return None
        size, most = _amounts(self.attempt.undone_params)
        after = count - sum(one.left_at(count).size for one in later.values() if one.size * size > 0)
        if after >= most if size > 0 else after <= _least(target):
            raise ChangeDeclined(
                "the scale may have stopped at its bound, and an earlier release kept no record of that"
            )
        return ScaleStep(after - size, after)

    @property
    def _label(self) -> str:
        return steps.label_for(self.attempt.undoes or self.attempt.kind, self.attempt.item)

    @property
    def _scalers(self) -> str:
        return f"apis/autoscaling/v2/namespaces/{self._namespace}/horizontalpodautoscalers"

    async def _autoscalers(self, workload: Object) -> list[Object]:
        return [
            self.own(self._scalers, one)
            for one in await self.api.items(self._scalers)
            if {"kind": workload["kind"], "name": self.name}.items() <= one["spec"]["scaleTargetRef"].items()
        ]


def _amounts(params: Mapping[str, object]) -> tuple[int, ...]:
    return tuple(int(float(str(params[name]))) for name in ("by", "max"))


def _is_fixed(target: Object) -> bool:
    """Whether it is an autoscaler whose bounds meet, and not because a scale has lowered the upper one."""
    spec = target["spec"]
    is_lowered = any(step.size < 0 for step in steps.in_force(target).values())
    return spec.get("maxReplicas") == spec.get("minReplicas", 1) and not is_lowered


def _least(target: Object) -> int:
    return max(1, int(target["spec"].get("minReplicas", 1)))
