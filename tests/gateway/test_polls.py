import asyncio

from galewatch.gate import api
from galewatch.gateway.backend.polls import DecisionPolls


class Gates:
    """A gate at index 10 with one decision, which has a second once it is made to reach index 11."""

    def __init__(self):
        self.asked = 0

    async def ask_any(self, method, read):
        self.asked += 1
        await asyncio.sleep(0)
        lines = [b"1", b"2"] if read.index > 10 else [b"1"]
        return api.Decisions(lines, len(lines), max(10, read.index), len(lines))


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
