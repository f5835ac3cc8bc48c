"""The benchmark's `leader-killed` in virtual time: `python -m tests.check.failover FIRST LAST`.

The real gate and replicas hear the services of a small fleet that have incidents. At the storm's peak each
producer of events or patches is stalled for its own time, as when they find the new leader one by one.
"""

import sys
from collections import deque
from random import Random

import msgspec
import numpy as np

from galewatch.lab.bench.producer import TICK_S
from galewatch.lab.bench.scenarios import PEAK_S
from galewatch.lab.check.api import Event
from galewatch.lab.check.judge import judge
from galewatch.lab.check.policy import REFERENCE
from galewatch.lab.fleet.churn import Churn
from galewatch.lab.fleet.feed import Feed
from galewatch.lab.fleet.script import FIRST_SAMPLE_AFTER_S, Script
from galewatch.lab.fleet.workload import Burst, Workload
from tests.check.rehearsed import START, Recorded

PRODUCERS = 3
_EVENTS = msgspec.json.Decoder(Event)


def rehearse_failover(seed, scale=0.05):
    random, burst = Random(seed), Burst(20)
    script = Script(Workload(seed, scale, 60, bursts=(burst,), changes_per_s=100 * scale, rollouts=1))
    churn, names, pace = Churn(script), script.fleet.names, script.series.pace
    struck = np.zeros(len(names), bool)
    struck[[incident.subject for incident in script.incidents]] = True
    owners = np.arange(len(names)) % PRODUCERS
    feeds = [Feed(script, struck & (owners == number), number, churn) for number in range(PRODUCERS)]
    lanes = [deque(lane) for lane in churn.lanes]
    cluster = Recorded(msgspec.structs.replace(REFERENCE, rules={}), script.fleet.inventory(), random)
    cluster._outcome = lambda: "done"
    rolling = {names[service]: service for service in script.rollouts}
    killed_s = burst.start_s + PEAK_S
    back_s = [killed_s + random.uniform(0.3, 3) for _ in feeds + lanes]

    for time_s in np.arange(TICK_S, script.workload.end_s, TICK_S).tolist():
        cluster.run_until(START + time_s)
        for act in cluster.actions.values():
            if act.state == "done" and (service := rolling.pop(act.target, None)) is not None:
                for feed in feeds:
                    feed.roll_back(service, *pace.beats([time_s, time_s + FIRST_SAMPLE_AFTER_S]))
                lane, patch = churn.rollback(service, act.params["to"])
                kept = [one for one in lanes[lane] if act.target not in {s.id for s in one[1].services}]
                lanes[lane] = deque(sorted([*kept, (time_s, patch)], key=lambda change: change[0]))
        for sender, until_s in random.sample([*zip(feeds + lanes, back_s, strict=True)], len(back_s)):
            if killed_s <= time_s < until_s:
                continue
            if isinstance(sender, Feed):
                rows, endings, beats = sender.take(float(pace.beats(time_s)))
                if len(rows):
                    cluster.send(
                        _EVENTS.decode_lines(sender.render(rows, endings, START + pace.seconds(beats)))
                    )
            while isinstance(sender, deque) and sender and sender[0][0] < time_s:
                cluster.change(sender.popleft()[1])
    return cluster, script


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        cluster, script = rehearse_failover(seed)
        verdict = judge(cluster.record())
        stories = {script.fleet.names[each.subject]: each.story for each in script.incidents}
        print(
            seed, len(verdict.required), "required", len(verdict.missed), "missed", verdict.broken, flush=True
        )
        for violation in verdict.violations[:6]:
            print(
                "   ",
                violation.check,
                violation.evidence[:300],
                [s for n, s in stories.items() if n in violation.evidence],
            )
