"""A rig for the tests of modes, shadows and the report."""

import asyncio

import msgspec

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.history.files import Files
from galewatch.gate.history.reader import HistoryReader
from galewatch.gate.history.rows import History
from tests.gate.incidents.racks import RackRig


class TrustRig(RackRig):
    history = None

    def take(self, output):
        super().take(output)
        self.history = self.history or History()
        self.history.record(output)

    def restart(self):
        self.gate = Gate(self.gate.checkpoint())

    def trust_report(self, folder, since=0.0):
        """Reads it as a gate that has just started would, with every full chunk on its disk."""
        files = Files(folder)
        self.history.write_full_chunks(files)

        async def content(name):
            return files.content(name)

        reader = HistoryReader(self.history, content, Files(folder, "index"))
        found = asyncio.run(reader.report(self.gate.world.policy.actions, since))
        return msgspec.to_builtins(found)["kinds"]

    def mode(self, kind, mode, *select, **more):
        order = records.SetMode(kind, mode, select=select or None, key=str(self.head), author="ada", **more)
        assert not self.record(order).error

    def fates(self, kind):
        """Returns the state of each target's last action. A pending one gives the mode in which it waits."""
        return {
            act.target: act.state if act.state != "pending" else "approve" if act.approve_by else "live"
            for act in sorted(self.acts.values(), key=lambda act: act.number)
            if act.kind == kind
        }

    def steps(self, target):
        acts = sorted(self.acts.values(), key=lambda act: act.number)
        return [f"{act.kind} {act.state}" for act in acts if act.target == target]

    def climb(self, times=3):
        for _ in range(times):
            self.run_and_settle()
