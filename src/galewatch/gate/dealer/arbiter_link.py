"""The dealer's link to the parts that decide. Commands wait here until a pass ends or the dealer asks."""

from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from galewatch.gate import messages as commands
from galewatch.gate.dealer import summarize_inventory
from galewatch.gate.lockstep import FOR_THE_COMMONS
from galewatch.gate.messages import ArbiterBatch, ArbiterCommand, ArbiterReply
from galewatch.gate.transport import COMMONS, Layout, Transport
from galewatch.policy.world import World

_encode = msgspec.msgpack.Encoder().encode


class ArbiterLink:
    def __init__(
        self, world: World, layout: Layout, transport: Transport, flush_shards: Callable[[], None]
    ) -> None:
        """The shards get their commands first, since the arbiter will wait for their news."""
        self._layout, self._transport, self._flush_shards = layout, transport, flush_shards
        self._commands: list[ArbiterCommand] = []
        pieces = [_encode(piece) for piece in summarize_inventory.pieces(world)]
        for part in *layout.separate_deciders, COMMONS:
            transport.send(part, commands.OpenArbiter(world.policy, pieces))

    def tell(self, command: ArbiterCommand) -> None:
        if isinstance(command, commands.EndOfPass):
            packed = [(edit.position, _encode(edit)) for edit in command.edits]
            self._commands.append(replace(command, edits=[], packed_edits=packed))
            self._flush(wants_reply=False)
        else:
            self._commands.append(command)

    def ask(self, command: ArbiterCommand) -> ArbiterReply:
        self._commands.append(command)
        self._flush(wants_reply=True)
        reply: ArbiterReply = self._transport.receive(COMMONS)
        return reply

    def _flush(self, wants_reply: bool) -> None:
        self._flush_shards()
        batch, self._commands = ArbiterBatch(self._commands, wants_reply), []
        if deciders := self._layout.separate_deciders:
            for_deciders = batch_for_deciders(batch)
            for decider in deciders:
                self._transport.send(decider, for_deciders)
        self._transport.send(COMMONS, batch)


def batch_for_deciders(batch: ArbiterBatch) -> ArbiterBatch:
    told = [_for_deciders(command) for command in batch.commands if not isinstance(command, FOR_THE_COMMONS)]
    return ArbiterBatch(told, wants_arbiter_reply=False)


def _for_deciders(command: ArbiterCommand) -> ArbiterCommand:
    """Leaves out what the commons only passes on to the history."""
    if type(command) is commands.Close:
        return commands.Close(None)
    if type(command) is commands.EndOfPass:
        return replace(command, groups=None, retractions=[], closed_catalogs=[], packed_edits=[], survey=None)
    return command
