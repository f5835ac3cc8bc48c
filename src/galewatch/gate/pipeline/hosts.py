"""The history's dealings with the supervisors of its zone, which start, watch and end its parts."""

import asyncio
import contextlib
import secrets
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NoReturn

from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate.pipeline.api import PartFailure
from galewatch.gate.transport import Address
from galewatch.idleness import IdleHistory
from galewatch.wire import gate_parts
from galewatch.wire.channel import TOKEN_BYTES
from galewatch.wire.gate_parts import WATCH_S, PartProcess, ProcessState, StartParts
from galewatch.wire.rpc import Link

START_S, END_S = 15.0, 1.0
LOOK_S = 2 * WATCH_S
SILENT_LOOKS_MAX = 4
"""A machine is lost once neither its supervisor nor any of its parts has been heard for so many looks. They
are counted in place of seconds, since it may be this process that was paused."""


@dataclass(eq=False)
class PartHandle:
    """One process, as the history knows it."""

    address: Address
    machine: Machine
    successions: int = 0
    token: str = field(default_factory=lambda: secrets.token_hex(TOKEN_BYTES // 2))
    is_running: bool = True
    is_open: bool = False
    """Whether it has heard from the dealer, and so gets the requests that the dealer passes on."""
    has_hung_up: bool = False
    heartbeats: int = 0
    place: tuple[int, float] = 0, 0.0
    idle: IdleHistory = field(default_factory=IdleHistory)
    awaited: dict[int, tuple[asyncio.Future[Any], Callable[[bytes], Any]]] = field(default_factory=dict)
    """The reply to each request that it has yet to answer, and how to decode that."""


class MachineLost(PartFailure):
    def __init__(self, machine: Machine, cause: str) -> None:
        super().__init__(cause)
        self.machine = machine


Report = Callable[[PartHandle, PartFailure], None]


class Host:
    """One machine that runs some of a gate's parts."""

    def __init__(self, local_machine: LocalMachine, machine: Machine, run: str, report: Report) -> None:
        self._member, self._machine, self._run, self._report = local_machine.machine, machine, run, report
        self._supervisor = Link(local_machine, machine, Port.SUPERVISOR)
        self._watched: dict[str, PartHandle] = {}
        """By token."""
        self._abandoned: set[str] = set()
        """The tokens of processes that may still have to be ended."""
        self._watching = asyncio.create_task(self._keep_watching())

    def name_of(self, part: PartHandle) -> str:
        return (
            f"{part.address}" if self._machine == self._member else f"{part.address} on {self._machine.name}"
        )

    async def start(self, parts: list[PartHandle]) -> None:
        processes = [PartProcess(part.token, part.address.role, part.address.shown_number) for part in parts]
        try:
            await self._supervisor.call(
                gate_parts.START, StartParts(self._member.name, self._run, processes), START_S
            )
        except (Unavailable, InvalidInput) as error:
            raise MachineLost(
                self._machine, f"its {self.name_of(parts[0])} could not start: {error}"
            ) from None
        self._watched |= {part.token: part for part in parts}

    def abandon(self, part: PartHandle) -> None:
        """The process is ended as soon as the machine can be reached."""
        self._watched.pop(part.token, None)
        self._abandoned.add(part.token)

    async def close(self) -> None:
        """Ends every part that has been abandoned. A machine that cannot be reached does that by itself."""
        self._watching.cancel()
        with contextlib.suppress(Unavailable, InvalidInput), contextlib.closing(self._supervisor):
            await self._end_abandoned()

    async def _end_abandoned(self) -> None:
        if tokens := list(self._abandoned):
            await self._supervisor.call(gate_parts.END, tokens, END_S)
            self._abandoned.difference_update(tokens)

    async def _keep_watching(self) -> NoReturn:
        silent_looks, loop = 0, asyncio.get_running_loop()
        while True:
            parts, began = list(self._watched.values()), loop.time()
            heartbeats = sum(part.heartbeats for part in parts)
            try:
                states = await self._supervisor.call(gate_parts.WATCH, [part.token for part in parts], LOOK_S)
            except (Unavailable, InvalidInput):
                silent_looks = silent_looks + 1 if heartbeats == sum(part.heartbeats for part in parts) else 0
                is_lost = silent_looks >= SILENT_LOOKS_MAX and self._machine != self._member
                for part in parts:
                    if is_lost or part.has_hung_up:
                        self._judge(part, None)
                await asyncio.sleep(began + LOOK_S - loop.time())
            else:
                silent_looks = 0
                for part in parts:
                    self._judge(part, states.get(part.token))
                with contextlib.suppress(Unavailable):
                    await self._end_abandoned()

    def _judge(self, part: PartHandle, state: ProcessState | None) -> None:
        """With no state, the supervisor is silent, or is not the one that started the process."""
        part.is_running, name = bool(state and state.is_running), self.name_of(part)
        if state and not state.end:
            return
        self.abandon(part)
        if state is None:
            self._report(part, MachineLost(self._machine, f"its {name} is out of reach"))
        else:
            may_be_an_entry = state.has_spun or not state.has_hung
            self._report(
                part,
                PartFailure(
                    f"its {name} {state.end}", may_be_an_entry=may_be_an_entry, has_hung=state.has_hung
                ),
            )
