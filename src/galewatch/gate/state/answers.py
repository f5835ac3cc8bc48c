"""Makes each request take effect once, however many copies of it reach the log, and however late.

A request has a *fingerprint*, which all its copies share. It may also have a *name* that its sender chose and
must not use for anything else: a producer's number, or the key of an action. The answer is kept as a receipt:

    accepted    under the name, or else the fingerprint. A repeat gets that answer, and other content 409.
    refused     under the fingerprint alone. No copy can apply later, and the name is free for another try.

A request with neither a key nor a producer cannot be told from its copies, and is obeyed each time.
`patch_receipts.py` does the same for patches.
"""

from collections.abc import Callable
from functools import partial
from itertools import islice
from typing import NoReturn

from msgspec.structs import replace

from galewatch.errors import InvalidInput, Refusal
from galewatch.gate import records
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.memory import OrderAnswer, Receipt
from galewatch.log.ledger.orders import content_hash

ANSWERS_MAX, ANSWERS_KEPT_S = 8192, 10.0
"""Gateways can fetch so many of the latest answers, or all of the last so many seconds if those are more."""
RECEIPTS_MAX = 40_000
MESSAGE_CHARACTERS_MAX = 2000


class OrderAnswers:
    """For the arbiter's orders."""

    def __init__(
        self,
        clock: Clock,
        receipts: dict[str, Receipt],
        check_scope: Callable[[records.Order], None] = lambda _: None,
    ) -> None:
        """`check_scope` is asked first about each order that is no repeat, and raises to refuse it."""
        self._clock, self._receipts, self._check_scope = clock, receipts, check_scope
        self.has_obeyed = False
        """Whether the last order was new, and was accepted."""
        self.was_new = False
        """Whether the last order was judged, and not answered from a receipt."""

    def once(self, order: records.Order, obey: Callable[[], OrderAnswer | None]) -> OrderAnswer:
        """Calls `obey` unless this is a repeat. It must change nothing if it raises `InvalidInput`."""
        self.has_obeyed = self.was_new = False
        if not (sent := order.order if isinstance(order, records.Refused) else order).key:
            return self._obeyed(order, obey)
        return self._answer(order, sent, obey)

    def _answer(
        self, record: records.Order, order: records.Order, obey: Callable[[], OrderAnswer | None]
    ) -> OrderAnswer:
        """`record` is the order itself, or a gateway's refusal of it."""
        receipts, fingerprint = self._receipts, str(content_hash(_as_sent(order)))
        name, content = _name_and_content(order) or (fingerprint, 0)
        refused_as = _fingerprint_if_refused(order)
        if receipt := (receipts.get(refused_as) if refused_as else None) or receipts.get(name):
            if receipt.content == content:
                return receipt.answer
            obey = partial(_refuse_taken_name, order, receipt.answer)
        if receipt := receipts.get(fingerprint):
            return receipt.answer
        for once_kept in _as_once_kept(order):
            if receipt := receipts.get(str(content_hash(once_kept))):
                return receipt.answer
        answer = self._obeyed(record, obey)
        if answer.error:
            name, content = refused_as or fingerprint, 0
        elif isinstance(order, records.Intent):
            if not order.outcome:
                return answer  # The gateway may yet refuse it.
            answer = replace(answer, message=order.outcome)
        receipts[name] = Receipt(content, answer)
        if len(receipts) > RECEIPTS_MAX:
            _keep_newest(receipts, RECEIPTS_MAX)
        return answer

    def _obeyed(self, record: records.Order, obey: Callable[[], OrderAnswer | None]) -> OrderAnswer:
        self.was_new = True
        try:
            self._check_scope(record)
            answer, position = obey(), self._clock.position
        except InvalidInput as error:
            return refusal(error)
        self.has_obeyed = not (answer and answer.error)
        return replace(answer, position=position) if answer else OrderAnswer(position=position)


def _keep_newest(receipts: dict[str, Receipt], count: int) -> None:
    for oldest in list(islice(receipts, len(receipts) - count)):
        del receipts[oldest]


def action_name(key: str) -> str:
    return f"action {key}"


def _name_and_content(order: records.Order) -> tuple[str, int] | None:
    """Anybody may repeat an action under its key. But a token with a scope repeats only its own."""
    if not isinstance(order, records.Request):
        return None
    content = order.kind, order.target, order.params, order.override_hold_down
    return action_name(order.key), content_hash(content if order.scope is None else (*content, order.author))


def _refuse_taken_name(order: records.Order, first: OrderAnswer) -> NoReturn:
    raise Refusal("conflict", f"the key {order.key!r} was used for another action: decision {first.decision}")


def _as_sent(order: records.Order) -> object:
    """Leaves out what a gateway filled in, which may differ from one copy to the next. So may the scope, if
    the sender has signed in again meanwhile."""
    order = replace(order, scope=None)
    match order:
        case records.Hold(is_guess=True):
            return replace(order, prefix=None, saw="generation", of="host", is_guess=False)
        case records.Switch():
            return replace(order, prefix=None, saw="generation")
        case records.Retry() | records.IncidentOrder():
            return replace(order, prefix=0)
        case records.Request():
            return replace(order, may_be_on=())
        case records.Setting() if order.digest:
            return replace(order, value=None)
        case records.Intent():
            return replace(order, outcome="", command="")
        case records.Approve():
            return replace(order, subject=None, operates_on=())
        case records.Resolve():
            return replace(order, subject=None)
        case records.Configure() | records.Retract():
            return type(order).__name__, order.author, order.key  # The key ends in a hash of the request.
    return order


def _fingerprint_if_refused(order: records.Order) -> str | None:
    """A lift that is refused for want of a prefix may be sent again with one, under the same key."""
    is_bare = isinstance(order, records.Switch) and order.saw == "nothing"
    return str(content_hash(("bare", _as_sent(order)))) if is_bare else None


def _as_once_kept(order: records.Order) -> list[records.Order]:
    """Earlier releases' receipts are hashes, so they cannot be converted. They cover what gateways filled
    in."""
    match order:
        case records.Hold(is_guess=True):
            guess = replace(order, prefix=None, saw="generation", is_guess=False)
            return [replace(guess, of=of) for of in ("service", "tenant")]
        case records.Setting(value=str(text)):
            return [
                replace(order, value=one, digest="") for one in (text, text.replace(',"calls":"eager"', ""))
            ]
    return []


def refusal(error: InvalidInput) -> OrderAnswer:
    code, prefix = (error.code, error.prefix) if isinstance(error, Refusal) else ("invalid", None)
    return OrderAnswer(error=code, message=str(error)[:MESSAGE_CHARACTERS_MAX], prefix=prefix)
