"""What happens in the week. Each story says what an on-call engineer would expect of the agent."""

import itertools
import time

from experiments.instances_trial.fleet import words_of

ALL = {}
EVERY = "main", "flaky", "ha", "twin", "chart", "rules"
STATEFUL = {"kind": "StatefulSet"}
RECREATE = {"strategy": {"type": "Recreate"}}
ONE_BY_ONE = {"strategy": {"rollingUpdate": {"maxSurge": 1, "maxUnavailable": 0}}}
SPREAD = {
    "topologySpreadConstraints": [
        {
            "maxSkew": 1,
            "topologyKey": "kubernetes.io/hostname",
            "whenUnsatisfiable": "DoNotSchedule",
            "labelSelector": {"matchLabels": {"app": "web"}},
        }
    ]
}


def story(*scrapers):
    return lambda plot: ALL.setdefault(plot, scrapers or ("main",))


def partition(at):
    return STATEFUL | {"updateStrategy": {"rollingUpdate": {"partition": at}}}


# Deploys that need nothing


@story("main", "flaky", "ha")
def good(s):
    for tag in "v1-rude", "v2-cold-rude", "v3-cold":
        s.release(tag if s.scraper != "ha" else tag.replace("-cold", ""))
        s.settle()
    return [], False


@story()
def good_stateful(s):
    s.nodes(1)
    s.apply("v1-rude", 1, **STATEFUL)
    s.settle()
    s.apply("v2-cold", 1, **STATEFUL)
    s.runs("v2-cold", 1)
    return [], False


@story()
def good_waiting(s):
    """A healthy canary waits for a person, past its deadline."""
    meta = {"annotations": {"galewatch.io/progress-deadline-seconds": "40"}}
    s.begin(meta=meta, **STATEFUL)
    for at in 3, 0:
        s.apply("v2", meta=meta, **partition(at))
        time.sleep(70)
    return [], False


@story()
def good_paused(s):
    s.begin(**ONE_BY_ONE)
    s.apply("v2", progressDeadlineSeconds=40, minReadySeconds=5, **ONE_BY_ONE)
    s.has("v2", 2)
    s.kubectl("rollout pause deployment/web")
    time.sleep(70)
    s.kubectl("rollout resume deployment/web")
    s.runs("v2")
    return [], False


@story()
def one_sick_pod(s):
    """The first pod of a good rollout is sick, and the autoscaler then shrinks the service to two."""
    s.begin()
    s.apply("v2", minReadySeconds=8, **ONE_BY_ONE)
    s.has("v2", 1)
    sick = next(pod["metadata"]["uid"] for pod in s.pods() if "v2" in words_of(pod))
    s.also(lambda pod: ["bad"] * (pod["metadata"]["uid"] == sick))
    s.runs("v2")
    s.kubectl("scale deployment/web --replicas=2")
    return [], False


@story()
def sick_pod_deleted(s):
    """A person deletes a sick pod of a good deploy. Then another falls sick. Never two at once."""
    s.begin(3)
    s.apply("v2", 3)
    s.runs("v2", 3)
    first, second, _ = (pod["metadata"]["name"] for pod in s.pods())
    s.also(lambda pod: ["bad"] * (pod["metadata"]["name"] == first))
    s.settle()
    s.kubectl(f"delete pod {first} --wait=false")
    s.settle()
    s.also(lambda pod: ["bad"] * (pod["metadata"]["name"] == second))
    s.settle()
    s.kubectl("scale deployment/web --replicas=0")
    return [], False


@story("main", "ha", "chart", "rules")
def hotfix_stateful(s):
    """The fix has the bad pod's name and node."""
    s.nodes(1)
    s.begin(1, **STATEFUL)
    s.order("hold")
    s.apply("bad", 1, **STATEFUL)
    s.runs("bad", 1)
    s.settle()
    s.apply("fix-cold" if s.scraper == "main" else "fix", 1, **STATEFUL)
    time.sleep(2)
    s.order("release")
    return [], False


@story("main", "chart", "rules")
def hotfix_beside(s):
    """The fix starts on the node where the bad pod is still ending."""
    s.nodes(1)
    s.begin(1)
    s.order("hold")
    s.apply("bad-lingers", 1)
    s.runs("bad-lingers", 1)
    s.settle()
    s.apply("fix", 1)
    time.sleep(2)
    s.order("release")
    return [], False


