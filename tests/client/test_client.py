"""The client against a stand-in that judges batches as the log does, and can lose its recent past."""

import asyncio
import json
import ssl
import subprocess
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from galewatch.client import BatchRejected, Client, HistoryChanged, Producer
from galewatch.errors import Unavailable
from galewatch.log.entries import BatchRefused, FrameBatch
from galewatch.log.ledger import ledger


class Gateway:
    def __init__(self):
        self.texts, self.producers, self.decisions, self.keys = [], {}, [], []
        self.down = self.forgets = False

    def decide(self, *times):
        for time in times:
            self.decisions.append({"number": len(self.decisions) + 1, "position": 1, "time": time})

    async def handle(self, request):
        self.keys.append(request.headers.get("Idempotency-Key"))
        if self.down:
            return web.json_response(["from a proxy"], status=502)
        if request.method == "GET":
            page = self.decisions[int(request.query["after"]) :][: int(request.query["limit"])]
            return web.Response(text="".join(json.dumps(decision) + "\n" for decision in page))
        texts = [json.loads(line)["text"] for line in (await request.read()).splitlines()]
        if "refused" in texts:
            return web.json_response({"error": "too_large", "message": "too large"}, status=413)
        name = request.query["producer"]
        batch = FrameBatch(len(texts), name, int(request.query["seq"]), hash(tuple(texts)))
        verdict = ledger.judge(self.producers.get(name), batch, self.forgets)
        if isinstance(verdict, BatchRefused):
            return web.json_response({"error": verdict.code, "message": verdict.message}, status=409)
        first = verdict.first if verdict else len(self.texts) + 1
        if verdict is None:
            self.producers[name] = ledger.extend(self.producers.get(name), batch, first)
            self.texts += texts
        return web.json_response({"first": first, "count": len(texts)})


@asynccontextmanager
async def connected(folder, tls=None):
    gateway, app = Gateway(), web.Application()
    app.router.add_route("*", "/{path:.*}", gateway.handle)
    server = TestServer(app)
    await server.start_server(ssl=tls)
    access = {"urls": {"n1": str(server.make_url(""))}, "token": "t", "ca": tls and "ca.pem"}
    (folder / "client.json").write_text(json.dumps(access))
    try:
        async with asyncio.timeout(60), Client(folder / "client.json", patience_s=1) as client:
            yield gateway, client
    finally:
        await server.close()


def run(folder, scenario, tls=None):
    async def main():
        async with connected(folder, tls) as (gateway, client):
            await scenario(gateway, client)

    asyncio.run(main())


def note(text, **more):
    return {"ts": 1, "signal": "note", "text": text} | more


def handed_back(caught):
    return [json.loads(line)["text"] for batch in caught.value.batches for line in batch.body.splitlines()]


def test_a_wrong_event_is_rejected_alone_even_if_that_ends_the_block(tmp_path):
    async def scenario(gateway, client):
        with pytest.raises(BatchRejected, match="milliseconds") as caught:
            async with Producer(client) as producer:
                await producer.add(note("before"))
                await producer.add(note("wrong", ts=1.8e12))
        assert (gateway.texts, handed_back(caught)) == (["before"], ["wrong"])

    run(tmp_path, scenario)


def test_send_answers_for_its_own_batch_and_flush_hands_back_an_earlier_one(tmp_path):
    async def scenario(gateway, client):
        producer = Producer(client, "p")
        await producer.add(note("refused"))
        await producer.add(note("beside it"))
        assert (await producer.send([note("own")])).count == 1
        with pytest.raises(BatchRejected, match="batch 1 of producer p") as caught:
            await producer.flush()
        await producer.flush()
        assert (gateway.texts, handed_back(caught)) == (["own"], ["refused", "beside it"])

    run(tmp_path, scenario)


def test_what_was_given_during_an_outage_is_stored_once_and_in_order_under_one_key_a_request(tmp_path):
    async def scenario(gateway, client):
        producer, gateway.down = Producer(client), True
        with pytest.raises(Unavailable, match=r"batch 1 .* stays queued.* 502"):
            await producer.send([note("first")])
        assert len(gateway.keys) > len(set(gateway.keys)) == 1
        await producer.add(note("second"))
        assert len(producer.unsent) == 2
        gateway.down = False
        await producer.flush()
        assert (gateway.texts, producer.unsent) == (["first", "second"], [])

    run(tmp_path, scenario)


