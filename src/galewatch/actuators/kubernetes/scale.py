"""Add to a workload's replicas or, if an autoscaler sets those, to the most that it may set."""

from galewatch.actuators.base import Outcome, Reply
from galewatch.actuators.kubernetes.api import Object
from galewatch.actuators.kubernetes.change import Declined
from galewatch.actuators.kubernetes.mark import Mark
from galewatch.actuators.kubernetes.workloads import WorkloadChange
from galewatch.policy.verbs import scaling_problem


class Scale(WorkloadChange):
    async def read(self) -> Object:
        """The mark goes on the object that is edited. An attempt that has marked the workload stays with
        that, even if an autoscaler has come since."""
        workload = await super().read()
        mark = Mark.on(workload)
        if mark and not mark.precedes(self.attempt):
            if mark.is_of(self.attempt.id):
                return workload
            # A later action has marked the workload. That fences this one off, unless it has run already.
            return await self._autoscaler(workload, if_marked=True) or workload
        return await self._autoscaler(workload) or workload

    async def _autoscaler(self, workload: Object, if_marked: bool = False) -> Object | None:
        collection = f"apis/autoscaling/v2/namespaces/{self._namespace}/horizontalpodautoscalers"
        for one in await self.api.items(collection):
            scaled = one["spec"]["scaleTargetRef"]
            is_its = (scaled["kind"], scaled["name"]) == (workload["kind"], self.name)
            if is_its and (not if_marked or ((mark := Mark.on(one)) and mark.is_of(self.attempt.id))):
                self.collection = collection
                return one
        return None

    async def edit(self, target: Object) -> Reply:
        if problem := scaling_problem(self.attempt.params):
            raise Declined(problem)
        by, most = (int(float(str(self.attempt.params[name]))) for name in ("by", "max"))
        spec = target["spec"]
        field = "maxReplicas" if "maxReplicas" in spec else "replicas"
        old, least = spec[field], max(1, spec.get("minReplicas", 1))
        new = min(old + by, most) if by > 0 else max(old + by, least)
        if (new - old) * by <= 0:  # A count that is beyond its bound already is never moved the other way.
            raise Declined(f"{field} is {old}, and may go no {'higher' if by > 0 else 'lower'} than {new}")
        spec[field] = new
        return Reply(Outcome.DONE, f"{field} went from {old} to {new}")
