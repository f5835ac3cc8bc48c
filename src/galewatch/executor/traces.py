"""What this machine's own messages may have done at one receiver that keeps pages open. No IO.

Such a receiver goes by the last message that reached it. A message can be out of date by then, however late
it was checked: the page may be resolved, or come back, and another machine's word of that may arrive first.

So each call leaves a *trace*. The trace goes once the pages that stand, listed after the message can last
have arrived, agree with it. If they do not, the machine *corrects* it with the opposite message. Any later
change to the page is the gate's to have delivered. The gate knows nothing of a machine's troubles, so the
trace of such a page stays until it has been resolved.

A machine that dies leaves its traces unjudged. The gate's repeated resolves make up for that (see
`gate/state/leftovers.py`).
"""

import math
from collections.abc import Callable, Container, Iterator, Mapping
from dataclasses import dataclass

from galewatch.actuators.receivers.messages import Identity, PageMessage
from galewatch.actuators.receivers.sender import NotTaken
from galewatch.executor.deliveries import RETRY_MAX_S, SENDS_AT_ONCE
from galewatch.gate.state.leftovers import TRIED_FOR_S

LATE_S = 45.0
"""A message that got no answer may still arrive this long after it left."""
TROUBLE_LATE_S = 3600.0
"""The same for a trouble's trigger at PagerDuty, whose resolve no gate repeats."""


@dataclass
class ReceiverTrace:
    page: PageMessage
    opens: bool
    """Whether the message was the page itself, and not its resolve."""
    is_trouble: bool
    began: float
    arrived_by: float = -math.inf
    calls: int = 0
    """In flight."""
    due: float = 0.0
    """When it may next be corrected."""
    failures: int = 0
    is_corrected: bool = False


def _next_correction(trace: ReceiverTrace, now: float) -> float:
    """While its message may still arrive, a trace is corrected at doubling intervals, and once after that."""
    return max(now, min(trace.arrived_by, now + max(LATE_S, now - trace.began)))


class ReceiverTraces:
    def __init__(self, identity: Callable[[PageMessage], Identity], keeps_incidents: bool) -> None:
        self._identity, self._keeps_incidents = identity, keeps_incidents
        self._all: dict[tuple[Identity, bool], ReceiverTrace] = {}
        self._wrong: dict[bool, list[tuple[ReceiverTrace, PageMessage]]] = {False: [], True: []}
        """Those to correct now, each with the page to send or resolve. Troubles are under True."""
        self._correcting = 0

    def __iter__(self) -> Iterator[ReceiverTrace]:
        return iter(self._all.values())

    def restore(self, page: PageMessage, opens: bool, is_trouble: bool, now: float) -> None:
        """Takes on a trace of the last executor's. Troubles are first judged only after a wait anyway."""
        trace = ReceiverTrace(page, opens, is_trouble, now, now if is_trouble else now + LATE_S)
        self._all[self._identity(page), opens] = trace

    def begin(self, page: PageMessage, opens: bool, is_trouble: bool, now: float) -> ReceiverTrace:
        trace = self._all.setdefault(
            (self._identity(page), opens), ReceiverTrace(page, opens, is_trouble, now)
        )
        trace.calls += 1
        return trace

    def end(self, trace: ReceiverTrace, began: float, now: float, refusal: NotTaken | None) -> None:
        identity, trace.calls = self._identity(trace.page), trace.calls - 1
        if refusal is None or refusal.may_have_arrived:
            late_s = TROUBLE_LATE_S if self._keeps_incidents and trace.is_trouble and trace.opens else LATE_S
            trace.arrived_by = max(trace.arrived_by, now, began + late_s if refusal else now)
            trace.is_corrected = False
        if refusal is None and (opposite := self._all.get((identity, not trace.opens))):
            opposite.is_corrected = not opposite.calls and opposite.arrived_by <= began
            opposite.due = max(opposite.due, _next_correction(opposite, now))

    def judge(
        self,
        are_troubles: bool,
        standing: Mapping[Identity, PageMessage],
        as_of: float,
        leave: Container[Identity] = (),
    ) -> None:
        """Compares them with what stood at that time. Those to `leave` have a message on its way anyway."""
        wrong = self._wrong[are_troubles] = []
        for (identity, opens), trace in list(self._all.items()):
            if trace.is_trouble != are_troubles or trace.calls or trace.began > as_of or identity in leave:
                continue
            if trace.is_corrected or trace.arrived_by == -math.inf:
                is_over = True
            elif opens == (identity in standing):
                is_over = trace.arrived_by < as_of and not (are_troubles and opens)
            elif not (is_over := trace.failures * RETRY_MAX_S > TRIED_FOR_S) and trace.due <= as_of:
                wrong.append((trace, standing.get(identity, trace.page)))
            if is_over:
                del self._all[identity, opens]

    def start(self, are_troubles: bool) -> Iterator[tuple[ReceiverTrace, PageMessage]]:
        """The corrections to send now. Call `finish` for each."""
        while self._wrong[are_troubles] and self._correcting < SENDS_AT_ONCE:
            trace, page = self._wrong[are_troubles].pop()
            trace.due, self._correcting = math.inf, self._correcting + 1
            yield trace, page

    def finish(self, trace: ReceiverTrace, now: float, *, failed: bool) -> None:
        self._correcting -= 1
        trace.failures += failed
        trace.due = now + min(trace.failures, RETRY_MAX_S) if failed else _next_correction(trace, now)
