"""A damaged replica's distance from a whole one, by round: `python -m benchmarks.beliefs.contraction`."""

from benchmarks.beliefs.stage import Stage
from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.facts import Statement
from galewatch.lab.fleet.workload import Workload
from galewatch.replica.memory import Memory
from galewatch.replica.worker import COMPARE_EVERY_S

WARM_UP_S, ROUNDS, PARTITION_S = 900, 8, 60


def main() -> None:
    stage = Stage(Workload(scale=0.25, duration_s=1800), ReasonerSettings(), step_s=0.5)
    whole = stage.replicas[0].memory
    stage.run_until(WARM_UP_S - PARTITION_S)
    cut_off = stage.log[-1].index
    stage.run_until(WARM_UP_S)

    def partitioned() -> Memory:
        memory = Memory(stage.world, 1, stage.world.groups)
        for index in range(0, cut_off, 1000):
            memory.replay(stage.log[index : min(cut_off, index + 1000)])
        return memory

    def corrupted() -> Memory:
        memory = stage.damaged(1)
        while stage.round(memory, [whole]).repaired:
            pass
        series, fact = next(iter(memory.beliefs.seen.facts.items()))
        memory.beliefs.seen.facts[series] = fact.stated(Statement(memory.time, memory.position - 1, 0.0, 7.0))
        memory.beliefs.revised.add(series)
        return memory

    damages = {"partition": partitioned, "one false fact": corrupted, "amnesia": lambda: stage.damaged(1)}
    cases = {(name, grafting): make() for name, make in damages.items() for grafting in (True, False)}
    distances: dict[tuple[str, bool], list[int]] = {case: [] for case in cases}
    for _ in range(ROUNDS):
        for (name, grafting), memory in cases.items():
            distances[name, grafting].append(whole.compare(memory.view()).distance)
            if grafting:
                stage.round(memory, [whole])
        stage.run_until(stage.now + COMPARE_EVERY_S)
        for memory in cases.values():
            memory.replay(stage.log[memory.index : whole.index])
    seen = whole.beliefs.seen
    print(f"{len(seen.facts) + len(seen.histories.by_series)} series have lasting beliefs")
    for (name, grafting), row in distances.items():
        print(f"{name}, grafting {'on' if grafting else 'off'}: {row}")


if __name__ == "__main__":
    main()
