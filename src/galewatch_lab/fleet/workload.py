"""The few numbers from which a fleet, its incidents and every event follow."""

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from galewatch.errors import InvalidInput

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]

EVENTS_PER_S = 60_000
INCIDENTS_PER_S = 10
CHANGES_PER_S = 100
PATCHES_PER_LANE_S = 4.0
ROLLOUTS = 0.25
BURST_FACTOR = 10.0
SPIKES, SPIKES_MAX = 0.01, 0.35
"""Drawn independently, and never three in a row, no more than 38% of samples can spike."""
TAIL_S = 17.0
"""Traffic goes on this long after the run, so that its last actions too get their 15 s under load."""


class Burst(msgspec.Struct, frozen=True):
    """A storm: every series reports `factor` times as often, and an incident starts in every group."""

    start_s: float
    length_s: float = 10.0
    factor: float = BURST_FACTOR
    hard: bool = False
    """Half as many required actions again. Their incidents come in waves, and crowd into a few groups."""
    struck_share: float = 1.0
    """The share of the groups that have an incident, for a lesser storm."""

    @property
    def end_s(self) -> float:
        return self.start_s + self.length_s


class Workload(msgspec.Struct, frozen=True):
    """Times are seconds from the start of the run. A rate left out grows with `scale`."""

    seed: int = 1
    scale: float = 1.0
    """1 is 40,000 services."""
    duration_s: float = 120.0
    events_per_s: float | None = None
    incidents_per_s: float | None = None
    bursts: tuple[Burst, ...] = ()
    showcase: bool = False
    """Adds the two incidents of `Script._showcase`."""
    changes_per_s: float = 0.0
    """To the inventory. `churn.py` says what they are."""
    changes_per_patch: int = 1
    patches_per_lane_s: float = PATCHES_PER_LANE_S
    """A lane waits for each answer, so it falls behind its schedule if answers take longer than its gap."""
    spikes: float = SPIKES
    """The share of healthy samples that are past their firing threshold. `noise.py` has the rest."""
    bad_text: bool = False
    """Every sample that is past its threshold carries an error's message."""
    rollouts: float = 0.0
    """The share of services that list instances, and deploy by replacing them. `Churn` has their patches."""
    named: bool = True
    """If not, they give only their instances' hosts, which is all that a release before 0.6.0 takes."""
    dependencies: bool = False
    """Services then list what they depend on, and some keep to one rack. Outages need both."""
    outages: int = 0
    """Of a dependency, some hosts or a rack. `outages.py` has their shapes."""
    fleet_outage: bool = False
    rare_shapes: bool = False

    def __post_init__(self) -> None:
        if not 0 <= self.spikes <= SPIKES_MAX:
            raise InvalidInput(f"a share of {self.spikes:g} spikes is outside 0 to {SPIKES_MAX:g}")
        if (self.outages or self.fleet_outage) and not self.dependencies:
            raise InvalidInput("outages need a fleet with dependencies")
        free_from = 0.0
        for burst in self.bursts:
            if burst.start_s < free_from or burst.end_s > self.duration_s:
                raise InvalidInput(
                    f"a storm from {burst.start_s:g} s to {burst.end_s:g} s overlaps another, "
                    f"or does not fit in a run of {self.duration_s:g} s"
                )
            free_from = burst.end_s

    @property
    def event_rate(self) -> float:
        return EVENTS_PER_S * self.scale if self.events_per_s is None else self.events_per_s

    @property
    def incident_rate(self) -> float:
        return INCIDENTS_PER_S * self.scale if self.incidents_per_s is None else self.incidents_per_s

    @property
    def end_s(self) -> float:
        return self.duration_s + TAIL_S


class Pace:
    """Converts between seconds and beats. Series report on beats: one a second, and more in a burst."""

    def __init__(self, workload: Workload) -> None:
        seconds, beats = [0.0], [0.0]
        for burst in workload.bursts:
            at_start = beats[-1] + burst.start_s - seconds[-1]
            seconds += [burst.start_s, burst.end_s]
            beats += [at_start, at_start + burst.length_s * burst.factor]
        far = workload.end_s + 86_400  # The last incidents are scripted to end after the run does.
        self._seconds = np.array([*seconds, seconds[-1] + far])
        self._beats = np.array([*beats, beats[-1] + far])

    def beats(self, seconds: ArrayLike) -> Floats:
        return np.asarray(np.interp(np.asarray(seconds, float), self._seconds, self._beats))

    def seconds(self, beats: ArrayLike) -> Floats:
        return np.asarray(np.interp(np.asarray(beats, float), self._beats, self._seconds))
