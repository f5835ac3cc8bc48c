"""Which reasoner a machine uses: the stand-in, or its zone's model."""

import asyncio
import contextlib
from collections.abc import Iterator
from functools import partial
from importlib import import_module

from galewatch.cluster.config import ModelSettings, ReasonerSettings, Site
from galewatch.replica.models import setting
from galewatch.replica.models.bounds import Abstention, BoundedReasoner, Charge, Meter, Model
from galewatch.replica.reasoner import Conclusion, Question, Reasoner, SeededReasoner
from galewatch.trouble import Trouble


class Reasoners:
    """It keeps a model's connections and bounds from one session to the next."""

    def __init__(self, site: Site) -> None:
        self._site, self.meter = site, Meter(site.data / "spent")
        self._settings = ReasonerSettings()
        self._bounded: BoundedReasoner | None = None
        self._closing: set[asyncio.Task[None]] = set()

    @property
    def troubles(self) -> list[Trouble]:
        return self._bounded.troubles if self._bounded else []

    def open(self, text: str | None) -> Reasoner:
        settings = setting.parse(text)
        if settings.models != self._settings.models:
            if self._bounded:
                self._closing.add(closing := asyncio.create_task(self._bounded.close()))
                closing.add_done_callback(self._closing.discard)
            self._settings, self._bounded = settings, None
            if settings.models:
                place = self._site.machine.zone % len(settings.models)
                open_model = partial(asyncio.to_thread, self._open_model, settings, place)
                self._bounded = BoundedReasoner(settings.models[place], open_model, self.meter)
        return self._bounded or SeededReasoner(settings)

    def _open_model(self, settings: ReasonerSettings, place: int) -> Model:
        """It blocks on imports, which a cluster with the stand-in never pays for."""
        model = settings.models[place]
        if model.url.startswith(setting.PYTHON):
            return _Supplied(model)
        url = setting.url_with_key(self._site.folder, settings, place, self._site.cluster.reasoner)
        chat: Model = import_module("galewatch.replica.models.chat").ChatModel(model, url)
        return chat


class _Supplied:
    """An entry point's reasoner. What it spends is its own affair."""

    def __init__(self, model: ModelSettings) -> None:
        with _despite_exits():
            self._reasoner: Reasoner = setting.entry_point(model).load()(model)

    async def answer(self, question: Question, charge: Charge) -> Conclusion:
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
