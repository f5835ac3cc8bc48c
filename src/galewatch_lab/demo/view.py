"""Draws a scene. Whatever came from the cluster is passed as `Text`, so it is never read as markup."""

from rich.console import Group, RenderableType
from rich.layout import Layout
from rich.panel import Panel
from rich.table import Table
from rich.text import Text

from galewatch_lab.demo.scene import Scene, Why
from galewatch_lab.fleet.script import Incident

_SHOULD = {
    "act": "real",
    "hold": "look-alike",
    "hold_then_act": "look-alike",
    "either": "borderline",
    "nothing": "harmless",
}
_HEADER_ROWS, _INCIDENT_ROWS_MIN = 4, 4


def screen(scene: Scene, now: float, height: int) -> RenderableType:
    """Incidents get a third of the screen, and the traces as many lines as the rest allows."""
    incident_rows = max(_INCIDENT_ROWS_MIN, height // 3 - 4)
    lines_each = max(1, (height - _HEADER_ROWS - incident_rows - 2 - 4) // len(scene.machines))
    layout = Layout()
    layout.split_column(
        Layout(_header(scene, now), size=_HEADER_ROWS),
        Layout(_incidents(scene, now, incident_rows), size=incident_rows + 2),
        Layout(spotlight(scene, scene.spotlight, lines_each)),
    )
    return layout


def incident_cells(scene: Scene, incident: Incident, now: float) -> list[Text]:
    decision = scene.decision_on(incident)
    if decision is None:
        pending = incident.answer == "act" and now >= scene.start + incident.due_s
        outcome = Text("deciding", "yellow") if pending else Text("watching", "dim")
    elif decision.outcome == "act" and decision.action:
        times = scene.executions(decision)
        ran = {0: "", 1: ", ran once"}.get(times, f", ran {times} times")
        wrong = incident.answer == "hold" or times > 1
        outcome = Text(f"{decision.action.kind}{ran}", "red" if wrong else "green")
    else:
        outcome = Text(decision.outcome.replace("_", " "), "cyan")
    return [
        Text(f"{incident.due_s:3.0f} s", "dim"),
        Text(scene.name(incident)),
        Text(incident.story),
        Text(_SHOULD[incident.answer], "dim"),
        outcome,
    ]


def spotlight(scene: Scene, why: Why | None, lines_each: int) -> Panel:
    """One decision: each replica's own way to its vote, then the decision and its action."""
    if why is None or why.decision.action is None:
        return Panel(Text("No decision yet.", "dim"), title="Five replicas, one decision", title_align="left")
    decision, action = why.decision, why.decision.action
    votes = Table.grid(padding=(0, 1), expand=True)
    votes.add_column(no_wrap=True)
    votes.add_column(no_wrap=True)
    votes.add_column(no_wrap=True, overflow="ellipsis", ratio=1)
    basis = max((vote.basis for vote in why.votes), default=0)
    for vote in why.last_votes:
        lines = [
            Text(vote.summary if vote.basis == basis else f"Before the evidence changed: {vote.summary}"),
            *(Text(f"  {step}", "dim") for step in _abridge(vote.trace, lines_each - 1)),
        ]
        votes.add_row(
            Text(vote.replica, "bold"), Text("act", "green") if vote.act else Text("hold", "cyan"), lines[0]
        )
        for line in lines[1:]:
            votes.add_row("", "", line)
    if silent := len(scene.machines) - len(why.last_votes):
        votes.add_row("", "", Text(f"The decision did not wait for the other {silent}.", "dim italic"))
    what = " ".join([action.kind, action.target, *(f"{key} {value}" for key, value in action.params.items())])
    times = scene.executions(decision)
    ending = Text.assemble(
        (f"Decision {decision.number}: ", "bold"),
        (what, "bold green"),
        f", at log position {decision.position:,}\n",
        ("Action: ", "bold"),
        f"the target has received it {'once' if times == 1 else f'{times} times'}",
    )
    return Panel(Group(votes, ending), title="Five replicas, one decision", title_align="left")


def _abridge(trace: list[str], steps: int) -> list[str]:
    """The opening goes first: it only restates the question."""
    return trace[len(trace) > steps :][:steps]


def _header(scene: Scene, now: float) -> RenderableType:
    workload = scene.script.workload
    machines = []
    for name in scene.machines:
        status = scene.statuses.get(name)
        if name == scene.killed:
            machines.append(Text(f" {name} killed ", "bold white on red"))
        elif status is None or not status.ready:
            machines.append(Text(f" {name} not ready ", "black on yellow"))
        elif status.leader == name:
            machines.append(Text(f" {name} leader ", "bold black on green"))
        else:
            machines.append(Text(f" {name} ready ", "green"))
    head = max((status.head or 0 for status in scene.statuses.values() if status), default=0)
    title = Text.assemble(
        ("Galewatch  ", "bold"),
        f"{len(scene.script.fleet.services):,} services, {head:,} log entries, ",
        f"{len(scene.decisions)} decisions",
        (f"  {max(0, now - scene.start):.0f} of {workload.end_s:.0f} s", "dim"),
    )
    return Group(title, Text(" ").join(machines), Text(scene.caption, "bold yellow"))


def _incidents(scene: Scene, now: float, rows: int) -> Panel:
    """The latest to have become plain. One that is still building up has nothing to show yet."""
    plain = [incident for incident in scene.script.incidents if scene.start + incident.due_s <= now]
    table = Table.grid(padding=(0, 1))
    for _ in range(5):
        table.add_column(no_wrap=True)
    for incident in sorted(plain, key=lambda incident: incident.due_s)[-rows:]:
        table.add_row(*incident_cells(scene, incident, now))
    return Panel(table, title="Incidents", title_align="left")