@story("main", "chart")
def good_beside(s):
    """Old pods err as they shut down, on the nodes of the new ones."""
    s.nodes(1)
    s.apply("v1-rude-lingers", 1)
    s.settle()
    s.apply("v2", 1)
    return [], False


@story("main", "flaky", "rules")
def hotfix_slow(s):
    s.begin()
    s.order("hold")
    s.apply("bad")
    s.runs("bad")
    s.settle()
    s.apply("fix-slow", **ONE_BY_ONE)
    time.sleep(2)
    s.order("release")
    s.runs("fix-slow")
    return [], False


@story()
def person_first(s):
    s.release("v1")
    s.settle()
    s.release("bad")
    s.has("bad", 3)
    s.helm("rollback web")
    s.runs("v1")
    return [], False


# Deploys that need a rollback


@story(*EVERY)
def bad(s):
    s.begin()
    s.apply("bad")
    s.acted()
    s.runs("v1")
    s.apply("fix")
    s.runs("fix")
    return ["v1"], False


@story()
def helm_after(s):
    """A person's `helm rollback` follows the agent's, and a bad release of the configuration follows that."""
    s.release("v1")
    s.settle()
    s.release("bad")
    s.acted()
    s.runs("v1")
    s.helm("rollback web")
    s.settle()
    s.also(lambda pod: ["bad"] * ("checksum" in pod["metadata"].get("annotations", ())))
    s.release("v1", more=",podAnnotations.checksum=abc")
    s.acted(2)
    s.until(lambda: all("annotations" not in pod["metadata"] for pod in s.pods()), "the old configuration")
    s.release("fix")
    s.runs("fix")
    return ["1.16.0"] * 2, False


@story()
def undo_after(s):
    """A person's `rollout undo` comes just after the agent's rollback, and so brings the bad version back."""
    s.begin()
    s.apply("bad")
    s.acted()
    s.runs("v1")
    time.sleep(10)
    s.kubectl("rollout undo deployment/web")
    s.runs("bad")
    s.until(lambda: len(s.acts()) > 1 or s.pages(), "a second action or a page")
    return None, None


@story("main", "flaky")
def overlapping(s):
    s.begin(6)
    s.apply("v2", 6, minReadySeconds=20, **ONE_BY_ONE)
    s.has("v2", 2)
    s.apply("bad", 6)
    s.acted()
    s.runs("v1", 6)
    return ["v1"], False


@story()
def bad_on_bad(s):
    """The second bad release comes before the first has had three scrapes."""
    s.begin()
    s.apply("bad-1")
    s.runs("bad-1")
    time.sleep(1.5 * s.week.scrape_s)
    s.apply("bad-2")
    s.acted()
    s.runs("v1")
    return ["v1"], False


@story()
def bad_fix(s):
    """A held bad release, and then a fix that fails too, once the bad pods have all gone."""
    s.begin()
    s.order("hold")
    s.apply("bad-1")
    s.runs("bad-1")
    s.settle()
    s.kubectl("scale deployment/web --replicas=0")
    time.sleep(5)
    s.apply("bad-2")
    time.sleep(2)
    s.order("release")
    s.acted()
    s.runs("v1")
    return ["v1"], False


@story()
def crashed_then_bad(s):
    """The release before had become ready, and then crashed for good."""
    s.begin()
    s.apply("v2-dies")
    s.runs("v2-dies")
    time.sleep(75)
    s.apply("bad")
    s.acted()
    return ["v1"], None


@story()
def undone_then_bad(s):
    """A person undoes a release for reasons of their own. The next rollback must not restore it."""
    s.begin()
    s.apply("v2")
    s.runs("v2")
    s.settle()
    s.kubectl("rollout undo deployment/web")
    time.sleep(1)
    s.apply("bad")
    s.acted()
    s.runs("v1")
    return ["v1"], False


@story()
def restarted(s):
    s.begin()
    s.kubectl("rollout restart deployment/web")
    s.settle()
    s.apply("bad")
    s.has("bad", 2)
    s.kubectl("rollout restart deployment/web")
    s.acted()
    s.runs("v1")
    return ["v1"], False


@story()
def scaled_by_errors(s):
    """An autoscaler answers the bad release with ever more pods."""
    s.begin()
    s.apply("bad")
    for replicas in 6, 10, 16, 24:
        time.sleep(12)
        s.kubectl(f"scale deployment/web --replicas={replicas}")
    s.runs("v1", 24)
    return ["v1"], False


