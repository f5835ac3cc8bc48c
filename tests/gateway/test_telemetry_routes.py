"""What the routes for other systems' telemetry answer, with the log left out."""

import asyncio
import time
from contextlib import asynccontextmanager
from unittest import mock

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate.state.controls import Controls
from galewatch.gateway.api import telemetry
from galewatch.gateway.backend.site_tables import SiteTables
from galewatch.gateway.backend.ups import Ups
from galewatch.gateway.http import bodies
from galewatch.gateway.http.http import BACKEND, INTAKE, as_json_errors
from galewatch.gateway.http.transfers import Transfers
from galewatch.ingest.directory import Directory
from galewatch.ingest.remote_write import VERSION_2
from galewatch.policy.catalog import Catalog
from tests.ingest.decoding import POLICY, field, write_request_2

UP = "up", {"job": "j"}, [1, 1]


@asynccontextmanager
async def gateway():
    app = web.Application(middlewares=[as_json_errors])
    app[BACKEND], app[INTAKE] = mock.Mock(warn=mock.AsyncMock()), mock.MagicMock(store_rows=mock.AsyncMock())
    app[BACKEND].settings.configure_mock(policy=POLICY, controls=Controls())
    app[BACKEND].names.configure_mock(directory=Directory(), index=SeriesIndex(Catalog(), {}))
    app[BACKEND].log.clock = time
    app[BACKEND].sites = SiteTables()
    app[BACKEND].names.load_directory = mock.AsyncMock()
    app[BACKEND].siblings.ups, app[INTAKE].gateways_here = Ups(), 2
    app[bodies.UPLOADS] = Transfers(1 << 20)
    app.add_routes(telemetry.routes)
    with mock.patch.multiple(
        telemetry, authorize_sender=lambda _: 1, channel=str, current_names=mock.AsyncMock()
    ):
        async with asyncio.timeout(60), TestClient(TestServer(app)) as client:
            yield client


def write(body, content_type):
    """The status, the counts of what was written, and the keys of the pages."""

    async def run():
        async with gateway() as client:
            answer = await client.post("/api/v1/write", data=body, headers={"Content-Type": content_type})
            parts = "Samples", "Histograms", "Exemplars"
            counts = [answer.headers.get(f"X-Prometheus-Remote-Write-{one}-Written") for one in parts]
            return answer.status, counts, [call.args[0] for call in client.app[BACKEND].warn.await_args_list]

    return asyncio.run(run())


@pytest.mark.parametrize(("more", "status"), [(b"", 204), (field(4, b""), 400)])
def test_remote_write_2_is_told_how_many_samples_were_stored(more, status):
    answer = write(write_request_2(UP, more=more), f"application/x-protobuf;proto={VERSION_2}")
    assert answer == (status, ["2", "0", "0"], [])


@pytest.mark.parametrize("parameters", ["", ";proto=io.prometheus.write.v3.Request"])
def test_a_message_that_cannot_be_read_is_refused_and_pages(parameters):
    answer = write(write_request_2(UP), f"application/x-protobuf{parameters}")
    assert answer == (415, [None] * 3, ["refused_remote_write"])


@pytest.mark.parametrize("path", ["/api/v1/write", "/v1/metrics", "/v1/logs", "/v1/alerts"])
def test_a_body_that_is_too_slow_gets_a_status_after_which_its_sender_tries_again(path, monkeypatch):
    monkeypatch.setattr(bodies, "UPLOAD_PATIENCE_S", 0.01)
    head = f"POST {path} HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: 9\r\n\r\n{{"

    async def run():
        async with gateway() as client:
            reader, writer = await asyncio.open_connection(client.host, client.port)
            writer.write(head.encode())
            status_line = await reader.readline()
            writer.transport.abort()
            return status_line

    assert b" 503 " in asyncio.run(run())
