"""Silence is no death while Galewatch itself keeps the heartbeats out, and a real death is still acted on."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from galewatch.backtest.rehearsal import NAME
from galewatch.errors import Unavailable
from galewatch.evidence.event import Event
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gateway.intake import holdups
from galewatch.gateway.intake.admission import OVERLOADED
from galewatch.gateway.intake.origins import Origin
from galewatch.policy.inventory import Patch
from tests.runbooks.site import START, Site, policy_of

POLICY = """
signals: {beat: {of: %s}, heat: {of: host}}
conditions: {bad: {signal: beat, silent_for_s: 30}}
actions: {cycle: {target: host, when: [{condition: bad, is: firing}]}}
rules: {storm: {type: brake, actions: [cycle], condition: bad, min_healthy: 0.3}}
"""
SENDERS = {"a": ["h0", "h1"], "b": ["h2", "h3"], "c": ["h4", "h5"]}
ROUTE = "/v1/events"


class Fleet(Site):
    """With a gateway on each machine. Those that are `cut_off` reach the log with nothing."""

    def __init__(self, monkeypatch, of="host", policy=POLICY):
        self.cut_off, self.warned = set(), []
        super().__init__(policy % of)
        monkeypatch.setattr(holdups, "time", SimpleNamespace(monotonic=lambda: self.time))
        self.gateways = {f"n{number}": self._gateway(f"n{number}") for number in range(1, 6)}
        self.of = of

    def _gateway(self, name):
        async def append(record):
            if name in self.cut_off:
                raise Unavailable("no leader")
            self._record(record)

        async def warn(key, _):
            self.warned.append(key)

        return holdups.Holdups(
            SimpleNamespace(
                configured=True,
                settings=SimpleNamespace(policy=self.policy_in_force),
                names=SimpleNamespace(index=self.series),
                log=SimpleNamespace(clock=SimpleNamespace(time=lambda: self.time)),
                local_machine=SimpleNamespace(machine=SimpleNamespace(name=name), number=0),
                gates=SimpleNamespace(append=append),
                warn=warn,
            )
        )

    def store(self, machine, sender, hosts, signal="beat", lag_s=0):
        services = ["cart", "blog"] if self.of == "instance" else [None]
        rows = self.series.rows(
            [
                Event(self.time - lag_s, signal, service, host, value=1)
                for host in hosts
                for service in services
            ]
        )
        with self.gateways[machine].storing(sender, sender, rows, Origin(f"address of {sender}", ROUTE)):
            self.send_rows(rows)

    def run(self, seconds, dead=(), each_second=lambda: None, quiet="", at="n1"):
        """Senders that are not `quiet` store their hosts' heartbeats."""
        for _ in range(seconds):
            self.wait(1)
            for sender, hosts in SENDERS.items():
                if sender not in quiet and (living := [host for host in hosts if host not in dead]):
                    self.store(at if sender == "a" else "n5", sender, living)
            each_second()
            for name, gateway in self.gateways.items():
                try:
                    asyncio.run(gateway.tell())
                except Unavailable:
                    assert name in self.cut_off

    def edit(self, policy):
        policy = policy_of(policy % self.of)
        self.order(records.Configure(self._gate.world.version, NAME, policy)).raise_if_refused()
        self.series = SeriesIndex(self._gate.world.catalog, policy.signals)
        for gateway in self.gateways.values():
            gateway._backend.settings.policy, gateway._backend.names.index = self.policy_in_force, self.series

    def refuse(self, machine, sender):
        return lambda: self.gateways[machine].note_refusal(sender, sender, OVERLOADED)


@pytest.mark.parametrize("refusing", ["n1", "n2"])
def test_a_refused_senders_hosts_are_spared_and_paged_for_and_another_senders_dead_host_is_not(
    monkeypatch, refusing
):
    fleet = Fleet(monkeypatch)
    fleet.run(20)
    for seconds in 35, 265:
        fleet.run(seconds, ["h1", "h2"], fleet.refuse(refusing, "a"), quiet="a")
        assert list(fleet.acted()) == ["cycle h2"]
    assert set(fleet.warned) == {"sender_held_back a"}
    assert "held_up beat" in {page.key for page in fleet.pages}
    fleet.run(40, ["h1", "h2"], at=refusing)
    assert list(fleet.acted()) == ["cycle h2", "cycle h1"]


def test_refusals_on_a_channel_that_brings_no_heartbeats_hold_nothing_up(monkeypatch):
    fleet = Fleet(monkeypatch)
    fleet.run(20)
    fleet.run(40, ["h1"], fleet.refuse("n1", "a's logs"))
    assert (list(fleet.acted()), fleet.warned) == (["cycle h1"], ["sender_held_back a's logs"])


