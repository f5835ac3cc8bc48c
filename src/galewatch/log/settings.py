"""Every timeout and bound of a member. Timeouts affect only how soon things happen, never what is safe."""

from dataclasses import dataclass

PAYLOAD_BYTES_MAX = 128 << 20
SLOWEST_BYTES_PER_S = 256 << 10
"""A large entry is waited for as long as it takes to send at this rate."""


@dataclass(frozen=True)
class LogSettings:
    beat_s: float = 0.02
    """How often the driver calls `Member.tick`."""
    calm_beat_s: float = 0.1
    """The same, for a follower that has just heard its leader, and so has no election to be punctual for."""
    round_s: float = 0.04
    """Writes are let in, and a round ends, this often under a steady load. See `write_batcher.py`."""
    hurried_gap_s: float = 0.004
    """Writes that cannot wait for a round are let in at most this often, on average."""
    zone_gap_s: float = 0.01
    """A member passes its zone's routine records on to the leader at most this often."""
    eager_gap_s: float = 0.05
    """Eager writes start rounds while they are this far apart, on average."""
    rounds_saved_max: int = 8
    """Rounds that went unused can be taken later without a wait, up to this many."""
    lull_s: float = 0.08
    """The leader is busy until it has let nothing in for this long. It then spares the slower followers."""
    hedge_s: float = 0.015
    """If nothing commits for this long, those followers are needed after all."""
    hedge_bytes_per_s: int = 50 << 20
    """The wait is longer by the time that the uncommitted entries take at this rate."""
    relay_bytes_per_s: int = 8 << 20
    """While more than this commits, those followers take entries from the quick ones. See `relay_plan.py`."""
    heartbeat_s: float = 0.05
    busy_heartbeat_s: float = 0.1
    """Heartbeats ask for replies this often. A busy leader sends no others, as appends are heard too."""
    leader_silence_s: float = 0.25
    """A member that has heard its leader this recently helps nobody to replace it."""
    election_s: float = 0.3
    election_stagger_s: float = 0.03
    quorum_silence_s: float = 0.75
    """A leader that no majority has answered for this long steps down."""
    resend_s: float = 0.1
    snapshot_resend_s: float = 3.0
    hand_over_s: float = 0.5
    heirs_trial_s: float = 20.0
    """A member that takes over from a sluggish leader does not give way for that reason any sooner."""
    slow_write_s: float = 0.1
    """An entry may wait for two writes, so slower ones can make it late through no fault of the leader."""
    disk_stall_s: float = 2.0
    ready_s: float = 1.5
    """A member is ready while it has kept up with a commit this recently."""
    idle_tick_s: float = 0.25

    inquiry_s: float = 0.3
    """How long a starting member with a proven disk waits for a majority's answers, before it does with
    fewer.
    """
    caution_s: float = 2.0
    """How long a starting member holds candidates to what those answers said, before it thinks again."""
    lazy_sync_s: float = 0.25
    """How long entries that arrive already committed may wait to be written."""

    segment_bytes: int = 32 << 20
    segment_entries: int = 16_384
    """These two decide where segments end, so they are part of the format: all members must agree on them."""
    message_bytes: int = 1 << 20
    joined_bytes: int = 256 << 10
    """A joined entry holds about this much at most, since whoever wants one of its records reads them all."""
    window_bytes: int = 16 << 20
    """Sent to one follower, and not yet on its disk."""
    admitted_bytes_min: int = 512 << 10
    """This much of events may be uncommitted even if nothing has committed lately."""
    admission_s: float = 1.5
    """How long a frame of events waits to be let in before it is declined."""
    uncommitted_bytes_max: int = 64 << 20
    unsynced_bytes_max: int = 192 << 20
    producers_max: int = 65_536
    producers_in_snapshot_part: int = 2048
    """A snapshot with more producers is written over several seals. See `snapshot_file.py`."""
    tail_s: float = 2.5
    tail_bytes_max: int = 256 << 20
    """Sealed segments stay in memory for that long, within this bound, for followers and readers that lag."""

    reserve_bytes: int = 16 << 20
    """Kept back for a stop, and for the entries that were ahead of it when the disk filled."""
    margin_bytes: int = 128 << 20
    """A disk with less free counts as full. The rest is for the entries that are already on their way."""

    census_s: float = 1.0
    trouble_s: float = 10.0
    """How long a stalled disk, too few copies or a failing archive may last before it is a trouble."""
    piece_bytes: int = 4 << 20
    copy_timeout_s: float = 2.0
    listing_s: float = 5.0
    """The folder is listed this often, to notice a segment that somebody has deleted."""
    scrub_s: float = 30.0
    """One sealed segment is read back and checked this often."""
    segments_kept: int = 4
    """With an archive, at least this many of the newest stay on each disk."""
    archive_retry_s: float = 2.0

    @property
    def backlog_bytes_max(self) -> int:
        """Of the entries that a full member must write from its reserve before it can help with a stop."""
        return self.reserve_bytes // 4
