"""People with scoped tokens give random orders in a rehearsal, while targets pass between their teams."""

from functools import partial

from msgspec.structs import replace

from galewatch.gate import records
from tests.check import runbooks

SCOPES = {
    "dee": [(("role=db",),)] * 3 + [(("role=db",), ("role=web",)), None],
    "wes": [(("role=web",), ("id=h1", "role!=db"))],
    "nia": [(("role!=db",),)],
    "ada": [None],
}
"""One person may have several tokens."""


def signed(random):
    author = random.choice(list(SCOPES))
    return {"author": author, "scope": random.choice(SCOPES[author])}


def give_an_order(cluster, random):
    """Most are about what the agent has just been doing. Their lifts may come from other people."""
    if not cluster.decisions:
        return
    decision, signature = random.choice(cluster.decisions[-5:]), signed(random)
    kind, target = cluster.policy.actions[decision.kind], decision.subject

    def lift_later(order):
        for who in signed(random), signature, {"author": signature["author"], "scope": None}:
            cluster._after(random.uniform(1, 25), partial(cluster.give, replace(order, **who)))

    match random.choice(
        ["stop", "hold", "select", "select", "mode", "answer", "answer", "act", "undo", "release"]
    ):
        case "stop" if random.random() < 0.5:
            cluster.give(records.Stop(stopped=True, **signature))
            lift_later(records.Stop(stopped=False, only_own=random.random() < 0.5))
        case "hold" | "select" as how:
            select = tuple(sorted(random.choice(runbooks.SELECTS[:3]))) if how == "select" else None
            of_kind = random.choice([None, None, decision.kind])
            release = records.Hold(kind.target, "" if select else target, False, of_kind, select=select)
            cluster.give(
                replace(release, held=True, expires_s=random.choice([None, 10.0, 40.0]), **signature)
            )
            lift_later(replace(release, placed_by=random.choice([None, None, signature["author"]])))
        case "mode":
            cluster.give(records.SetMode(decision.kind, "approve", 60, **signature))
            cluster._after(
                random.uniform(10, 40), partial(cluster.give, records.SetMode(decision.kind, "live"))
            )
        case "answer" if pending := [act for act in cluster.actions.values() if act.state == "pending"]:
            act = random.choice(pending)
            subject = cluster.policy.actions[act.kind].target, act.target
            cluster.give(records.Approve(act.id, random.random() < 0.5, subject=subject, **signature))
        case "act" if not kind.reverts_deploy_within_s:
            cluster.request(decision.kind, target, **signature)
        case "undo" if undo := cluster.policy.undo_of(decision.kind):
            cluster.request(undo, target, **signature)
        case "release":
            cluster.give(records.Hold(kind.target, target, False, decision.kind, **signature))
