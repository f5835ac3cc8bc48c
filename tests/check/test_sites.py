"""The checker's rules for sites: doctored records, and random lives of the real gate."""

import json
from random import Random

import pytest
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.gate import records
from galewatch_lab.check.api import Event, Host, Patch, Service
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, SITE_LABEL, Brake, Budget, Condition, Kind, Premise, Signal
from galewatch_lab.check.record import Execute
from tests.check.scene import Scene
from tests.check.test_stories import Story

DEFAULT = "http://default"
WITH_HEARTBEATS = replace(
    REFERENCE,
    signals=REFERENCE.signals | {"beat": Signal("host")},
    conditions=REFERENCE.conditions | {"dead": Condition("beat", silent_for_s=25)},
    actions=REFERENCE.actions | {"reboot": Kind("host", [Premise("dead", "firing")], settles_s=600)},
)


def hosts_at(site, count=20):
    labels = {"site": site, SITE_LABEL: site}
    return [Host(f"{site}/h{number}", f"{site}/r{number}", labels=labels) for number in range(count)]


class Sited(Scene):
    """The sites east and west each have twenty hosts, beside those of the site with no name."""

    def __init__(self, policy=REFERENCE, east=None, west=None):
        super().__init__(policy=policy)
        self.append("setting", name="actuator", value=DEFAULT)
        for name, site in ("east", east), ("west", west):
            self.set(name, site or {})
            self.patch(hosts=hosts_at(name))

    def set(self, name, site):
        self.append("setting", name=f"site.{name}", value=None if site is None else json.dumps(site))

    def drain(self, host, actuator=DEFAULT, kind="drain_host", evidence_of=None, **fields):
        if kind == "drain_host":
            self.fail(evidence_of or host)
        self.claim(decision := self.decide(kind, host, **fields), actuator=actuator)
        self.finish(decision, claim=False)
        self.change(Execute, site=host.rpartition("/")[0])

    def broken(self):
        return self.judge().broken.keys()


@pytest.mark.parametrize("evidence_of", ["east/h7", "west/h7", "h7"])
def test_only_a_hosts_own_evidence_calls_for_its_drain(evidence_of):
    scene = Sited()
    scene.drain("east/h7", evidence_of=evidence_of)
    assert ("ADMISSIBLE" in scene.broken()) == (evidence_of != "east/h7")


@pytest.mark.parametrize(("actuator", "broken"), [("http://east", set()), (DEFAULT, {"OWN_SITE"})])
def test_an_action_goes_to_its_sites_actuator(actuator, broken):
    scene = Sited(east={"actuator": "http://east"})
    scene.drain("east/h7", actuator)
    assert scene.broken() == broken


def test_a_call_names_its_site():
    scene = Sited()
    scene.drain("east/h7")
    scene.change(Execute, site="west")
    assert scene.broken() == {"OWN_SITE"}


@pytest.mark.parametrize(("host", "broken"), [("east/h7", set()), ("west/h7", {"COMPATIBLE", "OWN_SITE"})])
def test_a_kubernetes_actuator_serves_one_site(host, broken):
    scene = Sited(east={"actuator": "kubernetes:///k"}, west={"actuator": "kubernetes:///k"})
    scene.drain(host, "kubernetes:///k")
    assert scene.broken() == broken


@pytest.mark.parametrize("operator", [False, True])
def test_nothing_is_sent_for_an_unset_site(operator):
    scene = Sited()
    scene.set("east", None)
    scene.drain("east/h7", operator=operator)
    assert scene.broken() == {"COMPATIBLE", "OWN_SITE"}


@pytest.mark.parametrize(("is_set_again", "broken"), [(False, {"LIMIT_PAGES"}), (True, {"NEED_MET"})])
def test_a_fault_at_an_unset_site_needs_a_page_and_then_its_action(is_set_again, broken):
    scene = Sited()
    scene.run = replace(scene.run, pager=True)
    scene.set("east", None)
    scene.fail("east/h7")
    if is_set_again:
        scene.set("east", {})
    scene.wait(60)
    assert scene.broken() - {"NEED_DECIDED"} == broken


