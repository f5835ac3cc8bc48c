"""One machine's gate hangs while an address changes hands and a token is revoked.

That machine may refuse. But whatever it takes after a change was answered, it must read under the change.
"""

import asyncio
import contextlib
import time
from collections.abc import Iterator

import aiohttp
import msgspec

from galewatch.client import Client
from galewatch.client.access import Access
from galewatch.errors import Unavailable
from galewatch_lab.bench.courier import PatchCourier
from galewatch_lab.chaos.faults import Blow, Injector
from galewatch_lab.check.api import Event, Host, Patch, Removed, batch_digest
from galewatch_lab.check.checks.live import REJOIN_S
from galewatch_lab.check.client import TIMEOUT_S
from galewatch_lab.check.record import Answer, Batch, Patched, write_seen

MOVES = 4
TRIES_MAX = 15
ADDRESS = "192.0.2.1"
"""Reserved for documentation. It is only a name in telemetry, and nothing connects to it."""


class _Probe:
    """Talks to the machine whose gate hangs, and writes down for the checker what it sends."""

    def __init__(self, blow: Blow, access: Access, session: aiohttp.ClientSession) -> None:
        self.name = f"probe-{blow.random.getrandbits(32):x}"
        self.seen: list[Batch | Patched] = []
        self._machine, self._url, self._session = blow.machine, access.urls[blow.machine], session
        self._courier, self._patches = PatchCourier(session, access.urls, self.name), 0

    async def change(self, patch: Patch) -> None:
        self._patches += 1
        self.seen.append(sent := Patched(self.name, self._patches, time.time(), patch, []))
        await self._courier.deliver(sent.seq, msgspec.json.encode(patch), sent.answers)

    async def report(self, owner: str) -> None:
        """A healthy reading from the address. Stored as another host's, it is an event that nobody sent."""
        sent = time.time()
        labels = {"instance": f"{ADDRESS}:9100"}
        event = Event(float(int(sent)), "hw_errors", host=owner, value=len(self.seen) / 128, labels=labels)
        label = {"key": "instance", "value": {"stringValue": labels["instance"]}}
        point = {"timeUnixNano": f"{int(sent)}000000000", "asDouble": event.value, "attributes": [label]}
        metric = {"name": event.signal, "gauge": {"dataPoints": [point]}}
        # OTLP's answer names no position, so to the checker the outcome is unknown.
        unknown = Answer(self._machine, sent, sent, 0, 0, 0)
        self.seen.append(
            Batch(self.name, len(self.seen), sent, 1, batch_digest(msgspec.json.encode(event)), [unknown])
        )
        await self._status(
            "POST", "metrics", json={"resourceMetrics": [{"scopeMetrics": [{"metrics": [metric]}]}]}
        )

    async def expect(self, token: str, what: str, status: int) -> None:
        found = await self._status("GET", "head", headers={"Authorization": f"Bearer {token}"})
        if found not in (status, 0, 503):
            raise Unavailable(f"while its gate hung, {self._machine} answered {found} to {what}")

    async def _status(
        self, method: str, path: str, json: object = None, headers: dict[str, str] | None = None
    ) -> int:
        try:
            async with self._session.request(
                method, f"{self._url}/v1/{path}", json=json, headers=headers
            ) as response:
                return response.status
        except (aiohttp.ClientError, TimeoutError):
            return 0


@contextlib.contextmanager
def _gate_hangs(blow: Blow) -> Iterator[None]:
    gate = blow.process("gate")
    with blow.recorded(detail="gate"):
        if gate:
            gate.suspend()
        try:
            yield
        finally:
            if gate and gate.is_running():
                gate.resume()


async def stale_names(blow: Blow) -> None:
    access = Access.load(blow.stage.cluster.client)
    async with (
        access.session(TIMEOUT_S) as session,
        Client(blow.stage.cluster.client, patience_s=REJOIN_S) as client,
    ):
        probe = _Probe(blow, access, session)
        hosts = [f"{probe.name}-a", f"{probe.name}-b"]

        async def give_address_to(owner: str) -> None:
            await probe.change(
                Patch([Host(host, probe.name, aliases=[ADDRESS] * (host == owner)) for host in hosts])
            )
            await probe.report(owner)

        async def new_token() -> tuple[str, str]:
            """Its name and its secret. If an answer is lost, so is the secret, and another is made."""
            for _ in range(TRIES_MAX):
                name = f"{probe.name}-{blow.random.getrandbits(32):x}"
                with contextlib.suppress(Unavailable):
                    return name, (await client.call("POST", "/v1/tokens", {"name": name, "roles": ["read"]}))[
                        "token"
                    ]
                await asyncio.sleep(1)
            raise Unavailable(f"no token could be made in {TRIES_MAX} tries")

        try:
            await give_address_to(hosts[0])
            name, token = await new_token()
            await probe.expect(token, "a new token", 200)
            with _gate_hangs(blow):
                for move in range(1, MOVES + 1):
                    await give_address_to(hosts[move % 2])
                    await client.call("POST", "/v1/tokens/revoke", {"name": name}, repeatable=True)
                    await probe.expect(token, "a revoked token", 401)
                    name, token = await new_token()
                    await probe.expect(token, "a new token", 200)
                    await asyncio.sleep(2 * blow.hold_s / MOVES)
            await probe.change(Patch(remove=Removed(hosts=hosts)))
        finally:
            write_seen(blow.stage.record, probe.name, probe.seen)


NAMES: dict[str, Injector] = {"stale names": stale_names}