@story()
def from_zero(s):
    s.begin()
    s.apply("v1", 0)
    time.sleep(20)
    s.apply("v2-missing", 0)
    time.sleep(5)
    s.apply("bad", 0)
    time.sleep(20)
    s.kubectl("scale deployment/web --replicas=3")
    s.acted()
    s.runs("v1", 3)
    return ["v1"], False


@story()
def canary_beside(s):
    s.begin()
    s.apply("v1", 1, name="web-canary")
    s.settle()
    s.apply("bad", 1, name="web-canary")
    s.acted()
    s.runs("v1", 5)
    return ["v1"], False


@story("main", "chart", "rules")
def stateful_single(s):
    s.nodes(1)
    s.begin(1, **STATEFUL)
    s.apply("bad", 1, **STATEFUL)
    s.acted()
    s.runs("v1", 1)
    time.sleep(20)
    s.apply("fix", 1, **STATEFUL)
    s.runs("fix", 1)
    return ["v1"], False


@story()
def stateful_parallel(s):
    parallel = STATEFUL | {"podManagementPolicy": "Parallel"}
    s.begin(3, **parallel)
    s.apply("bad", 3, **parallel)
    s.kubectl("scale statefulset/web --replicas=6")
    s.acted()
    s.runs("v1", 6)
    return ["v1"], False


@story()
def fix_fails_too(s):
    """A second bad release comes during the first one's rollback."""
    s.begin()
    s.apply("bad-1")
    s.acted()
    time.sleep(2)
    s.apply("bad-2")
    s.acted(2)
    s.runs("v1")
    return ["v1"] * 2, None


@story()
def paused_for_long(s):
    s.begin(6)
    s.apply("bad", 6)
    s.has("bad", 2)
    s.kubectl("rollout pause deployment/web")
    s.paged()
    time.sleep(100)
    s.kubectl("rollout resume deployment/web")
    s.runs("v1", 6)
    return None, True


@story()
def paused_edit(s):
    """A fix is applied to a paused, bad rollout, which is then resumed."""
    s.begin(6, **ONE_BY_ONE)
    s.apply("bad", 6, minReadySeconds=20, **ONE_BY_ONE)
    s.has("bad", 1)
    s.kubectl("rollout pause deployment/web")
    s.apply("fix", 6, **ONE_BY_ONE)
    time.sleep(20)
    s.kubectl("rollout resume deployment/web")
    s.runs("fix", 6)
    return [], False


@story()
def undone_twice(s):
    """Two releases fail in turn, and a person goes straight back to the one before the last good one."""
    s.begin()
    s.apply("v2")
    s.runs("v2")
    s.settle()
    s.order("hold")
    s.apply("bad")
    s.runs("bad")
    s.settle()
    s.kubectl("rollout undo deployment/web --to-revision=1")
    time.sleep(2)
    s.order("release")
    s.runs("v1")
    return [], False


@story("main", "ha")
def stateful_canary(s):
    s.begin(5, **STATEFUL)
    s.apply("bad", 5, **partition(3))
    s.acted()
    s.runs("v1", 5)
    return ["v1"], False


@story()
def stateful_config(s):
    s.begin(1, **STATEFUL)
    s.apply("v1", 1, mode="bad unready", **STATEFUL)
    s.acted()
    s.until(lambda: [words_of(pod) for pod in s.pods()] == [{"v1", "usual"}], "the old setting")
    return ["v1"], False


@story()
def late(s):
    s.begin()
    s.apply("v2-late")
    s.acted()
    s.runs("v1")
    return ["v1"], False


@story("main", "ha")
def flapping(s):
    s.begin()
    s.apply("bad-flap")
    s.heard()
    return None, None


@story()
def replaced_fast(s):
    """Every pod fails its requests, and is evicted before its third scrape."""
    s.begin()
    s.apply(f"bad-oom{2 * s.week.scrape_s + 2}")
    s.heard()
    return None, None


@story()
def replaced_in_turn(s):
    """Every pod fails its requests and is evicted soon after it fires, each at a time of its own."""
    s.begin(6)
    s.apply(f"bad-oom{4 * s.week.scrape_s + 6}", 6, minReadySeconds=1, **ONE_BY_ONE)
    s.heard()
    return None, None


