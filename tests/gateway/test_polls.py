import asyncio

from galewatch.gate import api
from galewatch.gateway.backend.polls import DecisionPolls


class Gates:
    """A gate at index 10 with one decision, which has a second once it is made to reach index 11."""

    def __init__(self, settled=10, lines=(b"1",)):
        self.asked, self._settled, self._lines = 0, settled, list(lines)

    async def ask_any(self, method, read):
        self.asked += 1
        await asyncio.sleep(0)
        lines = [b"1", b"2"] if read.index > 10 else self._lines
        return api.Decisions(
            lines, len(lines), max(10, read.index), len(lines), max(self._settled, read.index)
        )


def read_together(gates, indexes):
    async def read_all():
        polls = DecisionPolls(gates)
        return await asyncio.gather(
            *(polls.read(api.ReadDecisions(index, 0, 1000, 0.4)) for index in indexes)
        )

    return [found.lines for found in asyncio.run(read_all())]


def test_followers_share_one_call():
    gates = Gates()
    assert read_together(gates, [10] * 200) == [[b"1"]] * 200
    assert gates.asked == 1


def test_a_shared_answer_is_never_older_than_a_readers_barrier():
    assert read_together(Gates(), [10, 11]) == [[b"1"], [b"1", b"2"]]


def test_decisions_are_given_out_only_once_none_can_be_added_before_the_barrier():
    gates = Gates(settled=9)
    assert read_together(gates, [10]) == [[b"1"]]
    assert gates.asked == 2


def test_an_idle_poll_asks_for_no_marks():
    gates = Gates(settled=9, lines=[])
    assert read_together(gates, [10]) == [[]]
    assert gates.asked == 1
