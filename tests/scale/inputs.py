"""Inputs of any size, for a gate and one replica. Each sets a scene, yields, and gives its input."""

import copy

from msgspec.structs import replace

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.evidence.event import Event
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import records
from galewatch.policy.inventory import Host, Instance, Inventory, Patch, Removed, Service, Tenant, Update
from galewatch.policy.parse import default_policy_text, parse_policy

GOOD, BAD = 0.001, 0.5
INPUTS = {}


def sized(scene):
    INPUTS[scene.__name__] = scene
    return scene


class Wide(Rehearsal):
    """It has so many hosts, and the service `web` has a healthy pod on each, or all on one."""

    def __init__(self, width, is_listed=True, hosts=None):
        self.hosts = [Host(f"h{number}", f"r{number % 5}") for number in range(hosts or width)]
        self.width, self._is_patched = width, False
        self.pods = self.new_pods("v1") if is_listed else [Instance("", host.id) for host in self.hosts]
        names = tuple(host.id for host in self.hosts)
        self.web = Service("web", "g", "t", names, "v1", instances=tuple(self.pods) if is_listed else None)
        inventory = Inventory(self.hosts, [Tenant("t")], [self.web])
        super().__init__(parse_policy(default_policy_text()), inventory, 1_800_000_000.0)
        self._replicas, self.series = {"n1": self._replicas["n1"]}, self._index_now()
        for _ in range(3):
            self.scrape(self.pods)

    def new_pods(self, version, name=""):
        hosts = self.hosts
        return [
            Instance(f"{name or version}-{k}", hosts[k % len(hosts)].id, version) for k in range(self.width)
        ]

    def take(self, events):
        self.send(events)
        self.run_until(self.time + 1)
        if self._is_patched:
            self._is_patched, self.series = False, self._index_now()

    def _index_now(self):
        """As a gateway's, which has heard of the patches so far."""
        world = self._gate.world
        return SeriesIndex(copy.deepcopy(world.catalog), world.policy.signals)

    def samples(self, pods, value=GOOD, age_s=0.0):
        ts = self.time - age_s
        return [
            Event(ts, "error_rate", "web", pod.host, value=value, instance=pod.id or None) for pod in pods
        ]

    def scrape(self, pods, value=GOOD, age_s=0.0):
        self.take(self.samples(pods, value, age_s))

    def patch(self, **parts):
        self._is_patched = True
        self._record(records.Change(records.pack_patch(Patch(**parts))))

    def update(self, add=(), remove=(), **fields):
        self.patch(updates=[Update("web", tuple(add), tuple(pod.id for pod in remove), **fields)])

    def notices(self, versions):
        first = self.time - 0.9
        self.take(
            [
                Event(first + at / len(versions) / 2, "deploy", "web", text=version)
                for at, version in enumerate(versions)
            ]
        )

    def switch(self):
        """Deploys v2 to new pods, all at once."""
        self.notices(["v2"])
        self.update(new := self.new_pods("v2"), self.pods, version="v2")
        self.take([])
        return new


@sized
def scrapes(size):
    wide = Wide(size)
    yield
    wide.scrape(wide.pods)


