"""A model whose quota has run out."""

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


@pytest.mark.parametrize("is_answered", [True, False])
def test_a_long_pause_is_a_trouble_however_an_earlier_call_ends(is_answered):
    async def scene():
        asked, limited = asyncio.Event(), asyncio.Event()

        async def answer(*_):
            if asked.is_set():
                raise Abstention("rate_limited", "it answers 429", 3600)
            asked.set()
            await limited.wait()
            if not is_answered:
                raise Abstention("malformed", "it gave no JSON")
            return Conclusion(True, {}, "yes", [])

        reasoner = bounded(AsyncMock(return_value=SimpleNamespace(answer=answer)), timeout_s=20)
        first = asyncio.create_task(outcome_of(reasoner))
        await asked.wait()
        await outcome_of(reasoner)
        limited.set()
        await first
        return reasoner.troubles

    assert [trouble.key for trouble in asyncio.run(scene())] == ["reasoner_failing"]


def test_a_replaced_key_is_read_after_a_429(tmp_path):
    async def scene():
        reasoner = machine(tmp_path).open(logged(tmp_path, setting_for(with_key(provider.url))))
        await outcome_of(reasoner)
        (tmp_path / "secrets" / "reasoner-1").write_text(with_key(provider.url, "rotated"))
        await outcome_of(reasoner)

    with running_provider() as provider:
        provider.answer = lambda body: vote() if provider.requests[-1]["key"] == "rotated" else (429, {})
        asyncio.run(scene())
    assert provider.requests[-1]["key"] == "rotated"
