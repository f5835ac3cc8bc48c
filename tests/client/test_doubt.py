"""The client never calls "not stored" what may be stored, and leaves a machine that is silent."""

import asyncio
import json
import os
import socket
from contextlib import ExitStack, suppress

import numpy
import pytest
from aiohttp import web

from galewatch.client import BatchInDoubt, BatchRejected, Client, Producer, Rejected
from galewatch.client import client as client_module
from galewatch.errors import Unavailable
from tests.client.test_client import Gateway, handed_back, note, run


@pytest.fixture
def faults(monkeypatch):
    """What befalls each next request. The last entry holds from then on."""
    script, handle = [None], Gateway.handle

    async def with_fault(gateway, request):
        fault = script.pop(0) if len(script) > 1 else script[0]
        if fault == "revoked":
            return web.json_response({"error": "unauthorized", "message": "revoked"}, status=401)
        await asyncio.sleep(fault if isinstance(fault, float) else 0)
        if fault == "forgotten":
            gateway.producers, gateway.forgets = {}, True
        answer = await handle(gateway, request)
        return web.Response(status=502) if fault == "answer lost" else answer

    monkeypatch.setattr(Gateway, "handle", with_fault)
    return script


@pytest.mark.parametrize("retry", ["in the same call", "in a later call", "in a later run"])
def test_a_stored_batch_whose_repeat_gets_401_stays_queued_and_the_producer_goes_on(tmp_path, faults, retry):
    async def scenario(gateway, client):
        producer = Producer(client)
        faults[:] = ["answer lost", "revoked"] if retry == "in the same call" else ["answer lost"]
        with pytest.raises(Unavailable) as first:
            await producer.send([note("one")])
        faults[:] = ["revoked"]
        if retry == "in a later run":
            producer = Producer(client, producer.name, producer.next_seq)
            with pytest.raises(Unavailable) as first:
                await producer.send([note("one")])
        assert not isinstance(first.value, Rejected)
        with pytest.raises(Unavailable, match="revoked") as caught:
            await producer.flush()
        assert (caught.value.status, handed_back(caught), len(producer.unsent)) == (401, [], 1)
        faults[:] = [None]
        await producer.send([note("two")])
        assert gateway.texts == ["one", "two"]

    run(tmp_path, scenario)


@pytest.mark.parametrize("retry", ["in the same call", "in a later call", "in a later run"])
def test_a_batch_in_doubt_is_not_stored_again_once_its_producer_is_forgotten(tmp_path, faults, retry):
    async def scenario(gateway, client):
        producer = Producer(client)
        await producer.send([note("one")])
        faults[:] = ["answer lost"]
        if retry != "in the same call":
            with pytest.raises(Unavailable):
                await producer.send([note("two")])
            faults.clear()
        if retry == "in a later run":
            producer = Producer(client, producer.name, producer.next_seq)
        faults.extend(["forgotten", None])
        with pytest.raises(BatchInDoubt) as caught:
            await (producer.flush() if producer.unsent else producer.send([note("two")]))
        assert json.loads(caught.value.batch.body) == note("two")
        await producer.send([note("three")])
        assert gateway.texts == ["one", "two", "three"]

    run(tmp_path, scenario)


def test_a_forgotten_producer_with_nothing_in_doubt_goes_on(tmp_path, faults):
    async def scenario(gateway, client):
        producer = Producer(client)
        await producer.send([note("one")])
        faults[:] = ["forgotten", None]
        await producer.send([note("two")])
        assert gateway.texts == ["one", "two"]

    run(tmp_path, scenario)


def test_a_batch_whose_only_copy_gets_401_is_rejected(tmp_path, faults):
    async def scenario(gateway, client):
        faults[:] = ["revoked"]
        with pytest.raises(BatchRejected) as caught:
            await Producer(client).send([note("one")])
        assert handed_back(caught) == ["one"]

    run(tmp_path, scenario)


def test_a_401_does_not_outrank_a_copy_that_another_machine_is_still_storing(tmp_path, faults):
    async def scenario(gateway, client):
        url = client.access.urls["n1"]
        (tmp_path / "two.json").write_text(json.dumps({"urls": {"n1": url, "n2": url}, "token": "t"}))
        faults[:] = [1.0, "revoked"]
        async with Client(tmp_path / "two.json") as hedging:
            assert (await Producer(hedging).send([note("one")])).first == 1

    run(tmp_path, scenario)


