"""Keeps a model within its bounds: calls at once, time, spend, and patience with a provider that is down."""

import asyncio
import contextlib
import logging
import time
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import replace
from typing import Literal, Protocol

from galewatch.cluster.config import ModelSettings
from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate.support import VOTE_LASTS_S
from galewatch.replica.models.budget import KEPT_FOR_OPEN_NEEDS, RATE_MINUTES, Meter
from galewatch.replica.models.queue import CallQueue
from galewatch.replica.reasoner import Conclusion, Question
from galewatch.trouble import Trouble

log = logging.getLogger(__name__)

Outcome = Literal[
    "answered", "late", "malformed", "refused", "rate_limited", "failed", "over_budget", "no_turn"
]

VOTE_USEFUL_S = VOTE_LASTS_S - 10
"""From when a replica asks. It leaves a vote time to meet the others."""
FAILURES_TO_PAGE = 3
"""In a row, where one that is late counts twice. After so many, calls also pause between tries."""
PAUSE_S = 1.0
PAUSE_S_MAX = 8.0
PROBE_AFTER_S = 2.0
PROBE_AFTER_S_MAX = 30.0


class Abstention(Unavailable):
    """A call gave no vote. Its message is safe to show to anybody."""

    def __init__(self, outcome: Outcome, message: str, retry_after_s: float = 0.0) -> None:
        super().__init__(message)
        self.outcome: Outcome = outcome
        self.retry_after_s = retry_after_s


class Charge:
    """What one call costs. Until its answer says better, that is an estimate: the provider may bill it."""

    def __init__(self, meter: Meter, tokens_per_hour: int) -> None:
        self._meter, self._limit = meter, tokens_per_hour
        self._minute: int | None = None
        self.input = self.output = 0

    def reserve(self, input_tokens: int, output_tokens: int) -> None:
        if self._meter.spent_in_the_last_hour + input_tokens + output_tokens > self._limit:
            raise Abstention(
                "over_budget", f"it has spent its {self._limit:,} tokens an hour on this machine"
            )
        self.settle(input_tokens, output_tokens)

    def settle(self, input_tokens: int, output_tokens: int) -> None:
        if more := input_tokens + output_tokens - self.input - self.output:
            self._minute = self._meter.spend(more, self._minute)
        self.input, self.output = input_tokens, output_tokens


class Model(Protocol):
    async def answer(self, question: Question, charge: Charge) -> Conclusion: ...

    async def close(self) -> None: ...


