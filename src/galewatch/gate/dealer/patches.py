"""The dealer's work on patches, of which a large fleet sends ten thousand a second.

Each is judged, numbered and dealt to the shards at its own position. The arbiter hears at once only of the
targets that changed in themselves. The verdicts, and all that happened to instances, wait and go together.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from galewatch.errors import InvalidInput, Refusal
from galewatch.gate import messages as commands
from galewatch.gate import records
from galewatch.gate.checkpoint import Effect
from galewatch.gate.dealer import summarize_inventory
from galewatch.gate.dealer.editor import Editor
from galewatch.gate.dealer.shard_set import ShardSet
from galewatch.gate.messages import ArbiterCommand, ArbiterReply, ControlFlags, PartLink
from galewatch.gate.output import CatalogRevision
from galewatch.gate.state.answers import refusal
from galewatch.gate.state.controls import check_tenants
from galewatch.gate.state.memory import DealerState, OrderAnswer
from galewatch.gate.state.patch_receipts import PatchReceipts
from galewatch.gate.state_diff import ChangeTracker
from galewatch.log.entries import Entry, Kind
from galewatch.policy.inventory import Patch, decode_patch
from galewatch.policy.patching.checks import check_founding
from galewatch.policy.patching.mover import Mover
from galewatch.policy.sites.names import site_of
from galewatch.policy.sites.patches import check_patch
from galewatch.policy.sites.stand_ins import check_no_service_has_one
from galewatch.policy.slots import FOUNDING, Numbering
from galewatch.policy.world import Edit

_CHANGE_HEADING = b"\xa4type\xa6change"
"""A record of a patch has this after its first two bytes."""


def in_runs(entries: Sequence[Entry]) -> tuple[list[Entry], dict[int, list[bytes]]]:
    """Takes out each patch that directly follows another, at the same times. Returns the other entries, and
    those patches' records by the index of the first of their run."""
    others, runs, record = list[Entry](), dict[int, list[bytes]](), Kind.RECORD
    run: list[bytes] | None = None
    time = steady = term = index = position = 0.0
    for entry in entries:
        index, position = index + 1, position + 1
        if not (entry.kind is record and entry.count == 1 and entry.payload.startswith(_CHANGE_HEADING, 2)):
            run = None
        elif (
            run is not None
            and (entry.index == index and entry.first == position)
            and (entry.time == time and entry.steady == steady and entry.term == term)
        ):
            run.append(entry.payload)
            continue
        else:
            run = runs[entry.index] = []
            time, steady, term, index, position = (
                entry.time,
                entry.steady,
                entry.term,
                entry.index,
                entry.first,
            )
        others.append(entry)
    return others, runs