@story()
def replaced_single(s):
    s.begin(1)
    s.apply(f"bad-oom{4 * s.week.scrape_s + 6}", 1)
    s.heard()
    return None, None


@story()
def crashes_later(s):
    """The rollout completes. Within a minute every pod has crashed for good."""
    s.begin()
    s.apply("v2-dies")
    time.sleep(45)
    s.heard()
    return None, None


@story()
def drain_meets_rollback(s):
    node, *_ = s.nodes(4)
    s.begin()
    s.apply("bad")
    s.reads(node, 50)
    s.acted(2)
    s.runs("v1")
    assert sorted(s.acts()) == ["drain", "v1"], "expected one of each"
    return None, False


# Deploys that need a person


@story("main", "flaky")
def lone_canary(s):
    s.begin(5, **STATEFUL)
    s.apply("bad", 5, **partition(4))
    s.paged()
    return [], True


@story()
def lone_flapping(s):
    s.begin(5, **STATEFUL)
    s.apply("bad-flap", 5, **partition(4))
    s.paged()
    return [], True


@story()
def single_stuck(s):
    s.begin(1)
    s.apply("bad-unready", 1)
    s.heard()
    return None, None


@story()
def paused_bad(s):
    s.begin(6)
    s.apply("bad", 6)
    s.has("bad", 2)
    s.kubectl("rollout pause deployment/web")
    s.paged()
    s.kubectl("rollout resume deployment/web")
    s.runs("v1", 6)
    return None, True


@story()
def stuck_twice(s):
    s.begin()
    s.apply("v2-crash", progressDeadlineSeconds=20)
    s.paged()
    s.apply("v3-idle-unready", progressDeadlineSeconds=20)
    s.until(lambda: any("v3-idle" in page for page in s.pages()), "a second page")
    return [], True


@story()
def stuck_stateful(s):
    meta = {"annotations": {"galewatch.io/progress-deadline-seconds": "40"}}
    s.begin(meta=meta, **STATEFUL)
    s.apply("v2-crash", meta=meta, **partition(3))
    s.paged()
    return [], True


@story()
def stuck_again(s):
    """A stuck release is undone by a person, and later tried again."""
    s.begin()
    s.apply("v2-missing", progressDeadlineSeconds=20)
    s.paged()
    s.kubectl("rollout undo deployment/web")
    s.runs("v1")
    time.sleep(15)
    before = len(s.pages())
    s.apply("v2-crash", progressDeadlineSeconds=20)
    s.until(lambda: len(s.pages()) > before and any("v2-crash" in page for page in s.pages()), "another page")
    return [], True


@story()
def recreate_back(s):
    """A person goes back to an image that can no longer be pulled, and nothing runs."""
    s.begin(progressDeadlineSeconds=30, **RECREATE)
    s.apply("v2", progressDeadlineSeconds=30, **RECREATE)
    s.runs("v2")
    s.also(lambda pod: ["missing"] * ("v1" in words_of(pod)))
    s.kubectl("rollout undo deployment/web")
    s.paged()
    return [], True


@story()
def stuck_and_scaled(s):
    """An autoscaler keeps changing the size of a rollout whose new pods never start."""
    s.begin(8)
    s.apply("v2-crash", 8, progressDeadlineSeconds=40)
    for replicas in (10, 8, 12, 9) * 2:
        time.sleep(20)
        s.kubectl(f"scale deployment/web --replicas={replicas}")
    assert s.pages(), "no page in four times its deadline"
    return [], True


@story()
def stuck_and_flapping(s):
    """The new pods are ready for a while after each start, and never for long enough."""
    s.begin()
    s.apply("v2-flap", minReadySeconds=30, progressDeadlineSeconds=50)
    s.paged()
    return [], True


@story()
def on_delete(s):
    manual = STATEFUL | {"updateStrategy": {"type": "OnDelete"}}
    s.begin(3, **manual)
    s.apply("bad", 3, **manual)
    s.kubectl("delete pod web-0 web-1 --wait=false")
    s.paged()
    return None, True


@story()
def no_history(s):
    s.begin(revisionHistoryLimit=0)
    s.apply("bad", revisionHistoryLimit=0)
    s.until(
        lambda: s.pages() or (s.acts() and all("v1" in words_of(p) for p in s.pods())), "a page or a cure"
    )
    return None, None


