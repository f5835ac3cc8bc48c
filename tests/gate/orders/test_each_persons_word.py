"""Each hold and veto is a record of its own. Only its release, its expiry or its own recovery ends it."""

import math
import random

import pytest

from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.gate.gate import Gate
from tests.gate.rig import Rig

POLICY = """format: 1
unknown_after_s: 86400
signals: {used: {of: host}, busy: {of: host}}
conditions:
  full: {signal: used, fires: {above: 0.9}, clears: {below: 0.8}}
  busy: {signal: busy, fires: {above: 0.5}, clears: {below: 0.5}}
actions:
  seal:
    target: host
    when: [{condition: full, is: firing}, {condition: busy, is: clear}]
    params: {mount: {label: mount}}
    timeout_s: 600
  unseal: {target: host, undoes: seal, when: [{condition: full, is: clear}]}
"""
SPARE = {"id": "spare", "rack": "r0"}


class Mounts(Rig):
    def __init__(self, policy=POLICY):
        super().__init__(policy.encode())
        self.patch(hosts=[SPARE])

    def fill(self, times=3, age_s=0, **used):
        """Returns the retraction of these samples."""
        first = self.head + 1
        for mount, value in used.items():
            self.send("used", *[value] * times, host="spare", labels={"mount": mount}, age_s=age_s)
        retraction = records.Retract("used", {"host": "spare"}, Retraction([], first, self.head, self.time))
        self.wait(1)
        return retraction

    def offer(self, mount):
        """Returns whether the agent's action was committed."""
        self.vote("seal", "spare", params={"mount": mount})
        return bool(self.live)

    def cancel(self, author):
        self.record(records.Approve(self.last_act().id, False, author=author))

    def veto(self, author, mount):
        self.fill(**{mount: 1})
        assert self.offer(mount)
        self.cancel(author)

    def hold(self, author, held=True, kind="seal", **fields):
        return self.record(records.Hold("host", "spare", held, kind, author=author, **fields))

    def leave_and_return(self):
        self.patch(remove={"hosts": ["spare"]})
        self.wait(3)
        self.patch(hosts=[SPARE])

    def standing(self):
        holds = self.gate.memory.controls.all_holds
        return {(one.author, one.labels and one.labels["mount"]) for one in holds}


@pytest.fixture
def rig():
    return Mounts()


@pytest.mark.parametrize("end", [lambda rig: rig.wait(11), lambda rig: rig.hold("bob", False)])
@pytest.mark.parametrize("first", [lambda rig: rig.veto("ada", "a"), lambda rig: rig.hold("ada")])
def test_a_hold_that_ends_leaves_a_colleagues_veto_or_hold(rig, first, end):
    first(rig)
    rig.hold("bob", expires_s=10)
    end(rig)
    rig.fill(a=1)
    assert not rig.offer("a")
    assert "--placed-by" in rig.hold("bob", False).message
    assert rig.hold("bob", False, placed_by="ada").error is None
    assert rig.offer("a")


@pytest.mark.parametrize("former", ["admin", "admin-00c0ffee"])
def test_a_token_that_took_anothers_place_lifts_only_that_ones_hold(rig, former):
    rig.hold("ada")
    rig.hold(former)
    assert rig.hold("admin-0a1b2c3d", False).error is None
    assert "only by ada" in rig.hold("admin-0a1b2c3d", False).message
    rig.fill(a=1)
    assert not rig.offer("a")


def test_an_expired_approval_pages_beside_another_items_veto_and_a_thirds_turn(rig):
    rig.record(records.SetMode("seal", "approve", 5))
    rig.veto("ada", "a")
    rig.fill(b=1)
    assert rig.offer("b")
    rig.wait(6)
    assert "unapproved seal" in rig.pages
    rig.fill(c=1)
    assert "unapproved seal" in rig.pages
    rig.fill(b=0)
    assert "unapproved seal" not in rig.pages


@pytest.mark.parametrize("other", [0, 1], ids=["alone", "beside another that fires"])
def test_a_retraction_restores_a_veto_for_just_its_item(rig, other):
    rig.veto("ada", "a")
    rig.fill(b=other)
    rig.record(rig.fill(a=0))
    rig.fill(a=1, b=1)
    assert rig.offer("b")
    rig.finish()
    assert not rig.offer("a")


def test_an_items_veto_stays_ended_if_it_had_another_recovery(rig):
    rig.veto("ada", "a")
    rig.veto("bob", "b")
    false = rig.fill(4, a=0)
    for _ in range(5):
        rig.fill(1, a=0)
    rig.fill(8, a=1)
    rig.record(false)
    assert rig.standing() == {("bob", "b")}


def test_one_recovery_ends_several_vetoes(rig):
    for author, mount in ("ada", "a"), ("bob", "b"), ("cy", "c"):
        rig.veto(author, mount)
    rig.fill(a=0, b=0, c=0)
    assert not rig.standing()


class Ledger:
    """What should stand, by author and mount. A hold has no mount."""

    def __init__(self):
        self.ends, self.outlasted = {}, {}

    def add(self, key, end=math.inf):
        self.ends[key] = end
        self.outlasted.setdefault(key, set())

    def drop(self, keys):
        for key in (keys := list(keys)):
            del self.ends[key], self.outlasted[key]
        for authors in self.outlasted.values():
            authors.update(author for author, _ in keys)

    def release(self, author):
        own = [key for key in self.ends if key[0] == author]
        if own or not any(author in its for its in self.outlasted.values()):
            self.drop(own or self.ends)


@pytest.mark.parametrize("seed", range(6))
def test_whatever_else_happens_just_the_right_ones_stand(rig, seed):
    rng, ledger, used, is_busy = random.Random(seed), Ledger(), dict.fromkeys("abc", 1), False
    rig.fill(**used)
    for _ in range(70):
        author, mount = rng.choice(["ada", "bob", "cy"]), rng.choice("abc")
        match rng.choice(["offer"] * 4 + ["sample", "release"] * 2 + ["hold", "guard", "edit", "restart"]):
            case "offer":
                vetoed = {one for _, one in ledger.ends}
                needed = {one for one in used if used[one] and not (is_busy or {one, None} & vetoed)}
                taken = rig.last_act().params["mount"] if any(map(rig.offer, used)) else None
                assert taken in (needed or {None})
                if taken:
                    rig.cancel(author)
                    ledger.add((author, taken))
            case "sample" if rng.random() < 0.3 and used[mount]:
                rig.record(rig.fill(**{mount: 0}))
                rig.fill(**used)
            case "sample":
                used[mount] = 1 - used[mount]
                rig.fill(**used)
                ledger.drop(key for key in ledger.ends if key[1] == mount)
            case "hold":
                expires = rig.hold(author, expires_s=rng.choice([None, 2.5, 6.5])).expires
                ledger.add((author, None), expires or math.inf)
            case "release":
                rig.hold(author, False)
                ledger.release(author)
            case "guard":
                is_busy = rng.random() < 0.4
                rig.send("busy", *[int(is_busy)] * 3, host="spare")
            case "edit":
                assert not rig.configure(POLICY.replace("600", str(rng.randrange(601, 9999))).encode()).error
            case "restart":
                rig.gate = Gate(rig.gate.checkpoint())
        rig.wait(1)
        ledger.drop(key for key, end in ledger.ends.items() if end <= rig.time)
        assert rig.standing() == ledger.ends.keys()