class Patches:
    def __init__(
        self,
        state: DealerState,
        editor: Editor,
        shards: ShardSet,
        arbiter: PartLink[ArbiterCommand, ArbiterReply],
        lasting: ChangeTracker,
    ) -> None:
        self._clock, self._roster, self._receipts = state.clock, state.roster, PatchReceipts(state)
        self._editor, self._shards, self._arbiter, self._lasting = editor, shards, arbiter, lasting
        self._verdicts: dict[int, OrderAnswer] = {}
        """Consecutive patches that were accepted have one, under the first position, which names the last."""
        self._first_accepted = self._last_accepted = -1
        self._accepted: dict[int, list[int]] = {}
        """As in `Noted.patches`, since the last step."""
        self._moved, topology = summarize_inventory.MovedInstances(), editor.world.topology
        self._mover = Mover(topology) if topology.is_brief else None
        self._run_time: float | None = None
        """The log time of the patches since the last `settle`, if there are any."""
        self._first_index = self._last_index = 0
        """Of the first of those patches, and of the last move among them."""

    def take(self, change: records.Change, flags: ControlFlags, must_stand: bool) -> bool:
        """Returns whether the patch took effect. One `must_stand` if an earlier release may have
        acknowledged it."""
        position = self._clock.position
        if answer := self._receipts.earlier_answer(change):
            self._verdicts[position] = answer
            return False
        try:
            self._accepted[position] = self._obey(change, flags, must_stand)
        except InvalidInput as error:
            self._refuse(change, refusal(error))
            return False
        if position != self._last_accepted + 1:
            self._first_accepted = position
        self._verdicts[self._first_accepted], self._last_accepted = (
            self._receipts.accept(change, position),
            position,
        )
        return True

    def refuse(self, order: records.AnyOrder, verdict: OrderAnswer | None) -> None:
        """If an earlier copy of the patch has an answer, that one stands."""
        change = order.order if isinstance(order, records.Refused) else order
        assert isinstance(change, records.Change) and verdict
        if answer := self._receipts.earlier_answer(change):
            self._verdicts[self._clock.position] = answer
        else:
            self._refuse(change, replace(verdict, position=self._clock.position))

    def _refuse(self, change: records.Change, answer: OrderAnswer) -> None:
        self._verdicts[position := self._clock.position] = answer
        if key := self._receipts.refuse(change, answer):
            self._lasting.note("noted.refused_patches", position, (key, answer))

    def _obey(self, change: records.Change, flags: ControlFlags, must_stand: bool) -> list[int]:
        """Returns the blank slots that it took."""
        if change.session and change.session not in flags.following:
            raise Refusal("stale", "its sender no longer follows the inventory's source")
        clock, encoded, patch = self._clock, records.encoded_patch(change.patch), None
        if flags.site_names:
            check_sites(patch := decode_patch(encoded), flags, flags.following.get(change.session))
        if self._mover and self._run_time != clock.time:
            self._begin_run()
        if self._mover and not change.is_founding and (moved := self._mover.move(encoded, clock.time)):
            self._shards.follow_move(encoded, moved, clock)
            self._last_index, named = clock.index, moved[2]
        else:
            patch = patch or decode_patch(encoded)
            if not flags.site_names:
                check_sites(patch, flags)
            named = self._obey_other(patch, change.is_founding, must_stand)
        # Nobody follows a gate's edits before the founding, so a piece need not travel on.
        self._editor.dealt.edits.append(
            Edit(clock.position, clock.time, None, b"" if change.is_founding else encoded)
        )
        return named

    def _obey_other(self, patch: Patch, is_founding: bool, must_stand: bool) -> list[int]:
        world = self._editor.world
        if is_founding:
            if world.version:
                raise Refusal("conflict", "the cluster has been founded already")
            check_founding(world.topology, patch)
        if not must_stand:
            world.vet(patch)
        self._shards.reach(self._clock)
        numbering = self.apply(patch, FOUNDING if is_founding else None)
        if numbering.freed or numbering.added or is_founding:
            self._lasting.note("noted.effects", self._clock.position, Effect(None, numbering))
        return [slot for _, slot, _ in numbering.named]

    def _begin_run(self) -> None:
        """The rows so far must be dealt as the world stands before the run's first move."""
        self.settle()
        self._shards.reach(clock := self._clock)
        self._shards.before_edit(_NO_PATCH)
        self._run_time, self._first_index = clock.time, clock.index

    def settle(self) -> None:
        """Ends a run of patches. Call it before any later event is dealt, and at the end of a pass."""
        time, self._run_time = self._run_time, None
        if time is not None and self._mover and self._mover.has_unsettled:
            world = self._editor.world
            touched, left = self._mover.settle(world)
            self._moved.add(touched, left)
            revision = CatalogRevision(
                self._first_index, self._last_index, time, world.catalog.version, touched
            )
            self._editor.dealt.revisions.append(revision)

    def apply(self, patch: Patch, numbering: Numbering | None) -> Numbering:
        """Returns the choices that it made about slots."""
        world = self._editor.world
        if not world.topology.slots.has_room_for(patch):  # An epoch may close.
            self.tell_moves()
        touched = self._editor.follow_patch(patch, numbering)
        self._moved.add(touched)
        if touched.is_first and self._mover:
            self._mover.describe(touched.joined["service"])
        if patch.tenants or not touched.is_only_moves:
            self._arbiter.tell(summarize_inventory.change(world, patch, touched, self._clock))
            self._roster.follow(touched)
        return touched.numbering

    def tell_moves(self) -> None:
        """Call it before the arbiter judges anything. Where passes end must have no bearing on when."""
        self.settle()
        if moved := self._moved.take(self._editor.world.topology, self._clock):
            self._arbiter.tell(moved)

    def tell_verdicts(self) -> None:
        if self._verdicts:
            self._arbiter.tell(commands.PatchVerdicts(self._verdicts))
            self._verdicts, self._last_accepted = {}, -1

    def note_accepted(self) -> None:
        """Call it as a step closes."""
        if self._accepted:
            self._lasting.note("noted.patches", next(iter(self._accepted)), self._accepted)
            self._accepted = {}


_NO_PATCH = Patch()


def check_sites(patch: Patch, flags: ControlFlags, owner: str | None = None) -> None:
    """`owner` is the site whose source the patch is from. A named site's gives every name its prefix."""
    if flags.site_names and not owner:
        check_patch(patch, flags.site_names, owner)
    check_no_service_has_one(patch)
    for tenant in patch.tenants:
        actuator = flags.kubernetes_actuators.get(site_of(tenant.id, flags.site_names))
        check_tenants([actuator], None, tenant.by_label)
