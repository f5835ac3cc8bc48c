"""What a gate with several processes still cannot do. No process is started."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from galewatch.gate.pipeline.api import PartFailure
from galewatch.gate.server import layout
from galewatch.gate.transport import COMMONS, Address, Layout
from tests.gate.layouts.test_hops import DECIDER, messages_while_a_host_is_drained
from tests.gate.server.test_busy_share import report_busy, unstarted_pipeline
from tests.known_bugs.staging import with_control

SHARD = Address("shard")


@with_control("deciders", 1, 2, "3297: separate deciders wait for the commons in every round")
def test_3297_no_process_waits_for_a_reply_in_a_round(deciders, monkeypatch):
    assert (COMMONS, DECIDER) not in messages_while_a_host_is_drained(deciders, monkeypatch)


@with_control("part", SHARD, COMMONS, "3294: only a shard is replaced by itself")
def test_3294_a_part_that_dies_is_replaced_and_the_others_keep_their_state(part):
    async def kill():
        with unstarted_pipeline(Layout(12)) as pipeline, mock.patch.object(pipeline, "move") as move:
            pipeline._has_started = True
            pipeline._note_failure(pipeline._parts[part], PartFailure("it ended by signal 9"))
            return [list(call.args[0]) for call in move.call_args_list]

    assert asyncio.run(kill()) == [[part]]


def leaves_its_machine(fault, monkeypatch):
    """Whether a shard is moved. The control, `small`, is a machine that says that it has next to no cores."""
    monkeypatch.setattr(layout, "Fanout", mock.Mock())

    async def moves_from_that_machine():
        with unstarted_pipeline(Layout(12)) as pipeline, mock.patch.object(pipeline, "move") as move:
            machine, zone = pipeline.places[SHARD], pipeline.zone
            report_busy(pipeline, lambda part: 1 if part.machine == machine else 0.2)
            cores = {**zone.cores, machine: 0.1 if fault == "small" else 8}
            chooser = layout.LayoutChooser(pipeline._local_machine)
            chooser.layout, chooser._wanted = pipeline.layout, lambda _: pipeline.layout
            chooser._survey = mock.AsyncMock(return_value=zone._replace(cores=cores))
            pipeline.view = SimpleNamespace(roster=mock.Mock(), clock=SimpleNamespace(steady=0))
            await chooser.review(pipeline, zone.series)
            return any(SHARD in call.args[0] for call in move.call_args_list)

    return asyncio.run(moves_from_that_machine())


@with_control("fault", "small", "slow", "3370: no part moves for being slow")
def test_3370_shards_leave_a_machine_that_cannot_carry_them(fault, monkeypatch):
    assert leaves_its_machine(fault, monkeypatch)
