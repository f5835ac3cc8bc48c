"""A fleet of three racks for the tests of incidents, and a rig that plays its replicas and receivers."""

import json

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.gate import records
from galewatch.gate.state.incident_views import IncidentsWanted
from galewatch.log.entries import Kind
from tests.gate.rig import WORKERS, Rig

POLICY = b"""format: 1
signals: {hw_errors: {of: host}, unit_failed: {of: host}, probe: {of: instance}}
conditions:
  faulty: {signal: hw_errors, fires: {above: 10}, clears: {below: 1}}
  down: {signal: unit_failed, fires: {above: 10}, clears: {below: 1}}
  dead: {signal: probe, fires: {above: 10}, clears: {below: 1}}
actions:
  drain: {target: host, when: [{condition: faulty, is: firing}]}
  undrain: {target: host, undoes: drain, when: [{condition: faulty, is: clear}]}
  restart: {target: host, when: [{condition: down, is: firing}], settles_s: 3}
  reboot: {target: host, after: restart, when: [{condition: down, is: firing}], settles_s: 3}
  replace: {target: instance, when: [{condition: dead, is: firing}], settles_s: 3}
rules:
  rack_budget: {type: budget, action: drain, per: rack, share: 0.5, at_least: 1, page: true}
  restarts: {type: budget, action: restart, per: fleet, share: 1, at_least: 1}
  reboots: {type: budget, action: reboot, per: fleet, share: 1, at_least: 1}
  attempts: {type: rate, actions: [replace], times: 1, per_s: 3600}
"""
BOUNCE = b"  bounce: {target: service, when: [{condition: dead, is: firing, on_more_than: 0}]}\n"
WITH_A_SERVICE_KIND = POLICY.replace(b"rules:", BOUNCE + b"rules:")
RACKS = {rack: [f"{rack}{number}" for number in range(8)] for rack in "abc"}
HOSTS = [host for hosts in RACKS.values() for host in hosts]
SERVICES = [f"s{number}" for number in range(4)]


def host_entry(host, rack=None, team=None):
    return {
        "id": host,
        "rack": rack or host[0],
        "labels": {"team": team or ("db" if host[1] < "3" else "web")},
    }


def inventory():
    """The service sN has an instance on the Nth host of each rack."""
    services = [
        {
            **{"id": service, "group": "g", "tenant": "t", "version": "v1", "labels": {"team": "web"}},
            "instances": [{"id": f"{service}-{rack}", "host": RACKS[rack][number]} for rack in RACKS],
        }
        for number, service in enumerate(SERVICES)
    ]
    return {"hosts": list(map(host_entry, HOSTS)), "tenants": [{"id": "t"}], "services": services}


class RackRig(Rig):
    def __init__(self, policy=POLICY):
        super().__init__(policy, inventory())
        self.ailing = set()
        """Each signal that reads bad, with its host."""
        self.silent = set()

    def ail(self, signal, *hosts):
        self.ailing |= {(signal, host) for host in hosts}
        self.scrape()

    def cure(self, *hosts):
        self.ailing = {(signal, host) for signal, host in self.ailing if hosts and host not in hosts}
        self.scrape()

    def scrape(self, after_s=0.0):
        """Sends a whole run of every series."""
        self.wait(after_s)
        subjects = [(signal, {"host": host}) for signal in ("hw_errors", "unit_failed") for host in HOSTS]
        for number, service in enumerate(SERVICES):
            places = (
                {"host": hosts[number], "instance": f"{service}-{rack}"} for rack, hosts in RACKS.items()
            )
            subjects += [("probe", {"service": service, **place}) for place in places]
        events = [
            Event(
                self.time + run / 1000, signal, value=50 * ((signal, names["host"]) in self.ailing), **names
            )
            for run in range(1, 4)
            for signal, names in subjects
            if names["host"] not in self.silent
        ]
        self.time, self.steady = self.time + 0.003, self.steady + 0.003
        self.append(Kind.EVENTS, pack_frame([self.index().rows(events)]), len(events))
        self.wait(0.01)

    def vote_for_all(self):
        """Two replicas back every open slot, until none is left that they could carry."""
        for key, state in sorted(
            self.gate.view.targets.items()
        ):  # Only a vote has a shard read newer samples.
            for kind, *_ in state.retried:
                if kind == "drain":
                    self.vote(kind, key.removeprefix("host:"), "y")
        for _ in range(3):
            plans = {
                need: plan
                for decider in self.gate.deciders
                for need, plan in decider.slots.open_rollbacks().items()
            }
            for worker in WORKERS[:2] if plans else ():
                self.report(
                    worker, [self.proposal(need, True, plan.params) for need, plan in sorted(plans.items())]
                )

    def runnable(self):
        return [act for act in self.live.values() if act.state == "pending" and act.approve_by is None]

    def run_all(self, outcome="done"):
        self.vote_for_all()
        for act in self.runnable():
            self.claim(act)
            self.result(act, outcome)

    def run_and_settle(self, outcome="done"):
        self.run_all(outcome)
        for _ in range(2):
            self.scrape(4)

    def taken(self, kind):
        """Lists the target of each of the agent's real actions of this kind."""
        acts = self.acts.values()
        return [act.target for act in acts if act.kind == kind and act.state not in ("cancelled", "shadow")]

    def receiver(self, name, *where, type="pagerduty"):
        value = json.dumps({"type": type, "url": "http://r", "where": where})
        self.record(records.Setting(f"receiver.{name}", value))

    def deliver(self, is_taken=lambda page, name: True):
        """The pager and the receivers take what they are owed."""
        listed, controls = self.gate.memory.pages.listed.values(), self.gate.memory.controls
        by_receivers = [
            records.Taken(
                name,
                records.setting_digest(controls.setting(name)),
                [page.number for page in listed if name in page.owed and is_taken(page, name)],
                [],
            )
            for name in sorted({name for page in listed for name in page.owed})
        ]
        self.record(records.Paged([page.number for page in listed if is_taken(page, "pager")], by_receivers))

    def at(self, name="pager"):
        """Returns the keys that stand at the pager or a receiver, or are on their way there."""
        name = name if name == "pager" else f"receiver.{name}"
        return {key for key, page in self.pages.items() if name in page.sent_to}

    def incidents(self, **wanted):
        view = self.gate.view
        return view.incidents.show(IncidentsWanted(0, **wanted), view.memory.controls, self.head)

    def members(self, incident=1):
        return self.incidents(id=incident, with_members=True)[0].members

    def order(self, verb, kind, incident=1, prefix=None, **more):
        return self.record(
            records.IncidentOrder(incident, verb, kind, prefix or self.head, **{"author": "ada"} | more)
        )

    def hold(self, held=True, incident=1, **more):
        return self.record(records.Hold("host", "", held, incident=incident, **{"author": "ada"} | more))

    def retry(self, kind, target, prefix=None, **more):
        return self.record(records.Retry(kind, target, prefix or self.head, author="ada", **more))
