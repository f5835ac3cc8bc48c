"""How Deployments and StatefulSets each keep their revisions, and how each tells of a rollout."""

import abc
from collections.abc import Callable
from datetime import datetime
from typing import ClassVar, NamedTuple

from galewatch.actuators import wall_time
from galewatch.actuators.base import BLOCKED, ActuatorReply, Outcome
from galewatch.actuators.kubernetes.api import FIELD_MANAGER, Api, ApiError, Object
from galewatch.actuators.kubernetes.change import (
    PLACE_LABEL,
    ChangeDeclined,
    ObjectChange,
    annotations,
    checked,
    controller,
    is_serving,
    is_terminating,
    labels,
    place_of,
)
from galewatch.actuators.kubernetes.mark import AttemptMark, is_from_another_cluster, is_younger_than_its_mark
from galewatch.actuators.kubernetes.owners import selector_of
from galewatch.actuators.kubernetes.templates import HASH_LABEL, Template

REVISION_ANNOTATION = "deployment.kubernetes.io/revision"
EARLIER_REVISIONS_ANNOTATION = "deployment.kubernetes.io/revision-history"
REVISION_LABEL = "controller-revision-hash"
BEGAN_ON_LABEL = "galewatch.io/began-on"
"""The digest of the pod template that a running action found."""


class WorkloadLeftover(NamedTuple):
    """A pod that a rollback has yet to replace."""

    pod: Object
    obstacle: str = ""
    """Why it stays, if neither its controller nor an eviction would replace it."""

    @property
    def is_broken(self) -> bool:
        return not is_serving(self.pod) and not is_terminating(self.pod)


class Workload(abc.ABC):
    """An object as it was read."""

    plural: ClassVar[str]
    revision_label: ClassVar[str]
    """The label by which a pod names the revision that it was made from."""

    def __init__(self, api: Api, found: Object) -> None:
        self._api, self._metadata = api, found["metadata"]
        self._spec, self._status = found["spec"], found.get("status", {})
        self._found = found
        self.kind: str = found["kind"]

    @abc.abstractmethod
    async def history(self) -> dict[int, Object | None]:
        """The pod template of each revision. None for one that is known to have been deleted."""

    @abc.abstractmethod
    async def _revisions(self, is_wanted: Callable[[Object], bool]) -> set[str]:
        """Returns the values of `revision_label` whose pod templates are wanted."""

    async def serves_from_other_than(self, template: Object) -> bool:
        """Says whether rolling this template out would replace a pod that is serving."""
        staying = await self._revisions(lambda other: other == template)
        pods = await self.pods()
        return any(is_serving(pod) and labels(pod).get(self.revision_label) not in staying for pod in pods)

    async def pods(self) -> list[Object]:
        return await self._selected("api/v1", "pods")

    @property
    @abc.abstractmethod
    def standstill(self) -> str | None:
        """Why a new template would not be rolled out, if it would not."""

    @abc.abstractmethod
    async def is_rolled_out(self) -> bool:
        """Ask only once it has no `leftovers`."""

    @property
    def has_stalled(self) -> bool:
        return False

    async def leftovers(self, is_bad: Callable[[Object], bool]) -> list[WorkloadLeftover]:
        """Those that its status does not tell of, in the order of replacing. `is_bad` judges a template."""
        return []

    @property
    def progress(self) -> str:
        return f"{self._count('updatedReplicas')} of {self._spec['replicas']} replicas are updated"

    @property
    def obstacle(self) -> str:
        """Empty unless a person should hear of it, if it lasts."""
        conditions = self._status.get("conditions", ())
        failures = [each["message"] for each in conditions if each["type"] == "ReplicaFailure"]
        is_down = self._spec["replicas"] and not self._count("availableReplicas")
        return "; ".join(failures) or ("no pod is available" if is_down else "")

    def as_running(self, obstacle: str = "") -> ActuatorReply:
        obstacle = obstacle or self.obstacle
        return ActuatorReply(
            Outcome.RUNNING, f"{BLOCKED}{obstacle}; {self.progress}" if obstacle else self.progress
        )

    def as_stalled(self) -> ActuatorReply:
        how = "; ".join(filter(None, [self.obstacle, self.progress]))
        return ActuatorReply(Outcome.FAILED, f"it passed its progress deadline: {how}")

    @property
    def _is_observed(self) -> bool:
        return bool(self._count("observedGeneration") >= self._metadata["generation"])

    def _count(self, name: str) -> int:
        return int(self._status.get(name, 0))

    async def _selected(self, group: str, plural: str) -> list[Object]:
        return await self._api.items(
            f"{group}/namespaces/{self._metadata['namespace']}/{plural}",
            labelSelector=selector_of(self._found),
        )

    async def _owned(self, group: str, plural: str) -> list[Object]:
        found = await self._selected(group, plural)
        return [each for each in found if controller(each).get("uid") == self._metadata["uid"]]


