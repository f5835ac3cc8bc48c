"""Times what incidents cost a gate: `python -m benchmarks.scale.incidents RACKS HOSTS_PER_RACK`.

Every host fails, 500 in each round. Drains need approval, so a part of them page one by one, and the budgets
block the rest. The same log is folded twice more, by a gate that finds incidents and by one that finds none.
"""

import json
import sys
import time
from collections import Counter
from unittest import mock

import msgspec

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.gate import records
from galewatch.gate.decider.failures import FailureReports
from galewatch.gate.gate import Gate
from galewatch.gate.state.incident_views import IncidentsWanted
from galewatch.gate.view.overview import overview
from galewatch.log.entries import Kind
from galewatch.policy.world import Need
from tests.gate.rig import WORKERS, Rig

HOSTS_PER_ROUND = 500
ROUNDS_PER_S = 4


class Script(Rig):
    """Writes the log, and notes the phase to which each entry belongs."""

    def __init__(self, racks: int, size: int) -> None:
        self.phase, self.phases = "founding", list[str]()
        self.hosts = [f"h{number}" for number in range(racks * size)]
        hosts = [{"id": host, "rack": f"r{number // size}"} for number, host in enumerate(self.hosts)]
        service = {"id": "s", "group": "g", "tenant": "t", "version": "v1", "hosts": []}
        super().__init__(inventory={"hosts": hosts, "tenants": [{"id": "t"}], "services": [service]})
        self.record(records.SetMode("drain_host", "approve"))
        self.record(records.Setting("receiver.all", json.dumps({"type": "pagerduty", "url": "http://r"})))

    def append(self, kind: Kind, payload: bytes = b"", count: int = 1) -> None:
        self.take(self.gate.apply([self.entry(kind, payload, count)]))
        self.phases.append(self.phase)

    def sweep(self, value: float) -> None:
        index = self.index()
        for first in range(0, len(self.hosts), HOSTS_PER_ROUND):
            hosts = self.hosts[first : first + HOSTS_PER_ROUND]
            events = [
                Event(self.time - age / 100, "hw_errors", host=host, value=value)
                for age in (2, 1, 0)
                for host in hosts
            ]
            self.append(Kind.EVENTS, pack_frame([index.rows(events)]), len(events))
            for worker in WORKERS[:2] if value else ():
                self.report(worker, [self.proposal(Need("drain_host", host), True) for host in hosts])
            self.wait(1 / ROUNDS_PER_S)

    def idle(self, seconds: int) -> None:
        for _ in range(seconds * ROUNDS_PER_S):
            self.wait(1 / ROUNDS_PER_S)

    def write(self) -> None:
        for self.phase, step in {  # noqa: B020
            "failing": lambda: self.sweep(50),
            "10 s of waiting": lambda: self.idle(10),
            "recovering": lambda: self.sweep(0),
            "closing, 65 s": lambda: self.idle(65),
        }.items():
            step()


def fold(script: Script) -> dict[str, str]:
    gate, spent, longest, found = Gate(), Counter[str](), Counter[str](), dict[str, str]()
    for entry, phase, following in zip(script.entries, script.phases, [*script.phases[1:], ""], strict=True):
        began = time.process_time()
        gate.apply([entry])
        spent[phase] += (took := time.process_time() - began)
        longest[phase] = max(longest[phase], took)
        if (phase, following) == ("10 s of waiting", "recovering"):
            found |= reads(gate)
    return {
        phase: f"{spent[phase] * 1e3:,.0f} ms (longest {longest[phase] * 1e3:,.0f})" for phase in spent
    } | found


def reads(gate: Gate) -> dict[str, str]:
    view, found = gate.view, {}
    for name, read in {
        "first list of incidents": lambda: view.incidents.show(IncidentsWanted(0), view.memory.controls, 0),
        "next list": lambda: view.incidents.show(IncidentsWanted(0), view.memory.controls, 0),
        "overview": lambda: overview(view, 25),
    }.items():
        began = time.process_time()
        size = len(msgspec.msgpack.encode(read()))
        found[name] = f"{(time.process_time() - began) * 1e3:,.1f} ms, {size / 1e3:,.0f} kB"
    found["keys at the pager"] = f"{sum(page.for_pager for page in view.memory.pages.listed.values()):,}"
    return found


def main() -> None:
    script = Script(*map(int, sys.argv[1:]))
    script.write()
    with mock.patch.object(FailureReports, "take_changes", lambda reports: reports.due.clear() or {}):
        without = fold(script)
    print(f"{'':<26}{'with incidents':<30}without")
    for name, figure in fold(script).items():
        print(f"{name:<26}{figure:<30}{without[name]}")


if __name__ == "__main__":
    main()
