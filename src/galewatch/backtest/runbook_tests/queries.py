"""Answers a story's queries with a real Prometheus, which is given the story's series and then stopped."""

import asyncio
import contextlib
import dataclasses
import shutil
import socket
import struct
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
import cramjam
from msgspec.structs import replace
from yarl import URL

from galewatch.backtest.prometheus import QueryAnswer, read_history
from galewatch.backtest.runbook_tests.story import MetricValues, Story
from galewatch.backtest.runbook_tests.values import NoValue
from galewatch.errors import InvalidInput
from galewatch.ingest.remote_write import WriteRequest

READY_WITHIN_S = 120.0
PORTS_TRIED_MAX = 10
WRITE_SPAN_S, WRITE_SAMPLES_MAX = 1800.0, 50_000
"""Prometheus refuses a sample that is an hour older than its newest, so all series go forward together."""
(STALE_MARKER,) = struct.unpack(">d", bytes.fromhex("7ff0000000000002"))
_HEADERS = {"Content-Encoding": "snappy", "Content-Type": "application/x-protobuf"}


async def answers(story: Story, metrics: list[MetricValues], until: float) -> list[QueryAnswer]:
    """Returns what the Prometheus of the one site that has these series would have answered, in order."""
    names = sorted({name for metric in metrics for name in metric.queries})
    if not names:
        return []
    asked = replace(story.policy, signals={name: story.policy.signals[name] for name in names})
    async with aiohttp.ClientSession() as session, _prometheus(names[0]) as base:
        await _write(session, base, dataclasses.replace(story, metrics=metrics), until)
        history, site = read_history(base, [asked], story.start, until), metrics[0].site
        return [answer._replace(site=site) async for answer in history if isinstance(answer, QueryAnswer)]


@contextlib.asynccontextmanager
async def _prometheus(signal: str) -> AsyncIterator[URL]:
    if (program := shutil.which("prometheus")) is None:
        raise InvalidInput(
            f"the query of {signal} needs `prometheus` on the PATH. Install it, or give the values directly"
        )
    async with contextlib.AsyncExitStack() as stack:
        for tries_left in reversed(range(PORTS_TRIED_MAX)):
            try:
                base = await stack.enter_async_context(_on_a_free_port(program))
                break
            except InvalidInput as error:
                if not tries_left or "address already in use" not in str(error):
                    raise
        yield base


@contextlib.asynccontextmanager
async def _on_a_free_port(program: str) -> AsyncIterator[URL]:
    """Another program may take the port before Prometheus has bound it."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        base = URL.build(scheme="http", host="127.0.0.1", port=probe.getsockname()[1])
    with tempfile.TemporaryDirectory(prefix="galewatch-test-") as name:
        (folder := Path(name)).joinpath("prometheus.yml").touch()
        options = (
            *(
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=data",
                "--storage.tsdb.retention.time=100y",
            ),
            *("--web.enable-remote-write-receiver", f"--web.listen-address={base.host}:{base.port}"),
        )
        with (folder / "output").open("wb") as output:
            process = await asyncio.create_subprocess_exec(
                program, *options, cwd=folder, stdout=output, stderr=output
            )
        try:
            await _await_ready(process, folder / "output")
            yield base
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()


async def _await_ready(process: asyncio.subprocess.Process, output: Path) -> None:
    """It reads the server's own words, since another program that had taken the port would answer too."""
    deadline = asyncio.get_running_loop().time() + READY_WITHIN_S
    while "Server is ready to receive web requests" not in (said := output.read_text(errors="replace")):
        if process.returncode is not None or asyncio.get_running_loop().time() > deadline:
            raise InvalidInput(f"`prometheus` did not start: {said.strip()[-500:]}")
        await asyncio.sleep(0.02)


async def _write(session: aiohttp.ClientSession, base: URL, story: Story, until: float) -> None:
    count = min(int((until - story.start) / story.interval_s) + 1, max(len(m.values) for m in story.metrics))
    stride = max(1, min(int(WRITE_SPAN_S / story.interval_s), WRITE_SAMPLES_MAX // len(story.metrics)))
    for first in range(0, count, stride):
        request = WriteRequest()
        for metric in story.metrics:
            samples = [
                {"value": STALE_MARKER if value is NoValue.STALE else value, "timestamp": story.ms_of(step)}
                for step, value in enumerate(metric.values[first : first + stride], first)
                if value is not NoValue.MISSING
            ]
            if samples:
                labels = [{"name": name, "value": value} for name, value in metric.labels.items()]
                request.timeseries.add(labels=labels, samples=samples)
        body = bytes(cramjam.snappy.compress_raw(request.SerializeToString()))
        async with session.post(base / "api/v1/write", data=body, headers=_HEADERS) as answer:
            if not answer.ok:
                raise InvalidInput(f"`prometheus` refused the series: {(await answer.text()).strip()[:300]}")
