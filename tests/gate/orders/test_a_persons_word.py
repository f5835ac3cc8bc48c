"""Whatever else happens, each restraint stands until its own end, and binds just what a plain model says."""

import json
import math
import random
from typing import NamedTuple

import pytest

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.policy.inventory import parse_patch
from galewatch.policy.sites.patches import with_whole_ids
from galewatch.policy.world import Need
from tests.gate.incidents.racks import RACKS, RackRig, host_entry

POLICY = """format: 1
signals: {hw_errors: {of: host}, unit_failed: {of: host}, probe: {of: instance}}
conditions:
  faulty: {signal: hw_errors, fires: {above: 10}, clears: {below: 1}}
  down: {signal: unit_failed, fires: {above: 10}, clears: {below: 1}}
actions:
  drain: {target: host, verb: drain_host, when: [{condition: faulty, is: firing}]}
  evacuate: {target: host, verb: drain_host, when: [{condition: down, is: firing}]}
  NAME: {target: host, stays_in_service: true, when: [{condition: down, is: firing}]}
"""
TEAMS = {"root": None, "bob": None, "dee": "db", "wes": "web"}
"""Each person, and the team to which their token is limited."""
EAST = ["east/a0", "east/a7"]
WATCHED = ["a0", "a1", "a7", "b0", *EAST]


class Word(NamedTuple):
    author: str
    what: str
    """A host, a selector, or `incident`."""
    kind: str | None
    is_veto: bool = False


class Story:
    def __init__(self, seed):
        self.rng, self.name, self.ends = random.Random(seed), "poke", dict[Word, float]()
        self.rig = rig = RackRig(POLICY.replace("NAME", self.name).encode())
        rig.record(records.Setting("site.east", "{}"))
        self.teams = {host: host_entry(host.removeprefix("east/"))["labels"]["team"] for host in WATCHED}
        for host in EAST:
            self.list_host(host)
        rig.record(records.SetMode("drain", "approve", 86_400))
        rig.ail("hw_errors", *RACKS["a"][1:])

    def list_host(self, host):
        site, _, name = host.rpartition("/")
        patch = parse_patch(json.dumps({"hosts": [host_entry(name, team=self.teams[host])]}).encode())
        assert not self.rig.record(records.Change(records.pack_patch(with_whole_ids(patch, site)))).error

    def order(self, word, held, **more):
        where = {"target": word.what}
        if word.what not in WATCHED:
            where = {"target": ""} | (
                {"incident": 1} if word.what == "incident" else {"select": (word.what,)}
            )
        scope = (team := TEAMS[word.author]) and ((f"team={team}",),)
        return self.rig.record(
            records.Hold("host", held=held, kind=word.kind, author=word.author, scope=scope, **where, **more)
        )

    def covers(self, word, host):
        if word.what in WATCHED:
            return word.what == host
        is_named = {
            "incident": host in self.rig.members(),
            "rack=a": host[0] == "a",
            "site=east": host in EAST,
        }
        return is_named[word.what] and TEAMS[word.author] in (None, self.teams[host])

    def hold(self):
        rng = self.rng
        what = rng.choice(["a0", "a7", "east/a0", "incident", "rack=a", "site=east"])
        word = Word(rng.choice(list(TEAMS)), what, rng.choice([None, self.name, self.name, "drain"]))
        if rng.random() < 0.5 and self.ends:
            word = rng.choice(list(self.ends))._replace(author=word.author, kind=None, is_veto=False)
        seconds = rng.choice([None, None, 5, 50])
        is_allowed = word.what not in WATCHED or TEAMS[word.author] in (None, self.teams[word.what])
        assert (self.order(word, True, expires_s=seconds).error is None) == is_allowed
        if is_allowed:
            self.ends[word] = self.rig.time + (seconds or math.inf)

    def release(self):
        if self.ends:
            word = self.rng.choice(list(self.ends))
            assert self.order(word, False).error is None
            self.ends = {other: end for other, end in self.ends.items() if other[:3] != word[:3]}

    def cancel(self):
        self.rig.scrape()
        self.rig.vote_for_all()
        if waiting := [act for act in self.rig.live.values() if act.target in WATCHED]:
            act = self.rng.choice(waiting)
            assert not self.rig.record(records.Approve(act.id, False, author="bob")).error
            self.ends[Word("bob", act.target, "drain", is_veto=True)] = math.inf

    def recover(self):
        self.rig.cure(host := self.rng.choice(["a1", "a7"]))
        self.rig.ail("hw_errors", host)
        self.ends.pop(Word("bob", host, "drain", is_veto=True), None)

    def give_away(self):
        self.teams[host := self.rng.choice(WATCHED)] = self.rng.choice(["db", "web"])
        self.list_host(host)

    def rename(self):
        orphans = [word for word in self.ends if word.kind == self.name]
        is_safe = all(self.ends.get(word._replace(kind=None), 0) >= self.ends[word] for word in orphans)
        name = "prod" if self.name == "poke" else "poke"
        assert (self.rig.configure(POLICY.replace("NAME", name).encode()).error is None) == is_safe
        if is_safe:
            self.name, self.ends = name, {word: end for word, end in self.ends.items() if word not in orphans}

    def wait(self):
        self.rig.scrape(self.rng.choice([3, 13]))

    def restart(self):
        self.rig.gate = Gate(self.rig.gate.checkpoint())

    def check(self):
        rig = self.rig
        rig.wait(0.01)
        self.ends = {word: end for word, end in self.ends.items() if end > rig.time}
        standing = [
            Word(hold.author, hold.target or "".join(hold.select or ["incident"]), hold.kind, hold.is_veto)
            for hold in rig.gate.memory.controls.all_holds
        ]
        assert sorted(standing, key=repr) == sorted(self.ends, key=repr)
        for host in WATCHED:
            words = [word for word in self.ends if self.covers(word, host)]
            for kind in "drain", "evacuate", self.name:
                is_bound = any(w.kind in (None, kind) or (w.is_veto and kind == "evacuate") for w in words)
                block = rig.decider_for(host).rules.objection(Need(kind, host), False)
                assert bool(block) == is_bound, (host, kind)
        is_whole = any(word[1:3] == ("incident", None) and not TEAMS[word.author] for word in self.ends)
        assert rig.incidents(id=1)[0].held == is_whole


@pytest.mark.parametrize("seed", range(8))
def test_a_restraint_ends_only_by_its_release_its_time_or_a_recovery(seed):
    story = Story(seed)
    steps = [story.hold] * 3 + [story.release] * 2 + [story.rename] * 2
    steps += [story.cancel, story.recover, story.give_away, story.wait, story.restart]
    for _ in range(50):
        story.rng.choice(steps)()
        story.check()