class Deployment(Workload):
    plural, revision_label = "deployments", HASH_LABEL

    async def _replica_sets(self) -> list[Object]:
        """Returns each with its pod template as the Deployment had it."""
        replica_sets = await self._owned("apis/apps/v1", "replicasets")
        for replica_set in replica_sets:
            labels(replica_set["spec"]["template"]).pop(HASH_LABEL, None)
        return replica_sets

    async def _revisions(self, is_wanted: Callable[[Object], bool]) -> set[str]:
        wanted = (each for each in await self._replica_sets() if is_wanted(each["spec"]["template"]))
        return {labels(replica_set).get(HASH_LABEL, "") for replica_set in wanted}

    async def history(self) -> dict[int, Object | None]:
        templates: dict[int, Object] = {}
        for replica_set in await self._replica_sets():
            template, found = replica_set["spec"]["template"], annotations(replica_set)
            # A ReplicaSet gets a new number each time that its template is deployed again.
            numbers = (
                found.get(REVISION_ANNOTATION, ""),
                *found.get(EARLIER_REVISIONS_ANNOTATION, "").split(","),
            )
            templates |= {int(number): template for number in numbers if number.isdecimal()}
        return dict.fromkeys(number - 1 for number in templates) | templates

    @property
    def standstill(self) -> str | None:
        return "someone paused the Deployment" if self._spec.get("paused") else None

    async def is_rolled_out(self) -> bool:
        counts = set(map(self._count, ("replicas", "updatedReplicas", "availableReplicas")))
        return self._is_observed and counts == {self._spec["replicas"]}

    @property
    def has_stalled(self) -> bool:
        """A stall of the bad deploy stays in the status until there is progress, so ours must be newer.

        Kubernetes keeps no time for a `Recreate` onto an existing ReplicaSet: it still calls that complete.
        """
        entries = self._metadata.get("managedFields", ())
        edited = max(
            (each.get("time", "") for each in entries if each.get("manager") == FIELD_MANAGER), default=""
        )
        reasons = {each.get("reason"): each["lastUpdateTime"] for each in self._status.get("conditions", ())}
        if edited and "NewReplicaSetAvailable" in reasons:
            waited = wall_time.now() - datetime.fromisoformat(edited)
            return bool(
                self._is_observed and waited.total_seconds() > self._spec["progressDeadlineSeconds"] + 1
            )
        return bool(self._is_observed and reasons.get("ProgressDeadlineExceeded", "") > edited)


