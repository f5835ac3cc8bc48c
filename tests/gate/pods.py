"""A service whose pods come and go, on a gate that is driven by hand."""

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.premises import plan
from galewatch.log.entries import Kind
from galewatch.policy.world import Need
from tests.gate.rig import Rig

ROLLBACK = Need("rollback_deploy", "web")
GOOD, BAD = 0.001, 0.5
SCRAPE_S = 2.0


def pods(version, hosts, each=1):
    """Their names say their version and host."""
    return [f"{version}-{host}-{number}" for host in hosts for number in range(each)]


def listed(name, ready=True):
    version, host, _ = name.split("-")
    return {"id": name, "host": f"h{host}", "version": version, "ready": ready}


class Web(Rig):
    """It runs v1. With `instances` they are listed, and otherwise it has an entry on each host."""

    def __init__(self, hosts=3, instances=None, policy=None, **more):
        names = [f"h{number}" for number in range(hosts)]
        service = {"id": "web", "group": "g", "tenant": "t", "version": "v1", **more}
        service |= {"hosts": names} if instances is None else {"instances": list(map(listed, instances))}
        machines = [{"id": name, "rack": "r"} for name in names]
        super().__init__(policy, {"hosts": machines, "tenants": [{"id": "t"}], "services": [service]})

    def deploy(self, version, age_s=0.0):
        self.wait(0.5)
        self.send("deploy", None, service="web", text=version, age_s=age_s)

    def update(self, add=(), remove=(), ready=True, **fields):
        instances = [listed(name, ready) for name in add]
        answer = self.patch(
            updates=[{"service": "web", "instances": instances, "remove": list(remove), **fields}]
        )
        assert answer.error is None, answer.message

    def scrape(self, good=(), bad=(), times=3, age_s=0.0, variant=0):
        """A name that is only a host's number is that host's entry."""
        for _ in range(times):
            self.wait(SCRAPE_S)
            events = [
                self._event(name, value, age_s)
                for names, value in ((good, GOOD), (bad, BAD))
                for name in names
            ]
            self.append(
                Kind.EVENTS,
                pack_frame([self.index().rows(events, None, [variant] * len(events) if variant else ())]),
                len(events),
            )
        self.wait(0.01)

    def _event(self, name, value, age_s):
        host, instance = (name, None) if isinstance(name, int) else (name.split("-")[1], name)
        return Event(self.time - age_s, "error_rate", "web", f"h{host}", value=value, instance=instance)

    @property
    def proposed(self):
        """The rollback that an open slot is about, as (from, to)."""
        decider, action = self.gate.decider, self.gate.world.policy.actions[ROLLBACK.kind]
        if ROLLBACK not in decider.cases.open:
            return None
        standing, notices = decider.targets.standing_for(ROLLBACK), decider.cases[ROLLBACK].status.notices
        params = plan(ROLLBACK.kind, action, standing, notices, self.time).params
        return params["from"], params["to"]

    def roll_back(self, expected):
        assert self.proposed == expected
        self.do(*ROLLBACK, params=dict(zip(("from", "to"), expected, strict=True)))

    @property
    def paged(self):
        """The key of every page that was ever raised."""
        return list(self.gate.memory.pages.listed)
