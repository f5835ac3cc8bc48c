"""Makes an order take effect once, though a decider obeys it and the commons keeps its receipt."""

from galewatch.gate import records
from galewatch.gate.state.answers import OrderAnswers
from galewatch.gate.state.memory import OrderAnswer


class _NewOrder(Exception):
    pass


def earlier_answer(answers: OrderAnswers, order: records.Order) -> OrderAnswer | None:
    """Returns the answer to an order that is a repeat or is out of scope, and otherwise None."""

    def obey() -> None:
        raise _NewOrder

    try:
        return answers.once(order, obey)
    except _NewOrder:
        return None


def keep_answer(answers: OrderAnswers, order: records.Order, answer: OrderAnswer) -> OrderAnswer:
    """Keeps what a decider has answered to a new order, and returns that as its sender is to get it."""

    def obey() -> OrderAnswer:
        answer.raise_if_refused()
        return answer

    return answers.once(order, obey)
