"""A gate and five replicas in one thread, under a test's own policy. Every action succeeds after 2 s."""

from msgspec.structs import replace

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.evidence.event import Event
from galewatch.gate import records
from galewatch.policy.inventory import Host, Inventory, Patch, Service, Tenant
from galewatch.policy.parse import parse_policy

START = 1_800_000_000.0
HOSTS = [Host(f"h{number}", "r1", labels={"role": "db" if number < 2 else "web"}) for number in range(6)]
SERVICES = [
    Service(name, "g", "t", ("h0", "h2", "h4"), "v1", labels={"tier": tier})
    for name, tier in (("cart", "gold"), ("blog", "tin"))
]
DRAINS = """
actions:
  drain: {target: host, when: [{condition: bad, is: firing}]}
  undrain: {target: host, undoes: drain, when: [{condition: bad, is: clear}]}
"""


def policy_of(text):
    rest = "" if "actions:" in text else "actions: {}"
    return parse_policy(f"format: 1\n{text}\n{rest}".encode())


class Site(Rehearsal):
    def __init__(self, policy):
        super().__init__(policy_of(policy), Inventory(HOSTS, [Tenant("t")], SERVICES), START)
        self.calls, think = [], self._reasoner.think
        """When each call to the reasoner began."""

        def think_for_two_seconds(question):
            self.calls.append(self.time - START)
            return 2.0, think(question)[1]

        self._reasoner.think = think_for_two_seconds

    def wait(self, seconds):
        self.run_until(self.time + seconds)

    def report(self, signal, seconds, gap_s=1.0, labels=None, **by_host):
        """Each host sends its value after every gap."""
        for _ in range(round(seconds / gap_s)):
            self.wait(gap_s)
            self.send(
                [
                    Event(self.time, signal, host=host, value=value, labels=labels)
                    for host, value in by_host.items()
                ]
            )

    def relabel(self, host, **labels):
        patch = Patch([replace(one, labels=labels) for one in HOSTS if one.id == host])
        self.order(records.Change(records.pack_patch(patch)))

    def acted(self):
        """Each action, with the seconds from the start until it was decided."""
        return {
            f"{one.kind} {one.subject}": one.time - START for one in self.decisions if one.outcome == "act"
        }
