"""The process of a dealer, a shard, a decider or the commons. It carries messages to and from that one part.

It keeps nothing on disk but its share of seals, and mends nothing. After an error it tells the history.
"""

import asyncio
import gc
import sys
from collections import deque
from typing import Any, NoReturn

from galewatch.cluster.config import LocalMachine
from galewatch.evidence.frames.opened import OpenedRun
from galewatch.frame_cache.client import CacheClient, start_cache
from galewatch.gate import checkpoint
from galewatch.gate.dealer.arbiter_link import ArbiterLink
from galewatch.gate.dealer.dealer import Dealer
from galewatch.gate.dealer.transport import ShardTransport, opening_at_seal
from galewatch.gate.gate import blank_checkpoint
from galewatch.gate.messages import ShardBatch
from galewatch.gate.parts import assembly
from galewatch.gate.parts.assembly import encode
from galewatch.gate.parts.lockstep import LockstepPart
from galewatch.gate.pipeline import control
from galewatch.gate.pipeline.api import WRITE_SHARE, Run
from galewatch.gate.pipeline.control import Greeting, Request, Sealed, Start
from galewatch.gate.pipeline.garbage import LockstepCollector
from galewatch.gate.pipeline.plumbing import Plumbing
from galewatch.gate.pipeline.replay import SentMessages
from galewatch.gate.query_handlers import DealerQueryHandlers
from galewatch.gate.transport import DEALER, Address
from galewatch.log.client import LogClient
from galewatch.log.passes import SWITCH_INTERVAL_S
from galewatch.watchdog import pulse

LIMITS = pulse.HEAVY._replace(blocked_s=15)
"""Once it has loaded its seal, a part's loop never waits for a disk."""


async def serve(local_machine: LocalMachine) -> NoReturn:
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    plumbing = Plumbing(local_machine)

    async def work(start: Start) -> NoReturn:
        if start.address.role in (
            "dealer",
            "shard",
        ):  # The zone's other caches read from the dealer's machine.
            plumbing.tasks.create_task(start_cache(local_machine))
        await (_run_dealer if start.address == DEALER else _run_part)(plumbing, start)

    await plumbing.run(work)


class _DealersTransport:
    """It keeps what it has sent to the shards, and sends that again to any successor."""

    def __init__(self, plumbing: Plumbing, fleet_series: int) -> None:
        self._peers, self._inputs, self.sent = plumbing.peers, plumbing.inputs, SentMessages(fleet_series)
        self._peers.on_greeting = self._bring_up
        self._last: tuple[object, bytes] = None, encode(None)

    def send(self, to: Address, message: Any) -> None:
        """All deciders get the same batch, one after another."""
        if message is not self._last[0]:
            self._last = message, encode(message)
        self._peers.send(to, content := self._last[1])
        if to.role == "shard":
            self.sent.add(to, content)

    def receive(self, sender: Address) -> Any:
        while not self._inputs[sender]:
            self._peers.poll(pulse.BEAT_EVERY_S)
            pulse.beat()  # A dealer that waits for a slow part does not hang.
        return assembly.decode(sender, DEALER, self._inputs[sender].popleft())

    def _bring_up(self, successor: Greeting) -> None:
        for content in self.sent.since(successor.sealed_at, successor.sender):
            self._peers.send(successor.sender, content)


