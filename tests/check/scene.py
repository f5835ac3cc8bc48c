"""Builds small records by hand: a log, with what honest clients and an honest target would have seen."""

import msgspec
from msgspec.structs import replace

from galewatch_lab.check.api import (
    Action,
    ActionState,
    Approve,
    Decision,
    Host,
    Inventory,
    Patch,
    Service,
    Tenant,
    Voter,
    batch_digest,
    digest,
    line_hashes,
)
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Threshold
from galewatch_lab.check.reading.controls import as_sent
from galewatch_lab.check.record import (
    ActionRead,
    Answer,
    Batch,
    DecisionsRead,
    Execute,
    LogRead,
    OperatorRequest,
    OrderSent,
    PagerCall,
    Patched,
    Reconfigured,
    Record,
    Run,
    Settle,
)

MACHINES = ["n1", "n2", "n3", "n4", "n5"]
# Four racks of five, so one drain a rack and three in the fleet.
INVENTORY = Inventory(
    hosts=[Host(f"h{number}", f"r{number // 5}") for number in range(20)],
    tenants=[Tenant("t")],
    services=[
        Service("web", "g1", "t", ["h0", "h1", "h2"], "v1"),
        Service("pair", "g2", "t", ["h4", "h9"], "v1"),
    ],
)


def edited(section, name, policy=REFERENCE, **fields):
    """A policy with some fields of one of its parts changed."""
    parts = getattr(policy, section)
    return replace(policy, **{section: parts | {name: replace(parts[name], **fields)}})


def threshold(condition, above):
    return edited("conditions", condition, fires=Threshold(above=above))


