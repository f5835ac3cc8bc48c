"""The arbiter keeps a host's services and a need's plan. Neither may go stale, or grow without bound."""

from galewatch.gate.arbiter import outline, plans
from galewatch.gate.arbiter.commons.asks import Ask
from galewatch.policy.world import Need
from tests.gate.rig import Rig


def test_a_rule_sees_a_service_that_has_come_to_a_host_since_it_last_asked():
    rig = Rig()
    rig.patch(hosts=[{"id": "new", "rack": "own"}])
    commons, ask = rig.gate.arbiter.commons, Ask(Need("drain_host", "new"))
    assert commons.ask(ask) is None
    service = next(iter(rig.gate.world.topology))
    before = rig.gate.world.topology[service].hosts
    rig.move(service, "new")
    assert commons.ask(ask).rule == "last_host"
    rig.move(service, *before)
    assert commons.ask(ask) is None


def test_keeping_next_to_nothing_changes_no_byte(monkeypatch):
    def storm():
        rig = Rig()
        hosts = list(rig.gate.world.targets["host"])[:6]
        rig.fail(*hosts)
        for host in hosts:
            rig.vote("drain_host", host)
        arbiter = rig.gate.arbiter
        return rig, len(arbiter.outline.fleet._sorts["host"].reaches), len(arbiter.slots._plans._plans)

    keeping, *kept = storm()
    monkeypatch.setattr(outline, "REACHES_MAX", 2)
    monkeypatch.setattr(plans, "NEEDS_MAX", 2)
    forgetting, *few = storm()
    assert max(few) <= 2 < min(kept)
    assert keeping.decisions
    assert forgetting.gate.checkpoint() == keeping.gate.checkpoint()