def test_an_instance_goes_by_its_service(monkeypatch):
    fleet = Fleet(monkeypatch, "instance")
    fleet.run(20, ["h1", "h3", "h5"])
    fleet.run(60, ["h1", "h3", "h5"], fleet.refuse("n2", "a"), quiet="a")
    assert not fleet.acted()
    fleet.run(110, ["h1", "h3", "h5"], quiet="a")
    assert list(fleet.acted()) == ["cycle h0"]


@pytest.mark.parametrize(("falls_behind", "acted"), [(True, []), (False, ["cycle h0", "cycle h1"])])
def test_a_sender_whose_requests_wait_is_held_back_only_if_it_falls_behind(monkeypatch, falls_behind, acted):
    def send_something_else():
        fleet.gateways["n1"].note_wait("a")
        fleet.store("n1", "a", ["h0"], "heat", 0.9 * (fleet.time - START - 20) * falls_behind)

    fleet = Fleet(monkeypatch)
    fleet.run(20)
    fleet.run(100, each_second=send_something_else, quiet="a")
    assert sorted(fleet.acted()) == acted


def test_hosts_whose_only_gateway_is_cut_off_are_spared_until_their_sender_gets_in_elsewhere(monkeypatch):
    fleet = Fleet(monkeypatch)
    fleet.run(20)
    fleet.cut_off = {"n1"}
    fleet.run(100, ["h2"], fleet.refuse("n1", "a"), quiet="a")
    assert list(fleet.acted()) == ["cycle h2"]
    fleet.run(5, ["h2"], at="n2")
    fleet.run(40, ["h1", "h2"], at="n2")
    assert list(fleet.acted()) == ["cycle h2", "cycle h1"]


@pytest.mark.parametrize(("down_s", "backoff_s"), [(60, 45), (200, 60)])
def test_a_gateway_that_has_restarted_holds_up_only_while_its_senders_may_back_off(
    monkeypatch, down_s, backoff_s
):
    fleet = Fleet(monkeypatch)
    fleet.run(20)
    del fleet.gateways["n1"]
    fleet.run(down_s, quiet="a")
    fleet.gateways["n1"] = fleet._gateway("n1")
    fleet.run(backoff_s + 25, quiet="a")
    assert not fleet.acted()
    fleet.run(20, quiet="a")
    assert sorted(fleet.acted()) == ["cycle h0", "cycle h1"]


def test_an_instance_is_spared_though_the_rest_of_its_service_gets_in_elsewhere(monkeypatch):
    fleet, bare = Fleet(monkeypatch, "instance"), ["h1", "h3", "h5"]
    fleet.run(20, bare)
    fleet.cut_off = {"n1"}
    fleet.run(100, bare, quiet="a")
    assert not fleet.acted()
    fleet.run(5, bare, at="n2")
    fleet.run(40, [*bare, "h2"], at="n2")
    assert list(fleet.acted()) == ["cycle h2"]


@pytest.mark.parametrize(("cut_off", "acted"), [("n1", []), ("n2", ["cycle h0", "cycle h1"])])
def test_a_silence_goes_by_the_gateways_of_its_own_signal(monkeypatch, cut_off, acted):
    def send_the_other():
        if "n2" not in fleet.cut_off:
            fleet.store("n2", "prober", ["h0", "h1"], "heat")

    policy = POLICY.replace("conditions: {", "conditions: {cold: {signal: heat, silent_for_s: 300}, ")
    fleet = Fleet(monkeypatch, policy=policy)
    fleet.run(20, each_second=send_the_other)
    fleet.cut_off = {cut_off}
    fleet.run(60, each_second=send_the_other, quiet="a")
    assert sorted(fleet.acted()) == acted


def test_after_an_upgrade_hosts_not_yet_heard_are_spared_until_every_gateway_is_up(monkeypatch):
    fleet = Fleet(monkeypatch)
    fleet.run(20)
    fleet._apply()
    state = fleet._gate.dealer.state.holdups
    state.ways, state.due_at = {}, {}
    fleet._gate.take_over()
    fleet.gateways, fleet.cut_off = {name: fleet._gateway(name) for name in fleet.gateways}, {"n1"}
    fleet.run(5, quiet="a")
    fleet.run(200, ["h2"], quiet="a")
    assert list(fleet.acted()) == ["cycle h2"]
    fleet.cut_off = set()
    fleet.run(100, ["h1", "h2"], at="n2")
    assert (list(fleet.acted()), state.ways_lost_at) == (["cycle h2", "cycle h1"], 0)