class Scene:
    def __init__(self, target="settles", policy=REFERENCE):
        self.run = Run(1, INVENTORY, target, MACHINES, policy=policy)
        self.time = 1000.0
        self.entries = []
        self.seen = []
        self.decisions = []
        self.tick()
        for machine in MACHINES:
            self.append("join", worker=machine, session="s")

    @property
    def head(self):
        return len(self.entries)

    def append(self, type_, **fields):
        self.entries.append({"position": self.head + 1, "time": self.time, "type": type_, **fields})

    def add_machines(self, **zones):
        founders = [{"name": name, "zone": zone} for zone, name in enumerate(MACHINES)]
        self.append("configure", replaces=0, founders=founders)
        self.append("enlist", machines=[{"name": name, "zone": zone} for name, zone in zones.items()])
        for machine in zones:
            self.append("join", worker=machine, session="s")

    def tick(self, seconds=0.1):
        self.time += seconds
        self.append("tick")

    def wait(self, seconds):
        for _ in range(seconds):
            self.tick(1)

    def send(self, *events, age=0.0):
        self.time += 0.01
        first = self.time - age - 1e-5 * len(events)
        events = [{"ts": first + 1e-5 * number, **event} for number, event in enumerate(events)]
        answer = Answer("n1", self.time - 0.002, self.time + 0.002, 200, self.head + 1, len(events))
        body = msgspec.json.Encoder().encode_lines(events)
        self.seen.append(Batch("p", self.head, self.time - 0.003, len(events), batch_digest(body), [answer]))
        for event in events:
            self.append("event", event=event)

    def hardware(self, host, *values, age=0.0):
        self.send(*({"host": host, "signal": "hw_errors", "value": value} for value in values), age=age)

    def fail(self, *hosts):
        for host in hosts:
            self.hardware(host, 11, 11, 11)

    def errors(self, *hosts, value=0.1, age=0.0):
        events = ({"service": "web", "host": h, "signal": "error_rate", "value": value} for h in hosts * 3)
        self.send(*events, age=age)

    def deploy(self, version, age=0.0):
        self.send({"service": "web", "signal": "deploy", "text": version}, age=age)

    def retract(self, signal, host, first):
        self.append(
            "retract", signal=signal, subject={"host": host}, retraction={"first": first, "last": self.head}
        )

    def vote(self, machine, kind, target, act=True, **fields):
        """Logs one replica's answer, and returns how a decision would name it."""
        call, prefix = f"call {self.head}", self.head
        proposal = {"need": [kind, target], "call": call, "act": act, "reasoned_at": prefix} | fields
        self.append("report", worker=machine, session="s", seq=self.head, prefix=prefix, proposals=[proposal])
        return Voter(f"{fields.get('second', 'g')}/{machine}", self.head, call, prefix)

    def decide(self, kind, target, params=None, outcome="act", operator=False, **fields):
        if "supporters" not in fields:
            voters = [] if operator or outcome != "act" else MACHINES[:2]
            fields["supporters"] = [self.vote(machine, kind, target) for machine in voters]
        prefix = min((voter.prefix for voter in fields["supporters"]), default=self.head)
        self.tick()
        number = len(self.decisions) + 1
        fields = {"slot": f"g/{number}", "opened": self.time - 1, "prefix": prefix, "reasoned_at": 1} | fields
        action = Action(f"a{number}", kind, target, params or {})
        decision = Decision(number, self.head, self.time, outcome=outcome, action=action, kind=kind, **fields)
        self.decisions.append(decision)
        call = ("n2", self.time - 0.002, self.time + 0.002, 200)
        self.seen.append(DecisionsRead(*call, number - 1, 10, [decision]))
        if operator:
            self.seen.append(
                OperatorRequest(*call, f"k{number}", kind, target, {}, decision.prefix, decision)
            )
        return decision

    def claim(self, decision, attempt=1, actuator=""):
        self.append("claim", action=decision.action.id, attempt=attempt, actuator=actuator)

    def finish(self, decision, state="done", claim=True):
        action = decision.action
        if state not in ("cancelled", "shadow"):
            if claim:
                self.claim(decision)
            status, until = (409, None) if state == "refused" else (200, self.time + 1)
            what = (action.kind, action.target, action.params)
            self.seen.append(Execute(self.time, action.id, 1, decision.number, *what, status, until))
        self.tick(1)
        if state in ("failed", "refused", "overruled"):
            self.append("result", action=action.id, attempt=1, outcome=state)
            if state != "refused":
                self.seen.append(Settle(self.time, action.id, 1, 200, "failed"))
            state = "failed"
        self.read_action(ActionState(action.id, state, 1, self.time, self.head))

    def attempt_twice(self, steps):
        """A drain's second attempt runs, after these steps. A cancellation is "taken" or "refused"."""
        self.fail("h0")
        drain = self.decide("drain_host", "h0")
        action = drain.action.id
        for step in steps.split():
            if step in ("taken", "refused"):
                self.order(Approve(action, False))
                self.change(OrderSent, status=200 if step == "taken" else 409)
            elif step in ("void", "unsent"):
                self.append("result", action=action, attempt=1, outcome=step)
            else:
                self.claim(drain, int(step[-1]))
        self.seen.append(Settle(self.time - 0.001, action, 1, 200, "void"))
        self.finish(drain, claim=False)
        self.change(Execute, attempt=2)

    def order(self, order):
        order = replace(order, reason=f"order at {self.head + 1}")
        self.time += 0.01
        fields = msgspec.to_builtins(order)
        self.append(fields.pop("type"), **fields)
        self.seen.append(
            OrderSent(
                "n1",
                self.time - 0.002,
                self.time + 0.002,
                200,
                as_sent(order) if order.scope else replace(order, author=""),
            )
        )

    def configure(self, **change):
        self.time += 0.01
        version = 1 + sum(entry["type"] == "configure" for entry in self.entries)
        self.append("configure", replaces=version)
        self.seen.append(Reconfigured(self.time - 0.002, self.time + 0.002, version, **change))

    def patch(self, **parts):
        self.time += 0.01
        patch, seq = Patch(**parts), 1 + sum(entry["type"] == "change" for entry in self.entries)
        self.append("change", patch=patch, producer="c", seq=seq)
        answer = Answer("n1", self.time - 0.002, self.time + 0.002, 200, self.head, 1)
        self.seen.append(Patched("c", seq, self.time, patch, [answer]))

    def move(self, *hosts):
        self.patch(services=[Service("web", "g1", "t", [*hosts], "v1")])

    def paged(self, key, taken=True, **details):
        self.seen.append(PagerCall.of(self.time, key, taken, "", details))

    def read_action(self, view):
        self.seen.append(ActionRead("n3", self.time + 0.001, self.time + 0.002, 200, view.id, view))

    def act(self, kind, target, params=None, state="done", **fields):
        decision = self.decide(kind, target, params, **fields)
        self.finish(decision, state)
        return decision

    def page(self, start, count):
        return msgspec.json.Encoder().encode_lines(self.entries[start - 1 : start - 1 + count])

    def read_log(self, start, limit, count, machine="n4"):
        call = (machine, self.time + 0.003, self.time + 0.004, 200)
        self.seen.append(LogRead(*call, start, limit, count, digest(line_hashes(self.page(start, count)))))

    def change(self, kind, index=-1, /, **fields):
        """Doctors one observation of that kind."""
        at = [at for at, seen in enumerate(self.seen) if type(seen) is kind][index]
        self.seen[at] = replace(self.seen[at], **fields)

    def last(self, kind):
        return [seen for seen in self.seen if type(seen) is kind][-1]

    def record(self, page_entries=7):
        self.tick()
        self.read_log(self.head, 10, 1)
        self.seen.append(DecisionsRead("n5", self.time + 0.1, self.time + 0.2, 200, len(self.decisions), 10))
        pages = [self.page(start, page_entries) for start in range(1, self.head + 1, page_entries)]
        return Record(self.run, self.seen, pages)

    def judge(self, page_entries=7):
        return judge(self.record(page_entries))
