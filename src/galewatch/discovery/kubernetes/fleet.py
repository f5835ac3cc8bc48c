"""Turns Nodes, namespaces, workloads, their revisions and Pods into an inventory and deploys. No IO.

Each kind is watched apart, so any of them may be ahead of the others. `put` and `remove` only note what an
object touches, and `find` works that out again. So a pod's change costs the same in a workload of any size.
"""

from collections import Counter, defaultdict
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from galewatch.actuators.kubernetes import PROTECTED_LABEL, is_protected
from galewatch.actuators.kubernetes.identity import NAMING_NAMESPACE
from galewatch.actuators.kubernetes.pools import pool_of
from galewatch.actuators.kubernetes.workloads import WORKLOADS
from galewatch.discovery.kubernetes import objects
from galewatch.discovery.kubernetes.labels import LabelKeys
from galewatch.discovery.kubernetes.nodes import Nodes
from galewatch.discovery.kubernetes.objects import WorkloadKey
from galewatch.discovery.kubernetes.pods import Instances, Pod
from galewatch.discovery.kubernetes.progress import Progress
from galewatch.discovery.kubernetes.pushes import Pushes
from galewatch.discovery.kubernetes.release import Census, Spec, WorkloadRelease, WorkloadRevision
from galewatch.discovery.source import SYSTEM_NAMESPACES_PREFIX, Deploy, Found, agreed_labels, standing_label
from galewatch.discovery.table import Changed, InventoryTable
from galewatch.ingest.subjects import first
from galewatch.policy.inventory import Rollout, Service, Tenant
from galewatch.policy.source_labels import CLUSTER

NAME_CHARACTERS_MAX = 1024
DEPENDENCIES_MAX = 1000
EDITS_WAITING_MAX = 50
"""Of one workload's template. Beyond that, the newest replaces the one before."""
REVISIT_EVERY_S = 1.0
"""A rollout may pass its deadline, and a wait for a successor end, with no event."""
REINSTALLED_WITHIN_S = 300.0
"""A workload that is deleted and comes back so soon has been deployed."""

K = TypeVar("K")
V = TypeVar("V")


class _Namespace(NamedTuple):
    tenant: str
    protected: bool
    labels: dict[str, str]


class _Workload(NamedTuple):
    group: str | None
    protected: str | None
    """Its label."""
    depends_on: tuple[str, ...]
    least_pods: int
    spec: Spec
    labels: dict[str, str]
    pool: str | None


