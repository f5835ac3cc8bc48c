"""Which reasoner a machine uses: the stand-in, or its zone's model."""

import asyncio
import contextlib
from collections.abc import Coroutine, Iterator
from contextvars import ContextVar
from functools import partial
from importlib import import_module
from typing import Any

from galewatch.cluster.config import LocalMachine, ModelSettings, ReasonerSettings
from galewatch.replica.models import setting
from galewatch.replica.models.bounds import Abstention, BoundedReasoner, Charge, Model
from galewatch.replica.models.budget import Meter
from galewatch.replica.reasoner import Conclusion, Question, Reasoner, Seat, SeededReasoner
from galewatch.trouble import Trouble

_is_supplied = ContextVar("is_supplied", default=False)
"""True in a call of an entry point's reasoner, and in every task that stems from one."""


class Reasoners:
    """It keeps a model's connections and bounds from one session to the next."""

    def __init__(self, local_machine: LocalMachine) -> None:
        self._local_machine, self.meter = local_machine, Meter(local_machine.data / "spent")
        self._settings = ReasonerSettings()
        self._bounded: BoundedReasoner | None = None
        self._closing: set[asyncio.Task[None]] = set()

    @property
    def troubles(self) -> list[Trouble]:
        return self._bounded.troubles if self._bounded else []

    @property
    def model(self) -> Reasoner | None:
        return self._bounded

    def open(self, text: str | None) -> Reasoner:
        settings = setting.parse(text)
        if settings.models != self._settings.models:
            if self._bounded:
                self._closing.add(closing := asyncio.create_task(self._bounded.close()))
                closing.add_done_callback(self._closing.discard)
            self._settings, self._bounded = settings, None
            if settings.models:
                place = self._local_machine.machine.zone % len(settings.models)
                open_model = partial(asyncio.to_thread, self._open_model, settings, place)
                self._bounded = BoundedReasoner(settings.models[place], open_model, self.meter)
        return self._bounded or SeededReasoner(settings)

    def _open_model(self, settings: ReasonerSettings, place: int) -> Model:
        """It blocks on imports, which a cluster with the stand-in never pays for."""
        model = settings.models[place]
        if model.url.startswith(setting.PYTHON):
            return _Supplied(model)
        read_url = partial(
            setting.url_with_key,
            self._local_machine.folder,
            settings,
            place,
            self._local_machine.cluster.reasoner,
        )
        chat: Model = import_module("galewatch.replica.models.chat").ChatModel(model, read_url)
        return chat


class _Supplied:
    """An entry point's reasoner. What it spends is its own affair."""

    def __init__(self, model: ModelSettings) -> None:
        with _despite_exits():
            self._reasoner: Reasoner = setting.entry_point(model).load()(model)
        self._calls: dict[Seat, asyncio.Task[Conclusion]] = {}

    async def answer(self, question: Question, charge: Charge) -> Conclusion:
        """It runs in a task of its own, which is left behind if it ignores its cancellation. The next call
        for its seat waits for that one, so they cannot pile up."""
        while earlier := self._calls.get(question.seat):
            await asyncio.wait([earlier])
        asyncio.get_running_loop().set_task_factory(_new_task)
        call = self._calls[question.seat] = asyncio.create_task(self._reason(question))
        call.add_done_callback(lambda _: self._calls.pop(question.seat))
        try:
            return await asyncio.shield(call)
        finally:
            call.cancel()

    async def _reason(self, question: Question) -> Conclusion:
        _is_supplied.set(True)
        with _despite_exits():
            return await self._reasoner.reason(question)

    async def close(self) -> None:
        pass


@contextlib.contextmanager
def _despite_exits() -> Iterator[None]:
    """A library that finds no key may call `sys.exit`, which would end the event loop."""
    try:
        yield
    except SystemExit:
        raise Abstention("failed", "it raised SystemExit") from None


def _new_task(loop: asyncio.AbstractEventLoop, work: Any, **options: Any) -> asyncio.Task[Any]:
    """An exit leaves the loop straight from the task that it is raised in, such as one of `gather`."""
    if not (_is_supplied.get() and asyncio.iscoroutine(work)):
        return asyncio.Task(work, loop=loop, **options)
    task = asyncio.Task(_to_its_end(work), loop=loop, **options)
    task.add_done_callback(lambda _: work.close())  # It may be cancelled before it starts.
    return task


async def _to_its_end(work: Coroutine[Any, Any, Any]) -> Any:
    with _despite_exits():
        return await work