class BoundedReasoner:
    """Raises `Abstention`, and nothing else, for a call that gives no vote."""

    reads_text = True

    def __init__(
        self, settings: ModelSettings, open_model: Callable[[], Awaitable[Model]], meter: Meter
    ) -> None:
        self._settings, self._open_model, self._meter = settings, open_model, meter
        self._model: Model | None = None
        self._opening: asyncio.Future[Model] | None = None
        self._queue = CallQueue(settings.calls_at_once)
        self._answer_tokens = deque[int](maxlen=16)
        """The lengths of the last answers."""
        self._paused_until = self._answered_at = 0.0
        self._failures = 0
        """Since the last answer."""
        self._failure: Abstention | None = None
        self._long_pause: tuple[float, Abstention] | None = None
        """The end and cause of a pause that outlasts a vote. It is a trouble until an answer follows it."""
        self._answerable: Question | None = None
        self._probing: asyncio.Task[None] | None = None
        self._is_closing = False

    @property
    def troubles(self) -> list[Trouble]:
        troubles = [forecast] if (forecast := self._forecast()) else []
        if failure := self._lasting_failure:
            key = "reasoner_budget" if failure.outcome == "over_budget" else "reasoner_failing"
            summary = f"Its replicas abstain, because their reasoner {self._name} gives no vote: {failure}"
            troubles.append(Trouble(key, summary))
        return troubles

    @property
    def _lasting_failure(self) -> Abstention | None:
        failure = self._failure if self._failures >= FAILURES_TO_PAGE else None
        if self._long_pause and self._answered_at < self._long_pause[0]:
            failure = self._long_pause[1]
        return failure

    @property
    def _name(self) -> str:
        return self._settings.name or self._settings.url.partition("#")[0]

    @property
    def _budget(self) -> int:
        return self._meter.budget(self._settings)

    def _forecast(self) -> Trouble | None:
        if (minutes := self._meter.minutes_until(self._budget)) is None:
            return None
        return Trouble(
            "reasoner_budget_low",
            f"Its reasoner {self._name} has spent {self._meter.spent_in_the_last_hour:,} of its"
            f" {self._budget:,} tokens an hour. At the rate of the last {RATE_MINUTES} minutes, the rest"
            f" lasts {minutes} min at most, and its replicas then abstain. Raise its `tokens_per_hour`.",
        )

    async def reason(self, question: Question) -> Conclusion:
        """A call's time begins with its turn. Otherwise, in a storm, most would be paid for and cut short."""
        async with contextlib.AsyncExitStack() as turn:
            try:
                async with asyncio.timeout(VOTE_USEFUL_S - self._settings.timeout_s):
                    await turn.enter_async_context(self._queue.turn(question))
                    while (pause_s := self._paused_until - time.monotonic()) > 0:
                        await asyncio.sleep(pause_s)
            except TimeoutError:
                self._meter.outcomes["no_turn"] += 1
                raise Abstention("no_turn", "too many calls were waiting") from None
            is_running_out = self._meter.spent_in_the_last_hour > (1 - KEPT_FOR_OPEN_NEEDS) * self._budget
            if question.is_ahead and is_running_out:  # This is no failure, so it pauses no other call.
                self._meter.outcomes["over_budget"] += 1
                raise Abstention("over_budget", "the last of its tokens are kept for open needs")
            return await self._call(question)

    async def _call(self, question: Question) -> Conclusion:
        charge, began = Charge(self._meter, self._budget), time.monotonic()
        try:
            with self._queue.timing():
                async with asyncio.timeout(self._settings.timeout_s) as limit:
                    model = await self._opened()
                    conclusion = (await model.answer(question, charge)).bounded(question.params)
                if limit.expired():  # The reasoner caught its cancellation.
                    raise TimeoutError
        except asyncio.CancelledError as error:
            if (task := asyncio.current_task()) and not task.cancelling():  # It is the reasoner's own.
                raise self._note_failure(question, error) from None
            # The provider may finish the answer and bill it, but that is an answer like the others.
            charge.settle(charge.input, min(charge.output, max(self._answer_tokens, default=charge.output)))
            # A provider that hangs would otherwise never be seen to fail, since replicas give up first.
            if self._answered_at < began < time.monotonic() - self._settings.timeout_s / 2:
                self._start_probing(question)
            raise
        except Exception as error:
            raise self._note_failure(question, error) from None
        finally:
            self._meter.tokens.update(input=charge.input, output=charge.output)
        self._meter.outcomes["answered"] += 1
        self._answer_tokens.append(charge.output)
        self._failures, self._failure, self._answerable = 0, None, question
        self._answered_at = time.monotonic()
        return conclusion

    async def close(self) -> None:
        """Lets the calls that are in flight end first."""
        self._is_closing = True
        if self._probing:
            self._probing.cancel()
        await asyncio.sleep(self._settings.timeout_s)
        if self._model:
            await self._model.close()

    async def _opened(self) -> Model:
        """Loading outlasts the call that began it. After a failure it is tried at the next call: a key's file
        may reach this machine after the setting."""
        if self._opening is None or (self._opening.done() and self._opening.exception()):
            self._opening = asyncio.ensure_future(self._open_model())
        self._model = await asyncio.shield(self._opening)
        return self._model

    def _note_failure(self, question: Question, error: BaseException) -> Abstention:
        if isinstance(error, Abstention):
            failure = error
        elif isinstance(error, TimeoutError):
            failure = Abstention("late", f"it takes over {self._settings.timeout_s:g} s")
        elif isinstance(error, InvalidInput):
            failure = Abstention("failed", str(error))
        else:
            failure = Abstention("failed", f"it raised {type(error).__name__}")
        if self._failure is None:
            log.warning("the reasoner gave no vote: %s", failure)
        self._meter.outcomes[failure.outcome] += 1
        self._failures, self._failure = self._failures + (2 if failure.outcome == "late" else 1), failure
        pause_s, beyond = failure.retry_after_s, self._failures - FAILURES_TO_PAGE
        # A bad answer may be one question's fault, which must not hold up the others.
        if failure.outcome == "rate_limited" or (
            beyond >= 0 and failure.outcome in ("failed", "over_budget")
        ):
            pause_s = max(
                pause_s, min(PAUSE_S_MAX, PAUSE_S * (1 + max(0, beyond) / self._settings.calls_at_once))
            )
        self._paused_until = max(self._paused_until, time.monotonic() + pause_s)
        if pause_s >= VOTE_USEFUL_S:
            self._long_pause = self._paused_until, failure
        self._start_probing(question)
        return failure

    def _start_probing(self, question: Question) -> None:
        if self._probing is None and not self._is_closing:
            self._probing = asyncio.create_task(self._probe(question))

    async def _probe(self, failed: Question) -> None:
        """Asks until it is answered, and drops the answer. So an outage pages, and its page ends, even when
        no replica has anything more to ask."""
        wait_s, since = PROBE_AFTER_S, time.monotonic()
        while self._is_in_doubt(since):
            await asyncio.sleep(wait_s)
            wait_s = min(2 * wait_s, PROBE_AFTER_S_MAX)
            with contextlib.suppress(Abstention):
                if self._is_in_doubt(since):
                    await self.reason(replace(self._answerable or failed, extra=0, is_ahead=False))
        self._probing = None

    def _is_in_doubt(self, since: float) -> bool:
        return bool(self._failure or self._lasting_failure) or self._answered_at < since