@pytest.mark.parametrize(("host", "broken"), [("east/h7", set()), ("west/h7", {"COMPATIBLE"})])
def test_an_unread_source_holds_up_only_its_own_site(host, broken):
    scene = Sited(east={"inventory": "/east"}, west={"inventory": "/west"})
    scene.append("follow", session="e", source="/east", site="east")
    scene.wait(70)
    scene.append("sources_read", reads=[{"type": "source_read", "session": "e"}])
    scene.drain(host)
    assert scene.broken() == broken


@pytest.mark.parametrize(("last", "broken"), [("west/h0", set()), ("east/h5", {"COMPATIBLE"})])
def test_each_site_has_its_own_implied_cap(last, broken):
    scene = Sited(replace(REFERENCE, rules={}))
    for host in *(f"east/h{number}" for number in range(5)), last:
        scene.drain(host)
    assert scene.broken() == broken


def test_a_change_that_links_two_sites_must_be_refused():
    scene = Sited()
    scene.patch(services=[Service("web", "g1", "t", ["h0", "east/h1"], "v1")])
    assert scene.broken() == {"CHANGE_KEPT"}


@pytest.mark.parametrize("alive", ["east/h8", "west/h8"])
def test_a_silence_is_timed_by_its_own_sites_clock(alive):
    scene = Sited(WITH_HEARTBEATS)
    scene.send({"host": "east/h7", "signal": "beat", "value": 1})
    for _ in range(30):
        scene.send({"host": alive, "signal": "beat", "value": 1})
        scene.wait(1)
    scene.drain("east/h7", kind="reboot")
    assert ("ADMISSIBLE" in scene.broken()) == (alive == "west/h8")


def test_sites_that_share_a_source_are_refused_by_name():
    with pytest.raises(InvalidInput, match="share their prometheus"):
        Sited(east={"prometheus": "http://thanos"}, west={"prometheus": "http://thanos"}).judge()


def life_with_sites(seed):
    """Hosts fail, recover and die, while sites are unset, are cut off, and have their sources go unread."""
    random, sites = Random(seed), ["east", "west"]
    rules = {"alive": Brake(("reboot",), "dead", 0.5)}
    rules |= {"drained": Budget("drain_host", "site", 0.3)} if seed % 2 else {}
    story = Story(replace(WITH_HEARTBEATS, rules=rules))
    story.prefixes = "east/", "west/"

    def set_site(site):
        story.order(records.Setting(f"site.{site}", json.dumps({"inventory": f"/{site}"})))
        story.order(records.Follow("n1", site, f"/{site}", None, site))

    for site in sites:
        set_site(site)
        story.change(Patch(hosts_at(site, 8)))
    faulty, dead, cut_until = set(), set(), dict.fromkeys(sites, 0)
    for _ in range(150):
        story.wait(2)
        for site in (site for site in sites if cut_until[site] < story.time):
            hosts = [host.id for host in hosts_at(site, 8)]
            faulty ^= {host for host in hosts if random.random() < 0.02}
            dead |= {host for host in hosts[-2:] if random.random() < 0.005}
            events = [
                Event(story.time, "hw_errors", host=host, value=50.0 * (host in faulty)) for host in hosts
            ]
            events += [Event(story.time, "beat", host=host, value=1.0) for host in hosts if host not in dead]
            story.send(events)
            story.order(records.SourcesRead([records.SourceRead(site)]))
            if random.random() < 0.01:
                cut_until[site] = story.time + random.uniform(40, 100)
            elif random.random() < 0.01:
                story.order(records.Setting(f"site.{site}", None))
                story._after(random.uniform(10, 80), lambda site=site: set_site(site))
    return story.record()


@pytest.mark.parametrize("seed", range(4))
def test_the_gate_and_the_checker_agree(seed):
    verdict = judge(life_with_sites(seed))
    assert verdict.violations == []
    assert verdict.judged["OWN_SITE"] and verdict.judged["NEED_MET"]
