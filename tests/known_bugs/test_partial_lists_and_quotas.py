import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from galewatch.replica.models.bounds import Abstention
from galewatch.replica.reasoner import Conclusion
from tests.models.provider import running_provider, vote
from tests.models.scene import machine, outcome_of, setting_for
from tests.models.test_models import logged, with_key
from tests.models.test_odd_reasoners import bounded


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("2211: an answer clears the failure, and leaves its pause")
def test_2211_a_long_pause_is_a_trouble_although_an_earlier_call_is_answered():
    async def scene():
        asked, limited = asyncio.Event(), asyncio.Event()

        async def answer(*_):
            if asked.is_set():
                raise Abstention("rate_limited", "it answers 429", 3600)
            asked.set()
            await limited.wait()
            return Conclusion(True, {}, "yes", [])

        reasoner = bounded(AsyncMock(return_value=SimpleNamespace(answer=answer)), timeout_s=20)
        first = asyncio.create_task(outcome_of(reasoner))
        await asked.wait()
        await outcome_of(reasoner)
        limited.set()
        await first
        return reasoner.troubles

    assert [trouble.key for trouble in asyncio.run(scene())] == ["reasoner_failing"]


@known("2212: a 429 does not count as a refusal")
def test_2212_a_replaced_key_is_read_after_a_429(tmp_path):
    async def scene():
        reasoner = machine(tmp_path).open(logged(tmp_path, setting_for(with_key(provider.url))))
        await outcome_of(reasoner)
        (tmp_path / "secrets" / "reasoner-1").write_text(with_key(provider.url, "rotated"))
        await outcome_of(reasoner)

    with running_provider() as provider:
        provider.answer = lambda body: vote() if provider.requests[-1]["key"] == "rotated" else (429, {})
        asyncio.run(scene())
    assert provider.requests[-1]["key"] == "rotated"