def test_a_batch_too_old_to_check_is_not_said_to_be_absent(tmp_path):
    async def scenario(gateway, client):
        producer = Producer(client, "p")
        for number in range(70):
            await producer.send([note(str(number))])
        with pytest.raises(Rejected, match="may have been stored") as caught:
            await Producer(client, "p").send([note("0")])
        assert not isinstance(caught.value, BatchRejected)

    run(tmp_path, scenario)


def test_a_producer_that_resumes_from_far_back_goes_on_to_its_new_batches(tmp_path):
    async def scenario(gateway, client):
        for count in 70, 75:
            producer = Producer(client, "p")
            for number in range(count):
                with suppress(Rejected):
                    await producer.send([note(str(number))])
                assert producer.next_seq == number + 2
        assert gateway.texts == [str(number) for number in range(75)]

    run(tmp_path, scenario)


def test_rows_and_columns_are_broadcast_to_a_table_of_values(tmp_path, monkeypatch):
    async def scenario(gateway, client):
        await Producer(client).send_columns([1, 2, 3], [[7], [8]], [[1, 2, 3], [4, 5, 6]])
        await Producer(client).send_columns([1, 2, 3] * 2, [7, 7, 7, 8, 8, 8], [1, 2, 3, 4, 5, 6])

    async def keep(producer, batch):
        sent.append(batch)

    sent = []
    monkeypatch.setattr(Producer, "send_batch", keep)
    run(tmp_path, scenario)
    assert sent[0] == sent[1]


@pytest.mark.parametrize("call", ["add", "send", "send_columns"])
@pytest.mark.parametrize("odd", [os.fsdecode(b"caf\xe9"), numpy.float32(1), object()], ids=type)
def test_what_cannot_be_encoded_costs_no_event_before_it(tmp_path, call, odd):
    async def scenario(gateway, client):
        given = {"add": [note(odd)], "send": [[note(odd)]], "send_columns": [[1, 2], [1, 2, 3], odd]}
        with pytest.raises(BatchRejected):
            async with Producer(client) as producer:
                await producer.add(note("before"))
                await getattr(producer, call)(*given[call])
        assert gateway.texts == ["before"]

    run(tmp_path, scenario)


def test_a_column_of_another_shape_is_not_paired_with_every_series(tmp_path):
    async def scenario(gateway, client):
        with pytest.raises(BatchRejected, match=r"shapes are \(3,\) and \(3, 1\)"):
            await Producer(client).send_columns([1, 2, 3], 1, [[0], [50], [0]])
        assert not gateway.keys

    run(tmp_path, scenario)


def test_a_wait_longer_than_the_patience_is_no_outage(tmp_path, faults, monkeypatch):
    async def scenario(gateway, client):
        faults[:] = [1.5]
        assert await client.decisions(wait_s=10) == []

    monkeypatch.setattr(client_module, "FOLLOW_WAIT_S", 0)
    run(tmp_path, scenario)


@pytest.mark.parametrize("silent", ["drops packets", "hangs"])
def test_a_call_that_cannot_be_repeated_leaves_a_silent_machine(tmp_path, silent):
    async def scenario(gateway, client):
        urls = {"dead": "http://{}:{}".format(*address), "n1": client.access.urls["n1"]}
        (tmp_path / "two.json").write_text(json.dumps({"urls": urls, "token": "t"}))
        patience_s = 3 if silent == "hangs" else 20
        while (caller := Client(tmp_path / "two.json", patience_s=patience_s)).machine != "dead":
            pass
        async with caller:
            order = {"query": {"producer": "p", "seq": 1}}
            if silent == "hangs":  # It was reached, so only the next call may go elsewhere.
                with pytest.raises(Unavailable):
                    await caller.call("POST", "/", note("order"), **order)
            await caller.call("POST", "/", note("order"), **order)
        assert gateway.texts == ["order"]

    with ExitStack() as held:
        address = held.enter_context(socket.create_server(("127.0.0.1", 0), backlog=1)).getsockname()
        with suppress(TimeoutError):
            while silent == "drops packets":  # Until its queue is full.
                held.enter_context(socket.create_connection(address, timeout=0.5))
        run(tmp_path, scenario)