@pytest.mark.parametrize("forgotten", [False, True], ids=["restored", "forgotten"])
def test_a_producer_goes_on_when_the_log_has_lost_its_number(tmp_path, caplog, forgotten):
    async def scenario(gateway, client):
        producer = Producer(client, "p")
        await producer.send([note("kept")])
        backup = gateway.texts.copy(), {} if forgotten else gateway.producers.copy()
        await producer.send([note("lost")])
        gateway.texts, gateway.producers = backup

        stored = await producer.send([note("after")])
        assert await Producer(client, "p", 3).send([note("after")]) == stored  # As after a crash.
        await producer.send([note("later")])
        assert gateway.texts == ["kept", "after", "later"]
        assert "earlier batches are lost" in caplog.text

    run(tmp_path, scenario)


@pytest.mark.parametrize("new", [[], [50], [50, 51, 52, 53]], ids=["shorter", "regrowing", "overtaken"])
def test_follow_says_where_a_restored_history_parts_from_the_one_it_saw(tmp_path, new):
    async def scenario(gateway, client):
        gateway.decide(1, 2, 2, 3, 4, 5)
        following = client.follow()
        seen = [await anext(following) for _ in range(6)]
        del gateway.decisions[3:]
        gateway.decide(*new)

        for reader in following, client.follow(seen[-1]):
            with pytest.raises(HistoryChanged, match="decision 6") as caught:
                await anext(reader)
            assert caught.value.after == 3

    run(tmp_path, scenario)


def test_a_running_client_says_that_it_distrusts_the_cluster_and_takes_a_new_authority(tmp_path, caplog):
    for name in "ca", "new":
        request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=x -addext subjectAltName=IP:127.0.0.1"
        files = ["-keyout", f"{name}.key", "-out", f"{name}.pem"]
        subprocess.run([*request.split(), *files], cwd=tmp_path, check=True, capture_output=True)
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    tls.load_cert_chain(tmp_path / "new.pem", tmp_path / "new.key")

    async def scenario(gateway, client):
        gateway.decide(1)
        first = asyncio.ensure_future(anext(client.follow()))
        while "still waiting for decisions" not in caplog.text:
            await asyncio.sleep(0.05)
        assert "current ca.pem" in caplog.text
        (tmp_path / "new.pem").replace(tmp_path / "ca.pem")
        assert (await first)["number"] == 1

    run(tmp_path, scenario, tls)


@pytest.mark.parametrize("call", ["send", "flush"])
def test_a_call_returns_though_another_task_goes_on_adding(tmp_path, monkeypatch, call):
    async def scenario(gateway, client):
        producer, request, began = Producer(client), client.request, asyncio.Event()

        async def while_adding(*arguments, **options):
            began.set()
            await producer.add(note("more"))
            assert len(gateway.texts) < 20, "the call is starved"
            return await request(*arguments, **options)

        monkeypatch.setattr(client, "request", while_adding)
        await producer.add(note("first"))
        await began.wait()
        await (producer.send([note("own")]) if call == "send" else producer.flush())
        assert "first" in gateway.texts and len(gateway.texts) < 20
        monkeypatch.undo()
        await producer.__aexit__(None)

    run(tmp_path, scenario)


def test_a_rejection_is_kept_if_its_send_is_cancelled_before_it_hears(tmp_path, monkeypatch):
    async def scenario(gateway, client):
        producer, request, sending = Producer(client), client.request, []

        async def cancelling(*arguments, body, **options):
            try:
                return await request(*arguments, body=body, **options)
            finally:
                if b"refused" in body:
                    sending[0].cancel()

        monkeypatch.setattr(client, "request", cancelling)
        await producer.add(note("first"))
        # They take turns, so the last one's batch is delivered by the second.
        calls = producer.flush(), producer.__aexit__(None), producer.send([note("refused")])
        first, leaving, own = map(asyncio.create_task, calls)
        sending.append(own)
        await asyncio.wait([first, leaving, own])
        assert own.cancelled()
        with pytest.raises(BatchRejected):
            await leaving
            await producer.flush()

    run(tmp_path, scenario)