@sized
def a_scale_in_whose_pods_go_on_reporting(size):
    wide = Wide(size)
    yield
    wide.update(remove=wide.pods[size // 3 :])
    wide.take([])
    wide.scrape(wide.pods)


@sized
def a_scale_in_and_its_last_samples(size):
    wide = Wide(size)
    yield
    wide.update(remove=wide.pods[size // 3 :])
    wide.scrape(wide.pods, age_s=0.5)


@sized
def a_switch_and_the_old_pods_last_samples(size):
    wide = Wide(size)
    yield
    wide.switch()
    wide.scrape(wide.pods, age_s=2.5)


@sized
def old_pods_last_samples_among_failing_new_ones(size):
    new = (wide := Wide(size)).switch()
    wide.scrape(new, BAD)
    wide.scrape(new, BAD)
    yield
    pairs = zip(wide.samples(wide.pods, age_s=4.5), wide.samples(new, BAD), strict=True)
    wide.take([event for pair in pairs for event in pair])


@sized
def errors_after_a_scale_in(size):
    wide = Wide(size)
    wide.update(remove=wide.pods[size // 2 :])
    yield
    for _ in range(4):
        wide.scrape(wide.pods[: size // 2], BAD)


@sized
def a_bad_deploy_of_pods_on_one_host(size):
    wide = Wide(size, hosts=1)
    yield
    new = wide.switch()
    for _ in range(5):
        wide.scrape(new, BAD)


@sized
def a_bad_deploy_to_hosts_that_change(size):
    wide = Wide(size, is_listed=False)
    wide.patch(services=[replace(wide.web, hosts=wide.web.hosts[: size // 2])])
    yield
    wide.notices(["v2"])
    wide.patch(services=[replace(wide.web, hosts=wide.web.hosts[size // 4 :])])
    for _ in range(5):
        wide.scrape(wide.pods, BAD)


@sized
def a_rollout_of_one_pod_at_a_time(size):
    (wide := Wide(size)).notices(["v2"])
    yield
    for old, new in zip(wide.pods, wide.new_pods("v2"), strict=True):
        wide.update([new], [old])
    wide.take([])


@sized
def a_rollout_whose_patches_lag_its_samples(size):
    (wide := Wide(size)).notices(["v2"])
    yield
    for old, new in zip(wide.pods, wide.new_pods("v2"), strict=True):
        wide.send(wide.samples([new]))
        wide.update([new], [old])
        wide.send(wide.samples([old], age_s=0.5))
    wide.take([])


@sized
def pods_that_move_one_at_a_time(size):
    wide = Wide(size)
    yield
    for old, new in zip(wide.pods, wide.new_pods("v1", "moved"), strict=True):
        wide.update([new], [old])
    wide.take([])


@sized
def pods_that_are_not_listed(size):
    wide = Wide(size)
    yield
    for _ in range(3):
        wide.scrape(wide.new_pods("v2"), BAD)


@sized
def pods_that_cease_to_be_ready_one_at_a_time(size):
    (wide := Wide(size)).notices(["v1"])
    yield
    for pod in wide.pods:
        wide.update([replace(pod, ready=False)])
    wide.take([])


@sized
def notices_of_new_versions(size):
    wide = Wide(5)
    yield
    wide.notices([f"v{number + 2}" for number in range(size)])


@sized
def notices_of_new_versions_for_as_many_hosts(size):
    wide = Wide(size, is_listed=False)
    yield
    wide.notices([f"v{number + 2}" for number in range(size)])


@sized
def a_notice_from_each_pod(size):
    wide = Wide(size)
    yield
    wide.notices(["v2"] * size)


@sized
def a_repeated_notice_from_each_host(size):
    wide = Wide(size, is_listed=False)
    for _ in range(3):
        wide.notices(["v1"])
    yield
    wide.notices(["v1"] * size)


@sized
def a_repeated_notice_from_each_pod_after_a_switch(size):
    (wide := Wide(size)).switch()
    for _ in range(3):
        wide.notices(["v2"])
    yield
    wide.notices(["v2"] * size)


@sized
def facts_of_many_hosts(size):
    wide = Wide(size)
    yield
    wide.take([Event(wide.time, "burn_in", host=host.id, value=1) for host in wide.hosts])


@sized
def facts_of_one_host_under_many_labels(size):
    wide = Wide(5)
    yield
    wide.take([Event(wide.time, "burn_in", host="h0", value=1, labels={"k": str(k)}) for k in range(size)])


@sized
def faults_of_one_host_under_many_labels(size):
    wide = Wide(5)
    yield
    for _ in range(3):
        wide.take(
            [Event(wide.time, "hw_errors", host="h0", value=50, labels={"k": str(k)}) for k in range(size)]
        )


@sized
def faults_of_all_hosts(size):
    wide = Wide(size)
    yield
    for _ in range(5):
        wide.take([Event(wide.time, "hw_errors", host=host.id, value=50) for host in wide.hosts])


@sized
def a_patch_of_each_hosts_labels(size):
    wide = Wide(size)
    yield
    for host in wide.hosts:
        wide.patch(hosts=[replace(host, labels={"role": host.id})])
    wide.take([])


@sized
def hosts_that_cease_to_be_ready_one_at_a_time(size):
    (wide := Wide(size)).notices(["v1"])
    yield
    for host in wide.hosts:
        wide.patch(hosts=[replace(host, ready=False)])
    wide.take([])


@sized
def a_patch_of_many_services(size):
    wide = Wide(5)
    yield
    wide.patch(services=[Service(f"s{k}", "g", "t", ("h0", "h1"), "v1", ("web",)) for k in range(size)])
    wide.take([])


@sized
def all_pods_moving_twice(size):
    wide = Wide(size)
    wide.update(moved := wide.new_pods("v1", "moved"), wide.pods)
    wide.scrape(moved)
    yield
    wide.update(wide.new_pods("v1", "again"), moved)
    wide.take([])


@sized
def pods_that_pass_on_their_addresses_one_at_a_time(size):
    wide = Wide(size)
    wide.update([replace(pod, aliases=(f"ip{k}",)) for k, pod in enumerate(wide.pods)])
    wide.notices(["v2"])
    wide.update(remove=wide.pods[1:])
    yield
    for k, pod in enumerate(wide.new_pods("v2")):
        wide.update([replace(pod, aliases=(f"ip{k}",))])
    wide.take([])


@sized
def a_failing_rollout_of_one_pod_at_a_time(size):
    wide = Wide(size)
    for _ in range(3):
        wide.scrape(wide.pods, BAD)
    wide.notices(["v2"])
    yield
    for old, new in zip(wide.pods, wide.new_pods("v2"), strict=True):
        wide.update([new], [old])
    wide.take([])


@sized
def versions_changed_in_place_one_pod_at_a_time(size):
    (wide := Wide(size)).notices(["v2"])
    yield
    for pod in wide.pods:
        wide.update([replace(pod, version="v2")])
    wide.take([])


@sized
def unready_pods_whose_hosts_go_down_one_at_a_time(size):
    (wide := Wide(size)).notices(["v1"])
    wide.notices(["v2"])
    wide.update([replace(pod, version="v2") for pod in wide.pods], version="v2")
    wide.update([replace(pod, version="v2", ready=False) for pod in wide.pods])
    yield
    for host in wide.hosts[1:]:
        wide.patch(hosts=[replace(host, ready=False)])
    wide.take([])


@sized
def a_failing_service_whose_pods_each_send_a_notice(size):
    wide = Wide(size)
    for _ in range(5):
        wide.scrape(wide.pods, BAD)
        wide.notices(["v1"])
    yield
    for number in range(size):
        wide.send([Event(wide.time - 0.5 + number / size / 2, "deploy", "web", text="v1")])
    wide.take([])


@sized
def notices_without_versions(size):
    wide = Wide(size)
    yield
    wide.notices([None] * size)


@sized
def notices_of_services_that_are_not_listed(size):
    wide = Wide(5)
    yield
    wide.take([Event(wide.time, "deploy", f"s{k}", text="v2") for k in range(size)])
    wide.patch(services=[Service(f"s{k}", "g", "t", ("h0", "h1"), "v1") for k in range(size)])
    wide.take([])


@sized
def facts_of_hosts_that_join_one_at_a_time(size):
    wide = Wide(5)
    yield
    wide.take([Event(wide.time, "burn_in", host=f"new{k}", value=1) for k in range(size)])
    for k in range(size):
        wide.patch(hosts=[Host(f"new{k}", "r0")])
    wide.take([])


@sized
def services_that_leave_one_at_a_time(size):
    wide = Wide(5)
    wide.patch(services=[Service(f"s{k}", "g", "t", ("h0", "h1"), "v1", ("web",)) for k in range(size)])
    wide.take([])
    yield
    for k in range(size):
        wide.patch(remove=Removed(services=[f"s{k}"]))
    wide.take([])


@sized
def a_bad_deploy_of_many_services(size):
    wide, names = Wide(5), [f"s{k}" for k in range(size)]
    wide.patch(services=[Service(name, "g", "t", ("h0",), "v1", ("web",)) for name in names])
    wide.take([])
    yield
    wide.take([Event(wide.time, "deploy", name, text="v2") for name in names])
    for _ in range(4):
        wide.take([Event(wide.time, "error_rate", name, "h0", value=BAD) for name in names])
