"""An entry that is set aside stops all actions from its own position, which clients may have seen already."""

from galewatch_lab.simulation.clients import Clients
from tests.known_bugs.staging import given
from tests.known_bugs.test_disagreements import bug
from tests.simulation.aimed import one_gate_alone_decides_nothing, simulate_aimed


@bug("5300: one gate alone says that no stop stands")
def test_5300_a_read_after_an_entry_that_is_set_aside_shows_its_stop(monkeypatch):
    send, stops = Clients.send, []

    async def send_and_read(clients, producer, events):
        await send(clients, producer, events)
        if events[0].get("tenant") == "t1":  # This batch follows the need that the stop will block.
            stops.append((await clients.order("GET", "controls"))["stop"])

    monkeypatch.setattr(Clients, "send", send_and_read)
    outcome = simulate_aimed(one_gate_alone_decides_nothing, 0)
    given(outcome.failure is None and outcome.marks["decision: blocked"] and len(stops) == 1)
    assert stops[0]
