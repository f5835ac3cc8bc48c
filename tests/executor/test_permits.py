"""What allowed an effect is checked just before it: against the log's head, with the connection open."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest
from yarl import URL

from galewatch.actuators import http
from galewatch.actuators.base import Attempt, Outcome, Withheld
from galewatch.actuators.webhook import Webhook
from galewatch.errors import Unavailable
from galewatch.evidence.portrait import portray
from galewatch.executor import view as viewing
from galewatch.executor.tending import ActionReconciler
from galewatch.executor.view import ExecutorView
from galewatch.gate import api, records, work
from galewatch.gate.view.dispatch import Dispatcher
from galewatch.log.entries import Entry, Head, Kind, Latest
from galewatch.log.ledger.basis import latest_after
from galewatch.log.ledger.orders import pack_record
from tests.actuators.test_webhook import respond, serving
from tests.gate.rig import Rig

ATTEMPT = Attempt("a-1", 1, 17, "drain_host", "h1", {})


@pytest.mark.parametrize("verb", ["execute", "settle"])
def test_a_call_that_is_withheld_sends_no_byte(verb):
    async def scenario():
        connected, received = asyncio.Event(), asyncio.Queue()

        async def accept(reader, writer):
            connected.set()
            received.put_nowait(await reader.read())
            writer.close()

        async def refuse():
            await connected.wait()
            raise Withheld("stopped")

        async with await asyncio.start_server(accept, "127.0.0.1", 0) as server:
            actuator = Webhook(lambda: URL(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"))
            with pytest.raises(Withheld):
                await getattr(actuator, verb)(ATTEMPT, refuse)
            await actuator.close()
            return await received.get()

    assert asyncio.run(scenario()) == b""


def test_a_call_that_waited_for_a_connection_obeys_a_stop_from_meanwhile(monkeypatch):
    monkeypatch.setattr(http, "CONNECTIONS_MAX", 1)
    monkeypatch.setattr(http, "CONNECT_TIMEOUT_S", 60)
    stops = []

    async def stop_and_answer(request):
        stops.append("stop")
        return await respond(200)(request)

    async def permit():
        if stops:
            raise Withheld("stopped")

    async def scenario():
        async with serving(stop_and_answer) as (url, received):
            actuator = Webhook(lambda: URL(url))
            calls = [actuator.execute(ATTEMPT, permit) for _ in range(3)]
            ended = await asyncio.gather(*calls, return_exceptions=True)
            await actuator.close()
            return ended, received

    (first, *others), received = asyncio.run(scenario())
    assert (first.outcome, list(map(type, others)), len(received)) == (Outcome.DONE, [Withheld] * 2, 1)


class Machine:
    """An executor's view, with the log and the gate that it asks. The test moves them, and the clock."""

    def __init__(self, monkeypatch):
        self.head, self.applied, self.now, self.seen = Head(1, 1), 1, 0.0, []
        self.at_barrier = self.at_poll = lambda: None
        monkeypatch.setattr(viewing, "time", SimpleNamespace(monotonic=lambda: self.now))
        self.view = ExecutorView("n1", self, self)

    def log(self, record):
        index = self.head.index + 1
        entry = Entry(index, 1, index, 1, 0.0, 0.0, Kind.RECORD, [], [], pack_record(record))
        self.head = Head(index, index, 0, latest_after(self.head.latest, entry))

    async def barrier(self):
        head = self.head
        self.at_barrier()
        return head

    async def ask(self, method, wanted):
        if method is not work.WORK:
            return None
        if wanted.after and not wanted.through:
            await asyncio.Event().wait()  # There is no news of any action.
        self.at_poll()
        return work.ExecutorWork(self.applied, self.applied, False, [], {}, 0, [], 1)

    def confirm(self):
        """How far the view had come each time that it was asked for objections."""

        async def objection():
            self.seen.append(self.view.index)

        async def scenario():
            following = asyncio.create_task(self.view.follow(list, lambda _: None))
            try:
                while not self.view.index:
                    await asyncio.sleep(0)
                await asyncio.sleep(5 * viewing.STEP_GAP_S)
                self.begin()
                await asyncio.wait_for(self.view.confirm("h1", "a-1", objection, "its-host"), 60)
            finally:
                following.cancel()

        asyncio.run(scenario())
        return self.seen


