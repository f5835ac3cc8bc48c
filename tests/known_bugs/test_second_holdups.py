"""Silences that are held up for too many hosts, for too few, or for good."""

from msgspec.structs import replace

from galewatch.evidence.event import Event
from galewatch.gate import records
from galewatch.gateway.intake.origins import Origin
from tests.known_bugs.staging import given, with_control
from tests.runbooks.test_held_up_heartbeats import ROUTE, Fleet


@with_control("token", "own", "shared", "5620: one address that is turned away holds up its token everywhere")
def test_5620_a_dead_host_is_acted_on_while_another_sender_has_a_wrong_token(monkeypatch, token):
    def send(machine, channel, address, hosts):
        rows = fleet.series.rows([Event(fleet.time, "beat", None, host, value=1) for host in hosts])
        with fleet.gateways[machine].storing(channel, address, rows, Origin(address, ROUTE)):
            fleet.send_rows(rows)

    def before():
        send("n1", "shared", "first", ["h0", "h1"])
        send("n2", token, "second", ["h2"])

    def after():
        send("n1", "shared", "first", ["h1"])
        fleet.gateways["n2"].note_turned_away("second", ROUTE)

    fleet = Fleet(monkeypatch)
    fleet.run(20, each_second=before, quiet="ab")
    fleet.run(120, each_second=after, quiet="ab")
    assert list(fleet.acted()) == ["cycle h0"]


@with_control("is_restarted", False, True, "5621: a gateway that has just started promises no next record")
def test_5621_hosts_are_spared_if_their_gateway_dies_again_before_a_heartbeat(monkeypatch, is_restarted):
    fleet = Fleet(monkeypatch)
    fleet.run(20)
    del fleet.gateways["n1"]
    fleet.run(5, quiet="a")
    if is_restarted:
        fleet.gateways["n1"] = fleet._gateway("n1")
        fleet.run(5, quiet="a")
        del fleet.gateways["n1"]
    given(not fleet.acted())
    fleet.run(120, quiet="a")
    assert not fleet.acted()


@with_control("is_removed", False, True, "5622: a machine that has been removed still counts as away")
def test_5622_a_host_that_died_in_an_upgrade_is_acted_on_once_no_machine_is_away(monkeypatch, is_removed):
    fleet = Fleet(monkeypatch)
    fleet.run(20)
    worker = replace(fleet._gate.dealer.roster.machines[-1], name="n6", holds_log=False)
    fleet.order(records.Enlist([worker])).raise_if_refused()
    state = fleet._gate.dealer.state.holdups
    state.ways, state.due_at = {}, {}
    fleet._gate.take_over()
    given("n6#0" in state.due_at)
    fleet.gateways = {name: fleet._gateway(name) for name in fleet.gateways}
    if is_removed:
        fleet.order(records.Enlist(without=["n6"])).raise_if_refused()
    else:
        fleet.gateways["n6"] = fleet._gateway("n6")
    fleet.run(600, ["h1"])
    assert list(fleet.acted()) == ["cycle h1"]