class StatefulSet(Workload):
    plural, revision_label = "statefulsets", REVISION_LABEL

    async def _controller_revisions(self) -> list[Object]:
        """Returns each with its pod template as the StatefulSet had it."""
        revisions = await self._owned("apis/apps/v1", "controllerrevisions")
        for revision in revisions:
            revision["data"]["spec"]["template"].pop("$patch", None)
        return revisions

    async def history(self) -> dict[int, Object | None]:
        """A revision that is deployed again forgets its old number, so a gap says nothing."""
        revisions = await self._controller_revisions()
        return {each["revision"]: each["data"]["spec"]["template"] for each in revisions}

    @property
    def standstill(self) -> str | None:
        if self._spec["updateStrategy"]["type"] == "OnDelete":
            return "the StatefulSet's update strategy is OnDelete, so only a person replaces its pods"
        return None

    async def is_rolled_out(self) -> bool:
        """Its status is older than the list that had no leftovers, so it may count a pod that has gone."""
        counts = set(map(self._count, ("replicas", "availableReplicas")))
        if not (self._is_observed and counts == {self._spec["replicas"]}):
            return False
        return sum(map(is_serving, await self._owned("api/v1", "pods"))) in counts

    async def leftovers(self, is_bad: Callable[[Object], bool]) -> list[WorkloadLeftover]:
        """Counts cannot tell: after a canary's rollback, the pods below the partition count as updated."""
        if not self._is_observed:
            return []
        pods = sorted(await self._owned("api/v1", "pods"), key=self._ordinal, reverse=True)
        stale = [pod for pod in pods if labels(pod).get(REVISION_LABEL) != self._status["updateRevision"]]
        partition = self._spec["updateStrategy"].get("rollingUpdate", {}).get("partition", 0)
        below = [pod for pod in stale if self._ordinal(pod) < partition]
        bad = await self._revisions(is_bad) if below else set()
        found = []
        for pod in stale:
            is_below, name = self._ordinal(pod) < partition, pod["metadata"]["name"]
            if is_below and labels(pod).get(REVISION_LABEL) not in bad:
                continue
            if is_below and (is_serving(pod) or not self._comes_back_updated(pod, pods)):
                found.append(WorkloadLeftover(pod, f"the partition keeps {name} on the bad version"))
            elif not is_serving(pod) and not self._comes_back_updated(pod, pods):
                found.append(
                    WorkloadLeftover(pod, f"{name} is not ready, and would come back on the same version")
                )
            else:
                found.append(WorkloadLeftover(pod))
        return found

    async def _revisions(self, is_wanted: Callable[[Object], bool]) -> set[str]:
        revisions = await self._controller_revisions()
        return {each["metadata"]["name"] for each in revisions if is_wanted(each["data"]["spec"]["template"])}

    def _comes_back_updated(self, pod: Object, pods: list[Object]) -> bool:
        """The controller makes a pod on `currentRevision` if its ordinal is below the partition.

        With no `rollingUpdate` at all, the number of pods that are on that revision stands in for it.
        """
        current = self._status.get("currentRevision")
        if current == self._status["updateRevision"]:
            return True
        if (rolling := self._spec["updateStrategy"].get("rollingUpdate")) is not None:
            return bool(self._ordinal(pod) >= rolling.get("partition", 0))
        others = [each for each in pods if each is not pod and not is_terminating(each)]
        return self._ordinal(pod) >= sum(labels(each).get(REVISION_LABEL) == current for each in others)

    def _ordinal(self, pod: Object) -> int:
        """Counted from the first."""
        number = pod["metadata"]["name"].rpartition("-")[2]
        return int(number) - int(self._spec.get("ordinals", {}).get("start", 0)) if number.isdecimal() else 0


WORKLOADS: dict[str, type[Workload]] = {"Deployment": Deployment, "StatefulSet": StatefulSet}
"""By kind. If one of each has the same name, the first is the service."""


def note_template(workload: Object) -> None:
    labels(workload)[BEGAN_ON_LABEL] = Template.of(workload["spec"]["template"]).digest


def was_deployed_since(workload: Object) -> bool:
    """Since `note_template`. An action that then went on waiting would hold up that deploy's rollback."""
    digest = Template.of(workload["spec"]["template"]).digest
    return labels(workload).get(BEGAN_ON_LABEL, digest) != digest


class WorkloadChange(ObjectChange):
    """One whose target is a service."""

    def locate(self, target: str) -> tuple[str, str]:
        self._namespace, name = place_of(target, self.api)
        self._apps = f"apis/apps/v1/namespaces/{checked(self._namespace)}"
        return "", checked(name)  # `read` finds the collection.

    async def read(self) -> Object:
        missing = []
        for kind in WORKLOADS.values():
            self.collection = f"{self._apps}/{kind.plural}"
            try:
                return await super().read()
            except ApiError as error:
                if not error.gone:
                    raise
                missing.append(error)
        raise missing[0]

    def is_copy(self, collection: str, found: Object) -> bool:
        if is_from_another_cluster(found, self.attempt, self.api):
            return True
        if PLACE_LABEL in labels(found) or not (mark := AttemptMark.on(found)) or mark.is_of(self.attempt.id):
            return super().is_copy(collection, found)
        # Releases up to 0.8.0 did not say where they wrote a mark, but a copy is younger than its mark.
        return is_younger_than_its_mark(found, self.api)

    def check_identity(self, target: Object) -> None:
        if target.get("kind") in WORKLOADS and self.api.made_between(target)[0] > self.attempt.decided_at:
            raise ChangeDeclined(f"the {target['kind']} {self.name} was made after this action was decided")

    def _workload(self, target: Object) -> Workload:
        return WORKLOADS[target["kind"]](self.api, target)
