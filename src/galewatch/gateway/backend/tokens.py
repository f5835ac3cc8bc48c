"""A gateway's copy of the tokens. It comes from the log's ledger, and needs no gate."""

import asyncio
import contextlib
import hmac
import time
from collections.abc import Callable

from galewatch.cluster.config import LocalMachine
from galewatch.errors import Unavailable
from galewatch.log.client import LogClient
from galewatch.log.entries import Head
from galewatch.log.ledger.basis import Basis, Outdated
from galewatch.log.ledger.tokens import EVERY_RIGHT, FIRST_TOKEN, Grant, Tokens

TRIES = 20
"""At changing the tokens, since each other person's login makes this gateway's copy of them out of date."""
KEPT_CHANGING = "the tokens kept changing: try again"


class TokenCopy:
    def __init__(self, local_machine: LocalMachine, log: LogClient) -> None:
        self._local_machine, self._log = local_machine, log
        digest = local_machine.cluster.first_token_digest
        self._first = Grant.of(FIRST_TOKEN, digest, EVERY_RIGHT, author="init")
        self._tokens: Tokens | None = None
        self._by_digest: dict[str, Grant] = {}
        self._names = {digest: FIRST_TOKEN}
        """By digest, also of senders' tokens that have been revoked."""
        self.basis = Basis(generation=-1, tokens_index=0)
        self._fetching = asyncio.Lock()

    @property
    def is_loaded(self) -> bool:
        return self.basis.generation >= 0

    @property
    def table(self) -> Tokens:
        if self._tokens is None:
            raise Unavailable(f"{self._local_machine.machine.name} has not read the tokens from the log yet")
        return self._tokens

    def listed(self) -> list[Grant]:
        """Returns all but people's logins."""
        return [self._first] * (not self.table.is_first_revoked) + list(self.table.granted.values())

    def find(self, digest: str) -> Grant | None:
        if not self.table.is_first_revoked and hmac.compare_digest(digest, self._first.digest):
            return self._first
        return self._by_digest.get(digest)

    def name_of(self, digest: str) -> str | None:
        """Returns the name that a token has, or lately had. That gives it no right."""
        return self._names.get(digest)

    async def recall(self) -> None:
        """With no copy and no quorum, takes the tokens that the nearest member has committed.

        The basis stays as it was, so nothing is written or read from the log under them.
        """
        if self._tokens is None:
            _, tokens = await self._log.tokens(0)
            if self._tokens is None:
                self._take(tokens)

    def _take(self, tokens: Tokens) -> None:
        self._tokens, self._by_digest = tokens, {grant.digest: grant for grant in tokens.granted.values()}
        self._by_digest |= tokens.logins
        self._names = tokens.revoked | {self._first.digest: FIRST_TOKEN}
        self._names |= {grant.digest: grant.name for grant in tokens.granted.values()}

    async def reach(self, head: Head) -> None:
        """Makes the copy at least as new as the head."""
        latest = head.latest
        if not self.basis.lacks(latest, 0):
            return
        async with self._fetching:
            if self.basis.lacks(latest, 0):
                if not latest.tokens:  # No entry has ever spoken of tokens, so there is only the first.
                    with contextlib.suppress(Outdated):  # Another gateway has said so.
                        await self._log.restate_tokens(Tokens(), Basis(latest.generation, head.index))
                    latest = (await self._log.barrier()).latest
                index, tokens = await self._log.tokens(latest.tokens)
                tokens.mind_gap(time.time())
                self._take(tokens)
                self.basis = Basis(latest.generation, index)

    async def amend(self, amended: Callable[[Tokens], Tokens | None]) -> None:
        """Replaces the log's table by what `amended` makes of it, until that returns None for no change."""
        for _ in range(TRIES):
            await self.reach(await self._log.barrier())
            if (table := amended(self.table)) is None:
                return
            with contextlib.suppress(Outdated):
                await self._log.restate_tokens(table, self.basis)
        raise Unavailable(KEPT_CHANGING)