@story()
def no_way_back(s):
    """The bad release migrated the schema, so that the old version fails too."""
    s.begin()
    s.apply("v2")
    s.runs("v2")
    s.also(lambda _: ["bad"])
    s.paged()
    return ["v1"], True


@story()
def undo_fails(s):
    s.begin()
    s.apply("v2")
    s.runs("v2")
    s.settle()
    s.also(lambda pod: ["bad"] * ("v1" in words_of(pod)))
    s.kubectl("rollout undo deployment/web")
    s.paged()
    return [], True


@story()
def cannot_pull_back(s):
    """The old image has gone from the registry."""
    s.begin(**RECREATE)
    s.apply("bad", progressDeadlineSeconds=40, **RECREATE)
    s.has("bad", 4)
    s.also(lambda pod: ["missing"] * ("v1" in words_of(pod)))
    s.paged()
    return ["v1"], True


@story()
def reinstalled(s):
    """The deployer deletes the workload and creates it anew, as `kubectl replace --force` does."""
    s.begin()
    s.kubectl("delete deployment/web")
    s.apply("bad")
    s.heard()
    return None, None


@story()
def guarded(s):
    meta = {"labels": {"galewatch.io/protected": "true"}}
    s.begin(meta=meta)
    s.apply("bad", meta=meta)
    s.paged()
    return [], True


# Hosts


def drained(s, count=3):
    """A service on so many nodes, the first of which is faulty and has been drained."""
    node, *_ = s.nodes(count)
    s.begin(count, pod=SPREAD)
    s.reads(node, 50)
    s.acted()
    s.until(
        lambda: all(pod["spec"].get("nodeName") != node for pod in s.fleet.within(s.name)), "the evictions"
    )
    return node


@story(*EVERY)
def faulty(s):
    node = drained(s)
    time.sleep(90)
    assert s.acts() == ["drain"], "undrained while faulty"
    s.reads(node, 0)
    s.acted(2)
    return ["drain", "undrain"], False


@story("main", "ha", "twin")
def blips(s):
    """Errors that last for less than two scrapes."""
    (node,) = s.nodes(1)
    s.reads(node, lambda: 50 * (time.time() % (6.3 * s.week.scrape_s) < 1.8 * s.week.scrape_s))
    time.sleep(120)
    return [], False