def test_an_effect_waits_for_a_gate_that_lags_however_long_it_takes(monkeypatch):
    def creep():
        machine.applied, machine.now = machine.applied + 1, machine.now + 2

    def begin():
        machine.head, machine.at_poll = Head(20, 20), creep

    machine = Machine(monkeypatch)
    machine.begin = begin
    assert machine.confirm() == [20]


@pytest.mark.parametrize("barriers_before", [0, 1])
def test_a_view_of_entries_that_a_restore_has_lost_allows_nothing(monkeypatch, barriers_before):
    def restore():
        machine.head, machine.applied = Head(9, 9, 8, Latest(generation=1)), 9

    def begin():
        if barriers_before:
            machine.at_barrier = restore
        else:
            restore()

    machine = Machine(monkeypatch)
    machine.head, machine.applied, machine.begin = Head(50, 50), 50, begin
    assert machine.confirm()[-1] == 9


def test_a_stop_that_comes_while_it_waits_for_the_gate_is_seen(monkeypatch):
    def stop():
        machine.applied, machine.head = machine.head.index, Head(9, 9, stop_index=9)

    def begin():
        machine.head, machine.at_poll = Head(5, 5), stop

    machine = Machine(monkeypatch)
    machine.begin = begin
    assert machine.confirm()[-1] == 9


@pytest.mark.parametrize(
    "order",
    [
        records.Hold("host", "h1", True),
        records.Hold("host", "", True, select=("rack=r1",)),
        records.Hold("host", "its-host", True),
        records.Approve("a-1", False),
        records.Resolve("a-1", "failed"),
    ],
    ids=["hold", "selector", "instance's host", "cancel", "resolve"],
)
@pytest.mark.parametrize("step_s", [0.001, 1])
def test_an_order_that_comes_while_it_waits_for_the_gate_is_seen(monkeypatch, order, step_s):
    def creep():
        machine.applied, machine.now = machine.applied + 1, machine.now + step_s
        if machine.applied == 9:
            machine.log(order)

    def begin():
        machine.head, machine.at_poll = Head(9, 9), creep

    machine = Machine(monkeypatch)
    machine.begin = begin
    assert machine.confirm() == [9, 10]


def test_a_stream_of_holds_on_other_targets_starves_no_effect_even_behind_a_gate_that_lags(monkeypatch):
    def creep():
        machine.applied, machine.now = machine.applied + 1, machine.now + 1
        machine.log(records.Hold("host", f"other-{machine.applied}", True))

    def begin():
        machine.head, machine.at_poll = Head(5, 5), creep

    machine = Machine(monkeypatch)
    machine.begin = begin
    assert machine.confirm()[0] == 5


@pytest.mark.parametrize("barriers_before", [0, 1])
def test_a_check_that_was_interrupted_by_a_pause_allows_nothing_by_itself(monkeypatch, barriers_before):
    def pause():
        if next(count) == barriers_before:
            machine.now, machine.head, machine.applied = 100, Head(7, 7), 7

    machine, count = Machine(monkeypatch), iter(range(100))
    machine.begin = lambda: setattr(machine, "at_barrier", pause)
    if barriers_before:
        assert machine.confirm() == [1, 7]
    else:
        with pytest.raises(Withheld):
            machine.confirm()


def test_a_gate_that_has_stopped_short_of_the_head_allows_nothing(monkeypatch):
    def begin():
        machine.head, machine.at_poll = Head(5, 5), lambda: setattr(machine, "now", machine.now + 5)

    monkeypatch.setattr(viewing, "STALL_S", 0.05)
    machine = Machine(monkeypatch)
    machine.begin = begin
    with pytest.raises(Withheld):
        machine.confirm()
    assert machine.seen == []


async def tend_once(machine):
    reconciler = ActionReconciler(machine, machine, machine, machine, machine)
    for actuator, in_force in (await reconciler.in_force(lambda _: True)).items():
        await reconciler.tend(actuator, in_force)


