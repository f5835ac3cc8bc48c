"""What a partition remembers of one need, and how it reads the need's level from the evidence.

A veto or a dismissal lasts until the symptom has *gone*, and only an event can show that:

    present ──an event clears the last instance──────────────────────────▶ gone (`went_at` moves)
       └─────an edit takes the symptom away──▶ absent ──a whole healthy run──▶ gone
"""

import msgspec

from galewatch.evidence import premises, redeploys
from galewatch.evidence.observations import Observations
from galewatch.gate.levels import Level
from galewatch.gate.partition.polls import Poll
from galewatch.gate.timers import NEVER
from galewatch.policy.world import Need


class Watch(msgspec.Struct, omit_defaults=True, gc=False):
    told: Level
    """The level that the arbiter has."""
    poll: Poll
    went_at: int = 0
    """The position of the last event that showed the symptom gone."""
    absent_since: float = NEVER
    """The log time at which an edit took the symptom away, until a whole run has confirmed that."""
    patched_at: int = 0
    """The last patch while the premises did not hold. If it made them hold, no earlier prefix shows that."""
    wake_at: float = NEVER

    def read(self, need: Need, seen: Observations, position: int, time: float) -> Level:
        """The level, less the votes."""
        notices = premises.notices_for(need, seen)
        if symptoms := premises.symptoms(need, seen, time):
            self.absent_since = NEVER
            because, stated_at = premises.explaining_fact(need, seen)
            changed_at, repeats = max(stated_at, self.patched_at), tuple(redeploys.repeats(need, seen, time))
            return Level(symptoms, False, self.went_at, False, because, changed_at, notices, repeats)
        if not premises.has_gone(need, seen, time):
            self.absent_since = NEVER
            return Level(None, False, self.went_at, premises.is_blind(need, seen, time), notices=notices)
        if not self.told.has_gone and self.went_at == self.told.went_at:
            self.absent_since = time
        elif self.absent_since < NEVER and premises.has_gone(need, seen, time, self.absent_since):
            self.absent_since, self.went_at = NEVER, position
        return Level(went_at=self.went_at, notices=notices)