class KubernetesFleet:
    def __init__(self, keys: LabelKeys) -> None:
        self._keys = keys
        # The objects.
        self._nodes = Nodes(keys)
        self._namespaces: dict[str, _Namespace] = {}
        self._workloads: dict[WorkloadKey, _Workload] = {}
        self._later_edits: dict[WorkloadKey, list[_Workload]] = {}
        """For each workload whose template no `find` has seen yet. Each is a deploy, and so gets its own."""
        self._revision_owners: dict[tuple[str, str], WorkloadKey] = {}
        self._revisions_of = defaultdict[WorkloadKey, dict[str, WorkloadRevision]](dict)
        self._pods: dict[str, Pod] = {}
        self._pods_of = defaultdict[WorkloadKey, dict[str, Pod]](dict)
        self._pods_on = defaultdict[str, dict[str, Pod]](dict)
        self._images_of = defaultdict[WorkloadKey, Counter[tuple[str, str]]](Counter)
        """How many pods have each revision and images."""
        self._cluster: dict[str, str] = {}
        """The label that names this cluster, which every subject gets."""
        # What they have touched since the last `find`.
        self._changed = Changed()
        self._touched_namespaces: set[str] = set()
        self._taken_off: set[tuple[str, str]] = set()
        """A tenant, and a label that one of its namespaces has lost."""
        self._relisted = True
        # What was made of them.
        self._table = InventoryTable()
        self._instances = defaultdict[str, Instances](Instances)
        self._pushes = defaultdict[str, Pushes](Pushes)
        self._rollouts: dict[str, Progress] = {}
        """Of the services whose rollout has yet to complete."""
        self._timed: set[str] = set()
        """The services that time alone may change."""
        self._deleted_at: dict[str, float] = {}
        """Of the services that left lately, oldest first."""
        self._logged: InventoryTable | None = None
        self._revisited_at = 0.0

    def keys(self, kind: str) -> set[str]:
        if kind == "Node":
            return set(self._nodes.by_name)
        if kind in ("Pod", "Namespace"):
            return set(self._pods if kind == "Pod" else self._namespaces)
        return {
            key for of, key in (self._workloads if kind in WORKLOADS else self._revision_owners) if of == kind
        }

    def note_listing(self) -> None:
        self._relisted = True

    def put(self, kind: str, found: objects.Object, now: float, is_news: bool = False) -> None:
        """`now` is Unix time. `is_news`: it comes from a watch, and not from a list."""
        key, labels = found.key, found.metadata.labels
        if isinstance(found, objects.PodObject):
            self._set_pod(key, Pod.of(found))
        elif isinstance(found, objects.RevisionObject):
            self._set_revision(kind, key, found)
        elif isinstance(found, objects.WorkloadObject):
            later = self._later_edits.get((kind, key))
            old = later[-1] if later else self._workloads.get((kind, key))
            spec = Spec.of(found, old.spec if old else None, now, is_news)
            # Many charts let a user label only the pods.
            of_pods = found.spec.template.get("metadata", {}).get("labels", {})
            says = labels.get(PROTECTED_LABEL, of_pods.get(PROTECTED_LABEL))
            if (
                found.is_frozen
            ):  # A rollback would be refused, and so use up the attempts that it needs later.
                says = "true"
            workload = _Workload(
                first(self._keys.group, labels),
                says,
                _needs(found),
                found.least_pods,
                spec,
                agreed_labels([labels]),
                pool_of(labels, found.spec.template),
            )
            if workload != old:
                self._set_workload((kind, key), workload, bool(old and old.spec.template != spec.template))
        elif isinstance(found, objects.Node):
            self._nodes.put(found, now)
        else:
            if key == NAMING_NAMESPACE:
                self._set_cluster(found.metadata.uid)
            protected = is_protected(labels.get(PROTECTED_LABEL), key.startswith(SYSTEM_NAMESPACES_PREFIX))
            namespace = _Namespace(first(self._keys.tenant, labels) or key, protected, labels)
            if namespace != (was := self._namespaces.get(key)):
                if was:
                    self._taken_off.update((was.tenant, name) for name in was.labels.keys() - labels.keys())
                self._namespaces[key] = namespace
                self._touched_namespaces.add(key)

    def remove(self, kind: str, key: str) -> None:
        if kind == "Pod":
            self._set_pod(key, None)
        elif kind == "Node":
            self._nodes.remove(key)
        elif kind == "Namespace":
            self._namespaces.pop(key, None)
            self._touched_namespaces.add(key)
        elif kind in WORKLOADS:
            self._workloads.pop((kind, key), None)
            self._later_edits.pop((kind, key), None)
            self._touch(key)
        else:
            self._set_revision(kind, key, None)

    def _set_cluster(self, uid: str) -> None:
        if uid and uid != self._cluster.get(CLUSTER):
            self._cluster = {CLUSTER: uid}
            self._nodes.touched.update(self._nodes.by_name)
            self._touched_namespaces.update(self._namespaces, [NAMING_NAMESPACE])

    def _touch(self, service: str, *pods: str) -> None:
        self._changed.services[service].update(pods)

    def _set_workload(self, key: WorkloadKey, workload: _Workload, has_new_template: bool) -> None:
        later = self._later_edits.get(key)
        if later is not None and has_new_template and len(later) < EDITS_WAITING_MAX:
            later.append(workload)
        elif later:
            later[-1] = workload
        else:
            self._workloads[key] = workload
            self._touch(key[1])
            if has_new_template:
                self._later_edits[key] = []

    def _take_next_edits(self) -> None:
        for key, later in list(self._later_edits.items()):
            if later:
                self._workloads[key] = later.pop(0)
                self._touch(key[1])
            else:
                del self._later_edits[key]

    def _set_pod(self, key: str, pod: Pod | None) -> None:
        if pod == self._pods.get(key):
            return
        if old := self._pods.pop(key, None):
            _unfile(self._pods_of, old.workload, key)
            _unfile(self._pods_on, old.node, key)
            self._count_images(old, -1)
            self._touch(old.workload[1], key)
        if pod:
            self._pods[key] = self._pods_of[pod.workload][key] = self._pods_on[pod.node][key] = pod
            self._count_images(pod, 1)
            self._touch(pod.workload[1], key)

    def _count_images(self, pod: Pod, change: int) -> None:
        if pod.images:
            counts, key = self._images_of[pod.workload], (pod.revision, pod.images)
            counts[key] += change
            if not counts[key]:
                del counts[key]
            if not counts:
                del self._images_of[pod.workload]

    def _set_revision(self, kind: str, key: str, found: objects.RevisionObject | None) -> None:
        name = key.partition("/")[2]
        if owner := self._revision_owners.pop((kind, key), None):
            _unfile(self._revisions_of, owner, name)
            self._touch(owner[1])
        if found and (owner := found.workload) and (template := found.template):
            created = found.metadata.creation_timestamp
            wants_pods = bool(found.spec and found.spec.replicas)
            revision = WorkloadRevision(
                found.number, created.timestamp() if created else 0, template, wants_pods
            )
            self._revision_owners[kind, key], self._revisions_of[owner][name] = owner, revision
            self._touch(owner[1])

    def find(self, logged: InventoryTable, now: float) -> Found:
        """`now` is Unix time."""
        if logged is not self._logged:  # It may not have what was found last, and a release rests on it.
            self._logged = logged
            for _, name in self._workloads:
                self._touch(name)
        if not 0 <= now - self._revisited_at < REVISIT_EVERY_S:
            self._revisited_at = now
            self._nodes.expire_conditions(now)
            for name in self._timed:
                self._touch(name)
        while (
            self._deleted_at
            and now - self._deleted_at[oldest := next(iter(self._deleted_at))] > REINSTALLED_WITHIN_S
        ):
            del self._deleted_at[oldest]
        self._work_out_hosts()
        self._work_out_tenants(logged)
        deploys = {
            name: deploy for name in self._changed.services if (deploy := self._work_out(name, logged, now))
        }
        changed, self._changed = None if self._relisted else self._changed, Changed()
        self._relisted = False
        self._take_next_edits()
        return Found(self._table, changed, deploys, node_conditions=self._nodes.conditions)

    def _work_out_hosts(self) -> None:
        hosts = self._table.hosts
        self._changed.hosts, self._nodes.touched = self._nodes.touched, set()
        for name in sorted(self._changed.hosts):
            was_listed = name in hosts
            host = self._nodes.host(name)
            _set(hosts, name, host and replace(host, labels=host.labels | self._cluster))
            if was_listed != (name in hosts):
                for key, pod in self._pods_on.get(name, {}).items():
                    self._touch(pod.workload[1], key)

    def _work_out_tenants(self, logged: InventoryTable) -> None:
        if not self._touched_namespaces:
            return
        protected = {one.tenant for one in self._namespaces.values() if one.protected}
        labels_of = defaultdict[str, list[dict[str, str]]](list)
        for one in self._namespaces.values():
            labels_of[one.tenant].append(one.labels)
        self._changed.tenants = labels_of.keys() | self._table.tenants.keys()
        self._table.tenants = {
            name: Tenant(
                name,
                bool(self._keys.tenant),
                name in protected,
                labels=self._tenants_labels(labels, logged.tenants.get(name)) | self._cluster,
            )
            for name, labels in labels_of.items()
        }
        for _, name in self._workloads:
            if name.partition("/")[0] in self._touched_namespaces:
                self._touch(name)
        self._touched_namespaces, self._taken_off = set(), set()

    def _tenants_labels(self, of_namespaces: list[dict[str, str]], was: Tenant | None) -> dict[str, str]:
        agreed = agreed_labels(of_namespaces)
        if was is None:
            return agreed
        standing = {
            name: value
            for name, value in was.labels.items()
            if (was.id, name) not in self._taken_off
            and standing_label({one.get(name) for one in of_namespaces}, value) == value
        }
        return agreed_labels([agreed | standing])

    def _work_out(self, name: str, logged: InventoryTable, now: float) -> Deploy | None:
        namespace = self._namespaces.get(name.partition("/")[0])
        self._table.vouched_for.discard(name)
        self._timed.discard(name)
        key = next(((kind, name) for kind in WORKLOADS if (kind, name) in self._workloads), None)
        if key is None or namespace is None:
            if name in self._table.services:
                self._deleted_at[name] = now
            table = self._table
            for kept in table.services, table.instances, self._instances, self._pushes, self._rollouts:
                kept.pop(name, None)
            return None
        workload = self._workloads[key]
        release = self._release(key, logged.services.get(name), now)
        census = self._work_out_instances(key, release, now)
        if census.total() >= workload.least_pods:
            self._table.vouched_for.add(name)
        # It joins with no version. Its own is then a deploy with none to go back to, which pages if it fails.
        is_reinstalled = self._deleted_at.pop(name, None) is not None and name not in logged.services
        self._table.services[name] = Service(
            name,
            workload.group or name.partition("/")[0],
            namespace.tenant,
            (),
            "" if is_reinstalled else release.version,
            workload.depends_on,
            instances=(),
            protected=is_protected(workload.protected, namespace.protected),
            rollout=self._rollout(name, release, census, now),
            templates=release.owners,
            pool=workload.pool and f"{name.partition('/')[0]}/{workload.pool}",
            labels=workload.labels | self._cluster,
        )
        if is_reinstalled or self._instances[name].ended or name in self._rollouts:
            self._timed.add(name)
        return None if release.deployed_at is None else Deploy(release.version, release.deployed_at)

    def _release(self, key: WorkloadKey, logged: Service | None, now: float) -> WorkloadRelease:
        """If its pods show that its tag was pushed again, its template gets a new name, which is a deploy."""
        spec, revisions = self._workloads[key].spec, self._revisions_of.get(key, {})
        release, pushes = WorkloadRelease(spec, revisions, logged), self._pushes[key[1]]
        pods = [
            (revisions[revision], images)
            for revision, images in self._images_of.get(key, ())
            if release.versions.get(revision) == release.version
        ]
        numbered = ((revision.number, images) for revision, images in pods)
        pushed = pushes.find(release.version, numbered, {images for _, images in release.replaced})
        if not (pushed and logged and logged.version == release.version):
            return release
        template, running = pods[0][0].template, {images for _, images in pods}
        renamed = replace(logged, templates=template.after_push(release.owners, pushed, pushes.seen, running))
        return WorkloadRelease(spec._replace(changed_at=now), revisions, renamed)

    def _work_out_instances(self, key: WorkloadKey, release: WorkloadRelease, now: float) -> Census:
        kind, name = key
        instances = self._instances[name]
        self._table.instances[name] = instances.by_id
        pods, touched = self._pods_of.get(key, {}), self._changed.services[name]
        joined = instances.update(kind, pods, touched, release, self._table.hosts, now)
        # What a list lacks goes at once, so that the guard sees the loss.
        instances.release_ended(joined, 0 if self._relisted else self._workloads[key].spec.replicas, now)
        return instances.census

    def _rollout(self, name: str, release: WorkloadRelease, census: Census, now: float) -> Rollout | None:
        rollout, progress = release.rollout, self._rollouts.pop(name, None)
        if rollout is None or rollout.complete:
            return rollout
        if progress is None or release.deployed_at is not None:
            # What happened while nobody followed has no date, and may be long ago. So it is no progress.
            progress = Progress(release.stage(census))
        self._rollouts[name] = progress
        return release.advanced(rollout, progress, census, now)


def _needs(found: objects.WorkloadObject) -> tuple[str, ...]:
    names = found.metadata.annotations.depends_on.replace(",", " ").split()[:DEPENDENCIES_MAX]
    return tuple((n if "/" in n else f"{found.metadata.namespace}/{n}")[:NAME_CHARACTERS_MAX] for n in names)


def _set(items: dict[str, V], key: str, item: V | None) -> None:
    if item is None:
        items.pop(key, None)
    else:
        items[key] = item


def _unfile(index: dict[K, dict[str, V]], under: K, key: str) -> None:
    del index[under][key]
    if not index[under]:
        del index[under]
