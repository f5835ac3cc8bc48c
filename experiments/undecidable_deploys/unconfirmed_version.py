"""With only hosts listed, should a rollback wait until the inventory confirms the version? (Bug 229.)

    PYTHONPATH=src:. python experiments/undecidable_deploys/unconfirmed_version.py --calm --seeds 22901-22906

It takes the options of `benchmarks/causes.py`, and runs that with the rule added to the gate.
"""

from benchmarks import causes
from galewatch.evidence.deploys.doubts import newcomers
from galewatch.evidence.deploys.releases import changes, without_echoes
from galewatch.evidence.deploys.storage.ledger import BLANK

shipped_rule = newcomers.may_be_of_older_version


def is_unconfirmed(found, symptoms):
    world, histories, service = found.seen.world, found.seen.histories, found.need.target
    if len(found.notices) > 1 and not world.topology.lists_instances(world.targets["service"][service]):
        shown = histories.ledgers.get(histories.series_of(service) or 0, BLANK).shown
        for deploy in changes(without_echoes(found.notices))[-1:]:
            if all(one.version != deploy.version for one in shown):
                return True
    return shipped_rule(found, symptoms)


newcomers.may_be_of_older_version = is_unconfirmed
if __name__ == "__main__":
    causes.main()