async def _run_dealer(plumbing: Plumbing, start: Start) -> NoReturn:
    world, state = checkpoint.dealers_state(plumbing.sealed(start))
    layout, transport = start.layout, _DealersTransport(plumbing, world.live_series)
    shards = ShardTransport(world, layout, transport, sends_frames=False)
    dealer = Dealer(world, state, shards, ArbiterLink(world, layout, transport, shards.flush))
    dealer.decides_after, dealer.stepwise = start.epoch.decides_after, start.epoch.stepwise
    del world  # A new policy replaces it.
    queries = DealerQueryHandlers(dealer, start.epoch.number)
    handlers = queries.handlers | plumbing.writer.handlers_of_dealer(dealer)

    def pass_on(request: Request) -> None:
        if request.method == WRITE_SHARE.name:
            preambles = dict.fromkeys(layout.shard_addresses, encode(shards.standing_commands()))
            transport.sent.mark_seal(dealer.clock.index, preambles, dealer.world.live_series)
        for part in request.parts:
            if part == DEALER:
                plumbing.begin(request, handlers)
            else:
                plumbing.peers.send(part, encode(request), is_control=True)

    async def follow(command: Run | Request | Sealed) -> None:
        match command:
            case Run(entries, is_set_aside=True):
                opening.clear()
                queries.publish(dealer.set_aside(*entries))
            case Run(entries):
                opened = (
                    await plumbing.meanwhile(ahead)
                    if (ahead := opening.pop(entries[0].index, None))
                    else None
                )
                if following := next((run for run in waiting if isinstance(run, Run)), None):
                    opening[following.entries[0].index] = following.begin_reading(OpenedRun.read)
                queries.publish(dealer.apply(entries, opened))
            case Request():
                pass_on(command)
            case Sealed(log_index):
                transport.sent.forget_before(log_index)

    waiting = deque[Run | Request | Sealed]()
    opening: dict[int, asyncio.Future[OpenedRun | None]] = {}
    """A dealer that is behind has its next pass opened on a thread. The key is that pass's first index."""
    pulse.limit_to(LIMITS)
    while True:
        plumbing.place = dealer.clock.position, dealer.clock.time
        await plumbing.until_work(lambda: waiting or plumbing.commands)
        while plumbing.commands:
            waiting.append(control.decode_command(plumbing.commands.popleft().content))
        await follow(waiting.popleft())


async def _run_part(plumbing: Plumbing, start: Start) -> NoReturn:
    address, layout, commands, inputs = start.address, start.layout, plumbing.commands, plumbing.inputs

    def send(to: Address, message: Any) -> None:
        plumbing.peers.send(to, encode(message))

    def can_follow_a_command() -> bool:
        """A request must find the part exactly after the dealer's earlier commands."""
        return bool(commands) and not (commands[0].is_control and part.is_waiting)

    def has_work() -> bool:
        return can_follow_a_command() or any(inputs.values())

    part = assembly.open_part(address, layout, saved := plumbing.sealed(start), send, blank_checkpoint)
    if start.resume_point.sealed_at is not None:  # The dealer's opening was for an earlier seal.
        if opening := opening_at_seal(checkpoint.dealers_state(saved)[0], layout, address.number):
            gc.collect()  # The whole fleet is held in cycles.
            part.receive(DEALER, opening)
        del opening
    del saved
    collector = LockstepCollector() if address.role == "decider" else None
    frames = CacheClient(plumbing.local_machine, LogClient(plumbing.local_machine))
    handlers = plumbing.writer.handlers_of_part(address, layout, part)
    pulse.limit_to(LIMITS)
    while True:
        # A round takes up to six messages in a row. A gate that slept for each might never catch up.
        if isinstance(part, LockstepPart) and part.is_late_in_an_exchange:
            plumbing.stay_awake_until(has_work)
        await plumbing.until_work(has_work)
        has_begun = plumbing.place is not None or can_follow_a_command()
        if can_follow_a_command():
            if commands[0].is_control:
                plumbing.begin(control.decode_request(commands.popleft().content), handlers)
                continue
            message = assembly.decode(DEALER, address, commands.popleft().content)
            if isinstance(message, ShardBatch) and message.plan:
                await plumbing.meanwhile(frames.fill(message.plan))
            part.receive(DEALER, message)
            del message  # It would keep its frames mapped.
        for sender, waiting in inputs.items():
            if waiting:
                part.receive(sender, assembly.decode(sender, address, waiting.popleft()))
        if has_begun:
            plumbing.place = part.place
        if collector:
            collector.follow(part.place[1])
