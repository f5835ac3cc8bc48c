"""The actions that a fleet's script gives cause for. Only its author knows, so that goes into the record."""

from galewatch_lab.check.record import Scripted
from galewatch_lab.fleet.churn import Churn
from galewatch_lab.fleet.script import Script


def scripted(script: Script) -> Scripted:
    names = script.fleet.names
    struck = {names[incident.subject] for incident in script.incidents if incident.answer != "nothing"}
    # A wrong rollback in an outage is the reasoner's own judgement, which `bench.causes` scores.
    exposed = {
        names[each] for outage in script.outages.all for each in (*outage.exposed, outage.culprit) if each
    }
    rollbacks = {names[service]: rollout.right for service, rollout in script.rollouts.items()}
    return Scripted(
        targets=frozenset((struck | {*Churn.of(script).failing_hosts}) - rollbacks.keys() | exposed),
        rollbacks={service: right for service, right in rollbacks.items() if right},
    )
