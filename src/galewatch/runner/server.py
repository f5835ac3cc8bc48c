"""The runner's process: its password, its certificate, its two routes and its signals."""

import asyncio
import base64
import hmac
import logging
import os
import resource
import signal
import ssl
import time
from dataclasses import dataclass
from functools import partial
from http import HTTPStatus
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from galewatch.actuators.webhook import EXPIRES_AFTER_S, EXPIRES_HEADER
from galewatch.errors import InvalidInput, Unavailable
from galewatch.runner.attempts import COMMANDS_MAX, Attempts, is_fenced_off
from galewatch.runner.commands import Command, ExecuteRequest, Name, Whole, read_commands
from galewatch.runner.store import AttemptStore, Key
from galewatch.wire.http import RequestHandler

log = logging.getLogger(__name__)

DESCRIPTORS_WANTED = 8 * COMMANDS_MAX
"""Each command has a pipe, and may be asked about by five machines at once."""


@dataclass(frozen=True)
class RunnerFiles:
    """What the runner reads at its start, and again at SIGHUP."""

    commands: Path
    password: Path
    cert: Path | None = None
    key: Path | None = None

    def read_commands(self) -> dict[str, Command]:
        commands = read_commands(self.commands)
        for kind, command in commands.items():
            if not os.access(command.argv[0], os.X_OK):  # It may be installed by the time that it is needed.
                log.warning("%s would fail now: %s is missing or not executable", kind, command.argv[0])
        return commands

    def read_password(self) -> bytes:
        try:
            password = self.password.read_text("utf-8-sig").partition("\n")[0]
        except UnicodeError:
            raise InvalidInput(f"{self.password}: the password's file is not UTF-8") from None
        if not password.strip():
            raise InvalidInput(f"{self.password}: the first line must be the password, and it is empty")
        if password != password.strip() or not password.isprintable():
            cause = "the password has a space at one end, or a character that cannot be seen"
            raise InvalidInput(f"{self.password}: {cause}")
        return password.encode()

    def read_certificate(self) -> ssl.SSLContext | None:
        if self.cert is None:
            return None
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        try:
            context.load_cert_chain(self.cert, self.key, password="")  # With none, OpenSSL would prompt.
        except OSError as error:
            cause = "are not a PEM certificate and its unencrypted key"
            raise InvalidInput(f"{self.cert} and {self.key} {cause}: {error}") from None
        return context


class _Question(msgspec.Struct):
    id: Name
    attempt: Whole
    abort: str | None = None


class _Server:
    def __init__(self, files: RunnerFiles, data: Path) -> None:
        self._files = files
        commands, self._password = files.read_commands(), files.read_password()
        self._tls = files.read_certificate()
        self._store = AttemptStore(data)
        self._attempts = Attempts(self._store, commands)

    async def run(self, host: str, port: int) -> None:
        loop, stopping = asyncio.get_running_loop(), asyncio.Event()
        loop.add_signal_handler(signal.SIGTERM, stopping.set)
        loop.add_signal_handler(signal.SIGINT, stopping.set)
        loop.add_signal_handler(signal.SIGHUP, self._reload)
        app = web.Application(middlewares=[self._guard])
        app.add_routes([web.post("/execute", self._execute), web.post("/settle", self._settle)])
        # A handler must outlive its caller, or an attempt could be synced and never started.
        http = web.AppRunner(app, handler_cancellation=False, shutdown_timeout=1)
        await http.setup()
        if self._tls:
            self._tls.sni_callback = lambda connection, *_: setattr(connection, "context", self._tls)
        assert http.server
        handler = partial(RequestHandler, http.server, loop=loop, access_log=None)  # type: ignore[arg-type]
        listener = await loop.create_server(handler, host, port, ssl=self._tls, backlog=2 * COMMANDS_MAX)
        log.info("listening on %s port %d, for %s", host, port, ", ".join(self._attempts.commands))
        await stopping.wait()
        log.info("stopping")
        await self._attempts.stop()
        listener.close()
        await http.cleanup()
        await self._store.close()

    def _reload(self) -> None:
        try:
            read = self._files.read_commands(), self._files.read_password(), self._files.read_certificate()
        except (InvalidInput, OSError) as error:
            log.error("nothing was reloaded: %s", error)
        else:
            self._attempts.commands, self._password, self._tls = read
            log.info("reloaded, for %s", ", ".join(self._attempts.commands))

    @web.middleware
    async def _guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if not hmac.compare_digest(_password_in(request), self._password):
            challenge = {"WWW-Authenticate": 'Basic realm="galewatch runner", charset="UTF-8"'}
            return web.Response(status=HTTPStatus.UNAUTHORIZED, text="wrong password", headers=challenge)
        try:
            return await handler(request)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            return web.Response(status=HTTPStatus.BAD_REQUEST, text=f"the body cannot be read: {error}")
        except Unavailable as error:
            log.error("%s", error)
            return web.Response(status=HTTPStatus.SERVICE_UNAVAILABLE, text=str(error))

    async def _execute(self, request: web.Request) -> web.Response:
        body, expires = await request.read(), request.headers.get(EXPIRES_HEADER, "")
        # The header is in whole seconds.
        sent_by = float(expires) + 1 - EXPIRES_AFTER_S if expires.isdecimal() else time.time()
        seems_older = time.time() - sent_by > self._store.age_s
        answer = await self._attempts.execute(
            msgspec.json.decode(body, type=ExecuteRequest), body, seems_older
        )
        if answer.status is HTTPStatus.CONFLICT:
            return web.json_response({"note": answer.text, "fenced": answer.is_fenced}, status=answer.status)
        return web.Response(status=answer.status, text=answer.text)

    async def _settle(self, request: web.Request) -> web.Response:
        asked = msgspec.json.decode(await request.read(), type=_Question)
        record = await self._attempts.settle(Key(asked.id, asked.attempt), abort=asked.abort is not None)
        age = {"remembers_s": self._store.age_s} if record.state == "void" else {}
        told = {"state": record.state, "note": record.note, "fenced": is_fenced_off(record)}
        return web.json_response(told | age)


def _password_in(request: web.Request) -> bytes:
    """By HTTP Basic, with any user's name. It is empty if there is none."""
    scheme, _, encoded = request.headers.get("Authorization", "").partition(" ")
    try:
        return base64.b64decode(encoded).partition(b":")[2] if scheme.lower() == "basic" else b""
    except ValueError:
        return b""


async def serve(files: RunnerFiles, data: Path, host: str, port: int) -> None:
    """Runs until SIGTERM or SIGINT."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(DESCRIPTORS_WANTED, hard)), hard))
    await _Server(files, data).run(host, port)
