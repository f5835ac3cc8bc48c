"""The arbiter keeps a host's services and a need's plan. Neither may go stale, or grow without bound."""

from galewatch.gate.decider import plans
from galewatch.gate.exchange import Ask
from galewatch.policy.world import Need
from tests.gate.rig import Rig


def test_a_rule_sees_a_service_that_has_come_to_a_host_since_it_last_asked():
    rig = Rig()
    rig.patch(hosts=[{"id": "new", "rack": "own"}])

    def ruling():
        """Asks the commons that has been running, and no new one."""
        proposer = rig.gate.decider.proposer
        proposer.ask(Ask(Need("drain_host", "new")))
        (rulings,) = rig.gate.commons.commons.rule([proposer.take_proposal(rig.head)], 1)
        return proposer.read(rulings)[0]

    assert ruling().block is None
    service = next(iter(rig.gate.world.topology))
    before = rig.gate.world.topology[service].hosts
    rig.move(service, "new")
    assert ruling().block.rule == "last_host"
    rig.move(service, *before)
    assert ruling().block is None


def test_keeping_next_to_nothing_changes_no_byte(monkeypatch):
    def storm():
        rig = Rig()
        for service in list(rig.gate.world.targets["service"])[:4]:
            rig.bad_deploy(service, "v2")
        for service in list(rig.gate.world.targets["service"])[:4]:
            rig.vote("rollback_deploy", service, params={"from": "v2", "to": "v1"})
        return rig, len(rig.gate.decider.rules._plans._plans)

    keeping, kept = storm()
    monkeypatch.setattr(plans, "NEEDS_MAX", 2)
    forgetting, few = storm()
    assert few <= 2 < kept
    assert keeping.decisions
    assert forgetting.gate.checkpoint() == keeping.gate.checkpoint()