def test_a_signal_that_is_renamed_while_its_gateway_is_down_stays_held_up(monkeypatch):
    fleet = Fleet(monkeypatch)
    fleet.run(20)
    fleet.cut_off = {"n1"}
    fleet.run(20, quiet="a")
    fleet.edit(POLICY.replace("beat: {", "pulse: {metric: beat, ").replace("signal: beat", "signal: pulse"))
    fleet.run(100, quiet="a")
    assert not fleet.acted()
    assert "held_up pulse" in {page.key for page in fleet.pages}


def test_a_gateway_keeps_its_promise_when_the_silence_is_made_longer(monkeypatch):
    fleet = Fleet(monkeypatch)
    fleet.run(20)
    fleet._apply()
    for gateway in fleet.gateways.values():
        gateway._backend.settings.policy = policy_of(POLICY.replace("30", "600") % "host")
    fleet.run(60)
    fleet._apply()
    assert not fleet._gate.dealer.state.holdups.overdue_at


@pytest.mark.parametrize(
    ("sender", "route", "is_spared"),
    [("a", ROUTE, True), ("a", None, True), ("a", "/v1/logs", False), ("z", ROUTE, False)],
)
def test_a_sender_that_is_turned_away_under_any_token_is_known_by_its_address(
    monkeypatch, sender, route, is_spared
):
    def turn_away():
        fleet.gateways["n1"].note_turned_away(f"address of {sender}", route)

    fleet = Fleet(monkeypatch)
    fleet.run(20)
    fleet.run(300 if is_spared else 35, each_second=turn_away, quiet="a")
    assert (not fleet.acted()) == is_spared
    fleet.run(40, ["h1"], turn_away)
    assert "cycle h1" in fleet.acted()


def test_the_last_hosts_of_a_gateway_are_acted_on_when_they_die(monkeypatch):
    fleet = Fleet(monkeypatch)
    fleet.run(20)
    fleet.run(35, ["h0", "h1"])
    assert sorted(fleet.acted()) == ["cycle h0", "cycle h1"]


def test_a_gate_that_restarts_in_the_middle_of_it_has_the_same_state(monkeypatch):
    (fleet := Fleet(monkeypatch)).run(20)
    fleet.run(15, each_second=fleet.refuse("n2", "a"), quiet="a")
    fleet._apply()
    restarted, apply = Gate(fleet._gate.checkpoint()), fleet._gate.apply
    fleet._gate.apply = lambda entries: (restarted.apply(entries), apply(entries))[1]
    fleet.run(60, each_second=fleet.refuse("n2", "a"), quiet="a")
    fleet._apply()
    assert (fleet.acted(), restarted.checkpoint()) == ({}, fleet._gate.checkpoint())


def test_targets_that_have_left_are_forgotten(monkeypatch):
    fleet = Fleet(monkeypatch)
    for turn in range(50):
        fleet._record(records.Heartbeats("n1", {"a": {"beat": {"host": [f"gone{turn}", "h0"]}}}, []))
    fleet.order(records.Change(records.pack_patch(Patch())))
    assert "h0" in (ways := fleet._gate.dealer.state.holdups.ways["beat"]["host"])
    assert len(ways) <= 12


@pytest.mark.parametrize("seed", range(8))
def test_however_senders_are_kept_out_only_dead_hosts_are_acted_on_and_all_are_in_the_end(monkeypatch, seed):
    draw, fleet = random.Random(seed), Fleet(monkeypatch)
    machines, dead = list(fleet.gateways), []
    fleet.run(20)
    for _ in range(4):
        sender, gap_s, retry_at = draw.choice(list(SENDERS)), draw.choice([0.5, 5]), 0
        tried = draw.sample(machines, draw.choice([1, 1, 2]))

        def refuse_each_try(sender=sender, tried=tried):
            """It backs off as a Collector does, and may try any gateway."""
            nonlocal gap_s, retry_at
            if fleet.time >= retry_at:
                fleet.refuse(draw.choice(tried), sender)()
                retry_at, gap_s = fleet.time + gap_s * draw.uniform(0.5, 1.5), min(1.5 * gap_s, 30)

        dead += [draw.choice(["h0", "h2"])] * (draw.random() < 0.4)
        fleet.run(draw.randrange(10, 200), dead, refuse_each_try, quiet=sender)
        fleet.run(draw.randrange(1, 20), dead, at=draw.choice(machines))
        assert set(fleet.acted()) <= {f"cycle {host}" for host in dead}
    fleet.run(130, dead)
    assert set(fleet.acted()) == {f"cycle {host}" for host in dead}
