"""A revocation ends all that was issued to a person before it, and no login outlasts what gave its rights."""

import random

import msgspec
import pytest

from galewatch.gateway.backend import logins
from galewatch.gateway.backend.sign_on import Group, NotSignedIn, SignOn, rights_in
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger import tokens
from galewatch.log.ledger.ledger import Ledger
from galewatch.log.ledger.orders import pack_record
from galewatch.log.ledger.tokens import CLOCKS_DIFFER_S, Grant, Revoke, Right, Tokens, pack_restatement

SPELLINGS = ["pia@example.com", "Pia@example.com", "PIA@EXAMPLE.COM", "eve@example.com", "Eve@example.com"]
GROUPS = [Group("read"), Group("admin"), Group("operate"), Group("operate", ("team=pay",))]


class TokensOf010(msgspec.Struct):
    granted: dict[str, Grant]
    is_first_revoked: bool
    receipts: dict[int, str]
    logins: dict[str, Grant]


def as_0_10_0_keeps_it(table):
    known = msgspec.convert(table, TokensOf010, from_attributes=True)
    return msgspec.msgpack.decode(msgspec.msgpack.encode(known), type=Tokens)


class Log:
    """One member's ledger, and the steps that a gateway takes."""

    def __init__(self):
        self.ledger, self.now = Ledger(10), 1000.0
        self.restate(Tokens())

    @property
    def table(self):
        return self.ledger.tokens

    def append(self, payload, kind=Kind.RECORD):
        index = self.ledger.last.index + 1
        self.ledger.apply(Entry(index, 1, index, 1, self.now, 0.0, kind, [], [], payload))

    def restate(self, table):
        if table is not None:
            self.append(pack_restatement(table), Kind.MARK)

    def restart(self, was_0_10_0):
        if was_0_10_0:
            self.ledger.tokens = as_0_10_0_keeps_it(self.table)
        self.ledger = Ledger.restore(self.ledger.snapshot(), 10)

    def log_in(self, digest, name, rights, issued_at):
        self.restate(logins.after_id_token(self.table, name, rights, issued_at))
        try:
            logins.check_not_void(self.table, name, issued_at, self.now)
        except NotSignedIn:
            return False
        self.append(pack_record(Grant.of(name, digest, rights, expires_s=1e6, is_login=True, key=digest)))
        return True

    def revoke(self, order):
        while due := self.table.steps_of(order)[1]:
            self.append(pack_record(due[0]))


@pytest.mark.parametrize("seed", range(60))
def test_nothing_from_before_a_revocation_works_and_nothing_else_is_ended(seed):
    rng, log = random.Random(seed), Log()
    has_old_members = seed % 3 == 0
    ahead_s = 0 if has_old_members else rng.uniform(-CLOCKS_DIFFER_S, CLOCKS_DIFFER_S)
    id_tokens, orders, revoked_at, standing = [], [], {}, {}
    for number in range(80):
        log.now += rng.choice([0.1, 1, 100])
        name, step = rng.choice(SPELLINGS), rng.choice("iilllrRs")
        if step == "i":
            id_tokens.append((name, log.now))
        elif step == "l" and id_tokens:
            name, issued = rng.choice(id_tokens[-6:])
            since_s = issued - revoked_at.get(name.lower(), 0)
            if log.log_in(str(number), name, [Right("admin")], issued + ahead_s):
                assert since_s > 0
                standing[str(number)] = name.lower()
            else:
                assert since_s < 2 * CLOCKS_DIFFER_S or has_old_members
        elif step == "r":
            orders.append(Revoke(name, key=str(number)))
            log.revoke(orders[-1])
            revoked_at[name.lower()] = log.now
            standing = {digest: person for digest, person in standing.items() if person != name.lower()}
        elif step == "R" and orders and not has_old_members:
            log.revoke(rng.choice(orders))
        elif step == "s":
            log.restart(has_old_members)
        assert log.table.logins.keys() == standing.keys()


@pytest.mark.parametrize("seed", range(30))
def test_no_login_keeps_a_right_that_the_setting_no_longer_gives_its_groups(seed):
    rng, log, groups_of = random.Random(seed), Log(), {}
    setting = SignOn("https://sso.example", "galewatch", {name: rng.choice(GROUPS) for name in "abc"})
    for number in map(str, range(40)):
        groups_of[number] = {"groups": rng.sample("abc", rng.randint(1, 2))}
        log.log_in(number, f"{number}@example.com", rights_in(groups_of[number], setting), log.now)
        changed, before = rng.choice("abc"), dict(log.table.logins)
        new = msgspec.structs.replace(setting, groups=setting.groups | {changed: rng.choice(GROUPS)})
        log.restate(logins.before_setting(log.table, setting, new, "", log.now))
        for digest, login in before.items():
            if digest not in log.table.logins:
                assert setting != new and setting.groups[changed].right in login.rights
                continue
            today = Grant.of("", "", rights_in(groups_of[digest], new))
            for right in login.rights:
                scope = today.scope_for(right.role)
                assert today.may(right.role) and (scope is None or right.select in scope)
        setting = new


@pytest.mark.parametrize("try_s", [0.1, 0.5])
@pytest.mark.parametrize("groups", [None, {"a": Group("admin")}, {"a": Group("read"), "b": Group("admin")}])
def test_a_stream_of_logins_does_not_keep_a_change_of_the_setting_out(groups, try_s):
    log, old = Log(), SignOn("https://sso.example", "galewatch", {"a": Group("read")})
    new, changed = groups and msgspec.structs.replace(old, groups=groups), []
    for number in map(str, range(3)):
        before = log.ledger.last.index
        log.restate(logins.before_setting(log.table, old, new, "", log.now))
        log.now += try_s
        if not logins.wait_s(log.table, log.now):
            log.log_in(number, "pia@example.com", [Right("read")], log.now)
        changed.append(log.ledger.last.index != before)
    assert changed == [True, True, False]
    assert not logins.wait_s(log.table, log.now + logins.WAIT_S)


def test_a_cutoff_that_there_is_no_room_for_then_binds_everybody(monkeypatch):
    monkeypatch.setattr(tokens, "CUTOFFS_MAX", 1)
    log = Log()
    for name in "pia@example.com", "eve@example.com":
        log.revoke(Revoke(name, key=name))
    assert len(log.table.cutoffs) == 1
    assert not log.log_in("again", "pia@example.com", [Right("read")], log.now - 1)
