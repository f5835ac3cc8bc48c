"""Roll a Deployment back by restoring an earlier revision's pod template."""

import xxhash

from galewatch.actuators.base import Outcome, Reply
from galewatch.actuators.kubernetes.api import FIELD_MANAGER, Object
from galewatch.actuators.kubernetes.change import (
    Change,
    Declined,
    annotations,
    checked,
    controller,
    labels,
)
from galewatch.actuators.kubernetes.throttle import Headroom

VERSION_LABEL = "app.kubernetes.io/version"
LAST_ROLLBACK_LABEL = "galewatch.io/last-rollback"  # A hash of its two versions.
REVISION_ANNOTATION = "deployment.kubernetes.io/revision"
EARLIER_REVISIONS_ANNOTATION = "deployment.kubernetes.io/revision-history"


class Rollback(Change):
    def locate(self, target: str) -> tuple[str, str]:
        self._namespace, name = (
            target.split("/", 1) if "/" in target else (self.api.default_namespace, target)
        )
        return f"apis/apps/v1/namespaces/{checked(self._namespace)}/deployments", checked(name)

    async def edit(self, target: Object) -> Reply:
        bad, good = self.attempt.params.get("from"), self.attempt.params.get("to")
        if _version(target) != bad:
            raise Declined(f"the Deployment is at version {_version(target)!r}, not {bad!r}")
        if target["spec"].get("paused"):
            raise Declined("someone paused the Deployment")
        # The same rollback can be needed twice only if something reverted the first. Give way once: the veto
        # that follows holds the agent back, and a person who lifts it does want another try.
        this_rollback = xxhash.xxh64_hexdigest(f"{bad}\n{good}".encode())
        if labels(target).pop(LAST_ROLLBACK_LABEL, None) == this_rollback:
            return Reply(Outcome.OVERRULED, f"someone put version {bad!r} back after its last rollback")
        template = self._revision_to_restore(await self._replica_sets(target))["spec"]["template"]
        labels(template).pop("pod-template-hash", None)
        target["spec"]["template"] = template
        labels(target)[LAST_ROLLBACK_LABEL] = this_rollback
        return Reply(Outcome.RUNNING)

    async def advance(self, target: Object) -> Reply:
        if ending := self._ending(target):
            return ending
        if _has_stalled(target):
            return Reply(Outcome.FAILED, f"it passed its progress deadline: {_progress(target)}")
        if headroom := await Headroom.under_throttle(self.api, self._namespace):
            restored = [
                each for each in await self._replica_sets(target) if _version(each) == _version(target)
            ]
            await headroom.lend(sum(_pods_lacking(each) for each in restored))
        return Reply(Outcome.RUNNING, _progress(target))

    def cut_short(self, target: Object, reason: str) -> Reply:
        # Pausing or reverting the rollout here would keep the bad version in service.
        note = f"aborted, and the rollout is left to Kubernetes: {reason}; {_progress(target)}"
        return self._ending(target) or Reply(Outcome.FAILED, note)

    async def finish(self, target: Object) -> None:
        if headroom := await Headroom.under_throttle(self.api, self._namespace):
            await headroom.take_back()

    def _ending(self, deployment: Object) -> Reply | None:
        if _version(deployment) != self.attempt.params.get("to"):
            return Reply(Outcome.OVERRULED, f"someone changed the version to {_version(deployment)!r}")
        status = deployment["status"]
        counts = {status.get(count, 0) for count in ("replicas", "updatedReplicas", "availableReplicas")}
        if _is_observed(deployment) and counts == {deployment["spec"]["replicas"]}:
            return Reply(Outcome.DONE)
        if deployment["spec"].get("paused"):
            return Reply(Outcome.OVERRULED, "someone paused the Deployment")
        return None

    async def _replica_sets(self, deployment: Object) -> list[Object]:
        selector = deployment["spec"]["selector"].get("matchLabels", {})
        found = await self.api.items(
            f"apis/apps/v1/namespaces/{self._namespace}/replicasets",
            labelSelector=",".join(f"{name}={value}" for name, value in selector.items()),
        )
        return [each for each in found if controller(each).get("uid") == deployment["metadata"]["uid"]]

    def _revision_to_restore(self, replica_sets: list[Object]) -> Object:
        """Walk back from the newest revision, past only those that are known to be bad."""
        bad, good = self.attempt.params.get("from"), self.attempt.params.get("to")
        history = {number: each for each in replica_sets for number in _revisions(each)}
        if good == bad or all(_version(each) != good for each in history.values()):
            raise Declined(f"the Deployment has no earlier revision at version {good!r}")
        number = max(history)
        while number in history and _version(history[number]) in (bad, *self.attempt.known_bad):
            number -= 1
        if number in history and _version(history[number]) == good:
            return history[number]
        skipped = f"version {_version(history[number])!r}" if number in history else "deleted"
        raise Declined(f"going back to {good!r} would skip revision {number} ({skipped}), which may be sound")


def version_of(template_labels: dict[str, str], first_image: str) -> str:
    """A pod template's version label, or else its first container's image tag or digest."""
    name, _, digest = first_image.partition("@")
    tag = name.rpartition("/")[2].partition(":")[2]
    return template_labels.get(VERSION_LABEL, tag or digest or "latest")


def _version(workload: Object) -> str:
    template = workload["spec"]["template"]
    return version_of(labels(template), template["spec"]["containers"][0]["image"])


def _revisions(replica_set: Object) -> list[int]:
    """A ReplicaSet gets a new number each time that its template is deployed again."""
    found = annotations(replica_set)
    numbers = [found.get(REVISION_ANNOTATION, ""), *found.get(EARLIER_REVISIONS_ANNOTATION, "").split(",")]
    return [int(number) for number in numbers if number.isdecimal()]


def _pods_lacking(replica_set: Object) -> int:
    return int(max(0, replica_set["spec"]["replicas"] - replica_set["status"].get("replicas", 0)))


def _is_observed(deployment: Object) -> bool:
    return bool(deployment["status"].get("observedGeneration", 0) >= deployment["metadata"]["generation"])


def _has_stalled(deployment: Object) -> bool:
    """A stall of the bad deploy stays in the status until there is progress, so check that it is newer."""
    entries = deployment["metadata"].get("managedFields", ())
    edited = max(
        (each.get("time", "") for each in entries if each.get("manager") == FIELD_MANAGER), default=""
    )
    return _is_observed(deployment) and any(
        each.get("reason") == "ProgressDeadlineExceeded" and each["lastUpdateTime"] > edited
        for each in deployment["status"].get("conditions", ())
    )


def _progress(deployment: Object) -> str:
    status = deployment["status"]
    failures = [each["message"] for each in status.get("conditions", ()) if each["type"] == "ReplicaFailure"]
    updated = f"{status.get('updatedReplicas', 0)} of {deployment['spec']['replicas']} replicas are updated"
    return "; ".join([updated, *failures])
