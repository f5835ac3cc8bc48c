"""A damaged replica's distance from a whole one, by round: `python -m benchmarks.beliefs.contraction`."""

from msgspec.structs import replace

from benchmarks.beliefs.stage import Replica, Stage
from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.facts.facts import Fact
from galewatch.replica.server.worker import COMPARE_EVERY_S
from galewatch_lab.fleet.workload import Workload

WARM_UP_S, ROUNDS = 900, 4


def falsify_a_fact(replica: Replica) -> None:
    beliefs = replica.stances.beliefs
    series, (fact,) = next(iter(beliefs.observations.facts.items()))
    beliefs.observations.facts[series] = (Fact((replace(fact.statements[-1], value=7.0),)),)
    beliefs.revised.add(series)


def lose_every_fact(replica: Replica) -> None:
    beliefs = replica.stances.beliefs
    beliefs.revised.update(beliefs.observations.facts)
    beliefs.observations.facts.clear()


def main() -> None:
    stage = Stage(Workload(scale=0.25, duration_s=1800), ReasonerSettings(error=0.05), step_s=0.5)
    stage.run_until(WARM_UP_S)
    whole, *others = stage.replicas
    cases = [(damage, grafting) for damage in (falsify_a_fact, lose_every_fact) for grafting in (True, False)]
    distances: list[list[int]] = [[] for _ in cases]
    for (damage, _), replica in zip(cases, others, strict=True):
        damage(replica)
    for _ in range(ROUNDS):
        for (_, grafting), replica, row in zip(cases, others, distances, strict=True):
            row.append(whole.compare(replica.view()).distance)
            if grafting:
                stage.round(replica, whole)
        stage.run_until(stage.now + COMPARE_EVERY_S, grafting=False)
    observations = whole.stances.beliefs.observations
    print(f"{len(observations.facts) + len(observations.histories.by_series)} series have lasting beliefs")
    for (damage, grafting), row in zip(cases, distances, strict=True):
        print(f"{damage.__name__}, grafting {'on' if grafting else 'off'}: {row}")


if __name__ == "__main__":
    main()
