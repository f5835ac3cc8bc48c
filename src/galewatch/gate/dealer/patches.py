"""The dealer's work on patches, of which a large fleet sends ten thousand a second.

Each is judged, numbered and dealt to the shards at its own position. The arbiter hears at once only of the
targets that changed in themselves. The verdicts, and all that happened to instances, wait and go together.
"""

from typing import cast

from galewatch.errors import Refusal
from galewatch.gate import messages as commands
from galewatch.gate import records
from galewatch.gate.checkpoint import Effect
from galewatch.gate.dealer import summarize_inventory
from galewatch.gate.dealer.editor import Editor
from galewatch.gate.dealer.shard_set import ShardSet
from galewatch.gate.messages import ArbiterCommand, ArbiterReply, ControlFlags, PartLink
from galewatch.gate.output import CatalogRevision
from galewatch.gate.state.answers import PatchAnswers
from galewatch.gate.state.controls import check_tenants
from galewatch.gate.state.memory import DealerState, OrderAnswer
from galewatch.gate.state_diff import ChangeTracker
from galewatch.policy.inventory import Patch
from galewatch.policy.patching.checks import check_founding
from galewatch.policy.patching.mover import Mover
from galewatch.policy.sites.names import site_of
from galewatch.policy.sites.patches import check_patch
from galewatch.policy.slots import FOUNDING, Numbering
from galewatch.policy.world import Edit


class Patches:
    def __init__(
        self,
        state: DealerState,
        editor: Editor,
        shards: ShardSet,
        arbiter: PartLink[ArbiterCommand, ArbiterReply],
        lasting: ChangeTracker,
    ) -> None:
        self._clock, self._roster, self._answers = state.clock, state.roster, PatchAnswers(state)
        self._editor, self._arbiter, self._lasting = editor, arbiter, lasting
        self._verdicts: dict[int, OrderAnswer] = {}
        self._moved = summarize_inventory.MovedInstances()
        self._shards, self._mover = shards, cast(Mover | None, None)
        self._first_index, self._last_index, self._steady = 0, 0, 0.0
        """Of the mover's run."""

    def take(self, change: records.Change, flags: ControlFlags, must_stand: bool) -> bool:
        """Returns whether the patch took effect. One `must_stand` if an earlier release may have
        acknowledged it."""
        answers = self._answers
        self._verdicts[self._clock.position] = answers.once(
            change, lambda: self._obey(change, flags, must_stand)
        )
        return answers.has_obeyed

    def refuse(self, change: records.AnyOrder, verdict: OrderAnswer | None) -> None:
        """If an earlier copy of the patch has an answer, that one stands."""
        self._verdicts[self._clock.position] = self._answers.once(change, lambda: verdict)

    def _obey(self, change: records.Change, flags: ControlFlags, must_stand: bool) -> None:
        if change.session and change.session not in flags.following:
            raise Refusal("stale", "its sender no longer follows the inventory's source")
        clock, editor, patch = self._clock, self._editor, records.unpack_patch(change.patch)
        if flags.site_names or patch.tenants:
            check_sites(patch, flags, flags.following.get(change.session))
        if editor.world.topology.is_brief and not change.is_founding and self._stage(patch):
            return
        self.commit()
        if change.is_founding:
            if editor.world.version:
                raise Refusal("conflict", "the cluster has been founded already")
            check_founding(editor.world.topology, patch)
        if not must_stand:
            editor.world.vet(patch)
        numbering = self.apply(patch, FOUNDING if change.is_founding else None)
        self._lasting.note("noted.effects", clock.position, Effect(None, numbering))
        # Nobody follows a gate's edits before the founding, so a piece need not travel on.
        editor.dealt.edits.append(
            Edit(clock.position, clock.time, None, Patch() if change.is_founding else patch)
        )

    def _stage(self, patch: Patch) -> bool:
        clock, mover = self._clock, self._mover
        if not (
            mover
            and mover.next_position == clock.position
            and mover.time == clock.time
            and self._steady == clock.steady
        ):
            self.commit()
            self._shards.before_edit(patch)
            mover = self._mover = Mover(self._editor.world, clock.position, clock.time)
            self._first_index, self._steady = clock.index, clock.steady
        if is_staged := mover.stage(patch):
            self._last_index = clock.index
        return is_staged

    def commit(self) -> None:
        """Applies the moves that have been accepted. Call it before anything else reads the world."""
        mover, self._mover = self._mover, None
        if not (mover and mover.patches):
            return
        dealt, time, steady, note = self._editor.dealt, mover.time, self._steady, self._lasting.note
        for moved in mover.commit():
            self._shards.follow_move(moved, time, steady)
            position, patch, _, _, named, _ = moved
            note("noted.effects", position, Effect(None, Numbering(named=tuple(named))))
            dealt.edits.append(Edit(position, time, None, patch))
        version = self._editor.world.catalog.version
        dealt.revisions.append(
            CatalogRevision(self._first_index, self._last_index, time, version, mover.touched)
        )
        self._moved.add(mover.touched)

    def apply(self, patch: Patch, numbering: Numbering | None) -> Numbering:
        """Returns the choices that it made about slots."""
        world = self._editor.world
        if not world.topology.slots.has_room_for(patch):  # An epoch may close.
            self.tell_moves()
        touched = self._editor.follow_patch(patch, numbering)
        self._moved.add(touched)
        if patch.tenants or not touched.is_only_moves:
            self._arbiter.tell(summarize_inventory.change(world, patch, touched, self._clock))
            self._roster.follow(touched)
        return touched.numbering

    def tell_moves(self) -> None:
        """Call it before the arbiter judges anything. Where passes end must have no bearing on when."""
        self.commit()
        if moved := self._moved.take(self._editor.world.topology, self._clock):
            self._arbiter.tell(moved)

    def tell_verdicts(self) -> None:
        if self._verdicts:
            self._arbiter.tell(commands.PatchVerdicts(self._verdicts))
            self._verdicts = {}


def check_sites(patch: Patch, flags: ControlFlags, owner: str | None = None) -> None:
    """`owner` is the site whose source the patch is from. A named site's gives every name its prefix."""
    if flags.site_names and not owner:
        check_patch(patch, flags.site_names, owner)
    for tenant in patch.tenants:
        actuator = flags.kubernetes_actuators.get(site_of(tenant.id, flags.site_names))
        check_tenants([actuator], None, tenant.by_label)