@story("main", "ha")
def scrapes_fail(s):
    (node,) = s.nodes(1)
    s.settle()
    s.reads(node, lambda: 50 if time.time() // s.week.scrape_s % 2 else None)
    s.acted()
    s.reads(node, None)
    time.sleep(50)
    s.reads(node, 0)
    s.acted(2)
    return ["drain", "undrain"], False


@story("main", "ha", "flaky")
def rebooted(s):
    """The exporter comes back as another pod."""
    node = drained(s)
    s.fleet.dead.add(node)
    s.fleet.set_ready(node, False)
    time.sleep(30)
    s.kubectl(f"label node {node} exporter=2")
    s.reads(node, 0)
    s.fleet.dead.remove(node)
    s.fleet.set_ready(node, True)
    s.acted(2)
    return ["drain", "undrain"], False


@story()
def dies_drained(s):
    node = drained(s)
    s.fleet.dead.add(node)
    s.fleet.set_ready(node, False)
    s.paged()
    return ["drain"], True


@story()
def uncordoned(s):
    node = drained(s)
    time.sleep(5)
    s.kubectl(f"uncordon {node}")
    s.paged()
    return ["drain"], True


@story()
def repaired_by_hand(s):
    """A person repairs and uncordons it. It later fails again."""
    node = drained(s)
    s.reads(node, 0)
    s.kubectl(f"uncordon {node}")
    time.sleep(40 + s.settle_s)
    assert not s.pages(), "paged for a host that had been repaired"
    s.reads(node, 50)
    s.until(lambda: s.acts().count("drain") == 2, "a second drain")
    return None, False


@story()
def reborn(s):
    """The drained node is deleted, and registers again under its name, still faulty."""
    node = drained(s)
    s.kubectl(f"delete node {node}")
    time.sleep(15)
    s.nodes(1)
    s.acted(2)
    return ["drain"] * 2, True


@story()
def scaled_nodes(s):
    old = s.nodes(3)
    s.begin(6)
    s.apply("v2", 6)
    s.nodes(3, first=3)
    for node in old:
        time.sleep(12)
        s.kubectl(f"cordon {node}")
        s.kubectl(f"delete pods --field-selector=spec.nodeName={node} --wait=false")
        s.fleet.dead.add(node)
        s.kubectl(f"delete node {node}")
    return [], False


@story()
def spot_reclaimed(s):
    """Two nodes of three die just after a good deploy, and stay listed for minutes."""
    nodes = s.nodes(3)
    s.begin(3, pod=SPREAD)
    s.apply("v2", 3)
    s.runs("v2", 3)
    s.settle()
    s.fleet.dead.update(nodes[:2])
    time.sleep(40)
    for node in nodes[:2]:
        s.fleet.set_ready(node, False)
    return [], False


@story()
def born_faulty(s):
    s.reads(f"{s.name}-n0", 50)
    s.nodes(1)
    s.acted()
    return ["drain"], False


@story()
def only_replica(s):
    (node,) = s.nodes(1)
    s.begin(1)
    s.reads(node, 50)
    s.paged()
    assert not s.acts(), "drained the only replica"
    s.nodes(1, first=1)
    s.kubectl("scale deployment/web --replicas=3")
    s.acted()
    return ["drain"], True


@story()
def both_faulty(s):
    nodes = s.nodes(2)
    s.begin(2, pod=SPREAD)
    for node in nodes:
        s.reads(node, 50)
    s.paged()
    return ["drain"], True


@story()
def other_is_dead(s):
    """The other replica's node has stopped answering, and Kubernetes takes 50 s to notice."""
    first, second = s.nodes(2)
    s.begin(2, pod=SPREAD)
    s.fleet.dead.add(second)
    s.reads(first, 50)
    time.sleep(50)
    s.fleet.set_ready(second, False)
    s.paged()
    return [], True


@story()
def other_is_cordoned(s):
    """The only ready replica is on the faulty node, since a person is draining the other."""
    first, second = s.nodes(2)
    s.begin(2, pod=SPREAD)
    s.kubectl(f"drain {second} --skip-wait-for-delete-timeout=1")
    s.reads(first, 50)
    s.paged()
    return [], True


@story()
def budgeted(s):
    """A disruption budget lets no pod go."""
    node, *_ = s.nodes(3)
    s.begin(3, pod=SPREAD)
    s.kubectl("create pdb web --selector=app=web --min-available=3")
    s.reads(node, 50)
    s.paged()
    return ["drain"], True


@story()
def scratch_space(s):
    node, *_ = s.nodes(2)
    s.begin(2, pod=SPREAD | {"volumes": [{"name": "tmp", "emptyDir": {}}]})
    s.reads(node, 50)
    s.paged()
    return None, True


@story()
def hold_forgotten(s):
    """A faulty node is held, and then deleted."""
    (node,) = s.nodes(1)
    s.settle()
    s.order("hold", node)
    s.reads(node, 50)
    s.settle()
    s.kubectl(f"delete node {node}")
    return [], False


@story()
def cordoned_first(s):
    (node,) = s.nodes(1)
    s.kubectl(f"cordon {node}")
    s.reads(node, 50)
    s.acted()
    s.reads(node, 0)
    s.acted(2)
    time.sleep(5)
    assert s.plane.is_cordoned(node), "lifted a person's cordon"
    return ["drain", "undrain"], False


@story()
def drain_outlives_peer(s):
    """While a budget holds the drain back, the other replica's node dies, and then the budget is deleted."""
    first, second = s.nodes(2)
    s.begin(2, pod=SPREAD)
    s.kubectl("create pdb web --selector=app=web --min-available=2")
    s.reads(first, 50)
    s.acted()
    s.fleet.dead.add(second)
    s.fleet.set_ready(second, False)
    time.sleep(15)
    s.kubectl("delete pdb web")
    time.sleep(30)
    assert any(pod["spec"].get("nodeName") == first for pod in s.pods()), "evicted the last ready pod"
    return None, True


@story()
def control_node(s):
    (node,) = s.nodes(1, **{"node-role.kubernetes.io/control-plane": ""})
    s.reads(node, 50)
    s.paged()
    return [], True


@story()
def flickering(s):
    """A faulty node goes in and out of Ready, while its exporter answers."""
    node, *_ = s.nodes(3)
    s.begin(3, pod=SPREAD)
    s.reads(node, 50)
    for ready in itertools.islice(itertools.cycle((False, True)), 8):
        s.fleet.set_ready(node, ready)
        time.sleep(7)
    return ["drain"], False
