"""How many pods each workload of a namespace has and wants, as far as a throttle needs to know."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from galewatch.actuators.kubernetes.api import Api, ApiError, Object
from galewatch.actuators.kubernetes.change import LIVE_PODS, annotations, controller, is_terminating
from galewatch.actuators.kubernetes.owners import selector_of

DESIRED_ANNOTATION = "deployment.kubernetes.io/desired-replicas"


@dataclass
class Demand:
    """One workload's pods."""

    has: int = 0
    wants: int = 0
    """What its controller is working towards now. In a rolling update, that is more than `desired`."""
    desired: int = 0
    revisions: int = 0
    """How many of its revisions want pods."""
    replacing: int = 0
    """The pods that it has stopped in order to make them anew."""
    lacking: list[tuple[str, Object]] = field(default_factory=list)
    """Each of its controllers that is trying to create a pod, after the path of its collection."""
    state: str = ""
    """Changes when those controllers gain or lose a pod, or turn to another revision."""

    def owed(self, size: float) -> int:
        """The pods that it lacks, but for those by which it would outgrow `size`."""
        surge = max(0, self.wants - self.desired)
        if size < self.desired:  # It was scaled up since, and its controller's surge grew with it.
            surge = math.ceil(surge * size / self.desired)
        return int(max(0, min(self.wants, size + surge) - self.has))

    def borrowed(self, size: float) -> int:
        """The pods that its rollout has beyond that size."""
        return int(max(0, self.has - min(size, self.desired))) if self.revisions > 1 else 0

    def add(self, collection: str, found: Object, has: int, wants: int, revision: object = "") -> None:
        self.has, self.wants = self.has + has, self.wants + wants
        if wants > has:
            self.lacking.append((collection, found))
            self.state += f"{found['metadata']['uid']} {revision} {has} "


async def demands_in(api: Api, namespace: str, pods: list[Object] | None = None) -> dict[str, Demand]:
    """By name. A Deployment's `replacing` is known only if the namespace's `pods` are given.

    Those are then counted too, since a controller's status lags far behind while it makes many.
    """
    apps, demands = f"apis/apps/v1/namespaces/{namespace}", defaultdict[str, Demand](Demand)
    ending = Counter(controller(pod).get("uid") for pod in pods or () if is_terminating(pod))
    staying = Counter(controller(pod).get("uid") for pod in pods or () if not is_terminating(pod))

    def count(owner: Object, by_status: int) -> int:
        return by_status if pods is None else staying[owner["metadata"]["uid"]]

    def restarting(owner: Object, by_status: int, desired: int) -> int:
        """For a controller that makes a pod's successor only once the pod has gone."""
        has = count(owner, by_status)
        return max(0, min(desired, max(by_status, has + ending[owner["metadata"]["uid"]])) - has)

    stopped: dict[str, int] = {}
    for each in await api.items(collection := f"{apps}/replicasets"):
        name, wants = (controller(each) or each["metadata"])["name"], each["spec"]["replicas"]
        demand, noted = demands[name], annotations(each).get(DESIRED_ANNOTATION, "")
        desired = int(noted) if noted.isdecimal() else wants
        demand.add(collection, each, count(each, each["status"]["replicas"]), wants)
        if wants:
            demand.desired, demand.revisions = max(demand.desired, desired), demand.revisions + 1
        elif ending[each["metadata"]["uid"]]:
            stopped[name] = desired
    for name, desired in stopped.items():
        if not demands[name].wants:  # `Recreate` asks for no pod until the last old one has gone.
            demands[name].replacing = max(0, desired - demands[name].has)
    for each in await api.items(collection := f"{apps}/statefulsets"):
        demand, status, wants = demands[each["metadata"]["name"]], each["status"], each["spec"]["replicas"]
        has = count(each, status["replicas"])
        demand.add(collection, each, has, wants, status.get("updateRevision"))
        demand.desired += wants
        is_updating = status.get("currentRevision") != status.get("updateRevision")
        demand.replacing += max(is_updating and has < wants, restarting(each, status["replicas"], wants))
    for each in await _daemon_sets(api, collection := f"{apps}/daemonsets"):
        demand, status = demands[f"daemonset/{each['metadata']['name']}"], each["status"]
        demand.desired, has = status["desiredNumberScheduled"], status["currentNumberScheduled"]
        demand.replacing = restarting(each, has, demand.desired)
        if surge := _surge(each):
            demand.revisions, has = 2, await _pods_of(api, each)  # Its status counts nodes.
        demand.add(collection, each, count(each, has), demand.desired + surge, each["metadata"]["generation"])
    return demands


async def _daemon_sets(api: Api, collection: str) -> list[Object]:
    try:
        return await api.items(collection)
    except ApiError as error:
        if error.status != 403:
            raise
        return []  # The other workloads still get their room.


def _surge(daemon_set: Object) -> int:
    """How many nodes may have both an old pod and a new one now."""
    status, strategy = daemon_set["status"], daemon_set["spec"]["updateStrategy"]
    nodes, allowed = status["desiredNumberScheduled"], strategy.get("rollingUpdate", {}).get("maxSurge", 0)
    if strategy["type"] != "RollingUpdate":
        return 0
    if isinstance(allowed, str):
        allowed = math.ceil(nodes * int(allowed.removesuffix("%")) / 100)
    return int(max(0, min(allowed, nodes - status.get("updatedNumberScheduled", 0))))


async def _pods_of(api: Api, owner: Object) -> int:
    metadata = owner["metadata"]
    pods = await api.items(
        f"api/v1/namespaces/{metadata['namespace']}/pods",
        labelSelector=selector_of(owner),
        fieldSelector=LIVE_PODS,
    )
    return sum(controller(pod).get("uid") == metadata["uid"] and not is_terminating(pod) for pod in pods)