class Tended:
    """A drain that is in force at a real gate, and an actuator that wants to write for it."""

    index, machine = 0, "n1"

    def __init__(self):
        self.rig, self.looked, self.wrote = Rig(), [], []
        self.rig.fail("h5")
        self.rig.do("drain_host", "h5")
        self.actuators, self.sites = {"actuator": "kubernetes:///kubeconfig"}, {}

    def actuator_for(self, kind, target):
        return self.actuators["actuator"]

    async def barrier(self):
        return Head(0, 0)

    async def ask(self, method, asked):
        gate = self.rig.gate
        if method is api.IN_FORCE:
            return Dispatcher(gate.view).in_force(asked.machine)
        if method is api.EXPLAIN:
            return [api.Explanation(portray(gate.shards[0].observations, "host", asked.target), {})]
        settings = {"actuator": records.Setting("actuator", self.actuators["actuator"])}
        controls = msgspec.structs.replace(gate.memory.controls, settings=settings)
        return api.ClusterSettings(0, controls, [], 0, gate.world.policy, "")

    async def confirm(self, target, action, objection):
        if reason := await objection():
            raise Withheld(reason)

    async def tend(self, _, in_force, permit):
        for standing in in_force:
            self.looked.append(standing.target)
            if not any(await asyncio.gather(permit(standing), return_exceptions=True)):
                self.wrote.append(standing.target)
        return {}

    def once(self):
        asyncio.run(tend_once(self))
        return self.looked, self.wrote


@pytest.mark.parametrize(
    ("order", "wrote"),
    [
        (records.Stop(True), []),
        (records.Hold("host", "h5", True), []),
        (records.Hold("host", "h5", True, kind="drain_host"), []),
        (records.Hold("host", "h6", True), ["h5"]),
        (records.Hold("host", "", True, select=("rack=~.+",)), []),
        (records.Hold("host", "", True, "drain_host", select=("rack=~.+",)), []),
        (records.Hold("host", "", True, select=("rack=other",)), ["h5"]),
    ],
)
def test_an_action_under_a_stop_or_a_hold_is_looked_at_and_not_written_for(order, wrote):
    tended = Tended()
    tended.rig.record(order)
    assert tended.once() == (["h5"], wrote)


@pytest.mark.parametrize("claimed", [False, True])
def test_an_action_is_tended_until_its_undo_is_claimed(claimed):
    tended = Tended()
    tended.rig.request("undrain_host", "h5", override_hold_down=True, reason="repaired")
    if claimed:
        tended.rig.claim(tended.rig.last_act())
    assert tended.rig.last_act().state == ("claimed" if claimed else "pending")
    assert tended.once()[1] == ["h5"] * (not claimed)


@pytest.mark.parametrize(
    ("record", "gates_up", "is_told"),
    [
        (records.Stop(True, author="ann"), 0, True),
        (records.Stop(True, author="ann"), 1, False),  # It may be a repeat, which that gate can tell.
        (records.NewGeneration(1, "it is a copy"), 0, False),
    ],
)
def test_a_stop_is_taken_from_the_log_only_if_no_gate_has_applied_it(monkeypatch, record, gates_up, is_told):
    async def barrier():
        return Head(2, 2, stop_index=2)

    async def entries(index, **_):
        return [Entry(index, 1, index, 1, 0.0, 0.0, Kind.STOP, [], [], pack_record(record))]

    async def hung(*_):
        raise Unavailable("no answer")

    async def sound(*_):
        return work.ExecutorWork(2, 2, False, [], {}, 0, [], 1)

    monkeypatch.setattr(viewing, "STALL_S", 0)
    links = [SimpleNamespace(call=call) for call in [hung] * (5 - gates_up) + [sound] * gates_up]
    log, gates = (
        SimpleNamespace(barrier=barrier, entries=entries),
        SimpleNamespace(beside_gates=lambda _: links),
    )
    assert asyncio.run(ExecutorView("n1", log, gates).unapplied_stop()) == (record if is_told else None)
