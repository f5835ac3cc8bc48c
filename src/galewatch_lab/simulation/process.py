"""A simulated process: as much of an asyncio event loop as the product uses, on the timeline's time.

Computing takes no time. Work for a thread takes as long as the machine's disk says, and runs in one piece.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from contextvars import Context, copy_context
from typing import TYPE_CHECKING, Any, TypeVar, cast

from galewatch_lab.simulation import later_release
from galewatch_lab.simulation.disk import Interrupted, SyncFailed
from galewatch_lab.simulation.streams import Listener, connect
from galewatch_lab.simulation.timeline import Broken

if TYPE_CHECKING:
    from galewatch_lab.simulation.host import Host

T = TypeVar("T")

_CALLBACKS_AT_ONCE_MAX = 200_000
_LATE_S = 1e-9
"""Timers fire this late, so that rounding never wakes one before its time."""


class _Callback:
    __slots__ = ("arguments", "context", "function")

    def __init__(
        self, function: Callable[..., object], arguments: tuple[object, ...], context: Context | None = None
    ) -> None:
        self.function: Callable[..., object] | None = function
        self.arguments, self.context = arguments, copy_context() if context is None else context

    def run(self) -> None:
        """What a task sets in its context must reach neither other processes nor the simulator's caller."""
        if self.function is not None:
            self.context.run(self.function, *self.arguments)

    def cancel(self) -> None:
        self.function, self.arguments = None, ()

    def cancelled(self) -> bool:
        return self.function is None


class _Task(asyncio.Task[T]):
    """asyncio keeps tasks in sets, and cancels them in that order. So no hash may come from an address."""

    def __init__(self, coroutine: Coroutine[Any, Any, T], process: "Process") -> None:
        self._serial = next(process.timeline.serials)
        super().__init__(coroutine, loop=process.loop)

    def __hash__(self) -> int:
        return self._serial


def current() -> "Process":
    return cast(Process, asyncio.get_running_loop())


@contextlib.contextmanager
def _running_instead(loop: asyncio.AbstractEventLoop) -> Iterator[None]:
    """Lets one process's tasks run inside another's. From Python 3.14 on, a thread has one current task."""
    outer = asyncio.events._get_running_loop()
    task = asyncio.current_task(outer) if outer and outer is not loop else None
    if task:
        asyncio.tasks._leave_task(task.get_loop(), task)
    asyncio.events._set_running_loop(loop)
    try:
        yield
    finally:
        asyncio.events._set_running_loop(outer)
        if task:
            asyncio.tasks._enter_task(task.get_loop(), task)


class Process:
    def __init__(self, host: "Host", role: str) -> None:
        self.host, self.role, self.timeline = host, role, host.timeline
        self.loop = cast(asyncio.AbstractEventLoop, self)
        self.alive, self.is_later = True, host.is_later
        self.resources: dict[Callable[[], object], None] = {}
        """What closes each thing that the kernel would close at its death."""
        self.globals: dict[str, Any] = {}
        """What a module of the product keeps for a whole process."""
        self.on_sigterm: Callable[[], object] | None = None
        self._booted_at = host.booted_at
        self._paused_until = 0.0
        self._ready: deque[_Callback] = deque()
        self._turning = False
        self._tasks: dict[asyncio.Task[Any], None] = {}

    def __str__(self) -> str:
        return f"{self.host.name}'s {self.role}"

    # What happens to it

    def run(self, main: Coroutine[Any, Any, object]) -> None:
        """The process ends if `main` does."""
        self.create_task(main).add_done_callback(self._main_ended)

    def deliver(self, function: Callable[..., object], *arguments: object) -> None:
        """For the timeline to call. It happens now, or as soon as a pause is over."""
        self._wake(_Callback(function, arguments))

    def pause(self, duration_s: float) -> None:
        """Replaces any pause that is under way."""
        self._paused_until = self.timeline.now + duration_s
        self.timeline.after(duration_s, self._turn)

    def sleep(self, duration_s: float) -> None:
        if self._paused_until < self.timeline.now + duration_s:
            self.pause(duration_s)

    def kill(self) -> None:
        """Its tasks unwind at once, so that no collector decides when. They can reach nothing any more."""
        self.alive = False
        for close in list(self.resources):
            close()
        with _running_instead(self.loop):
            while any([task.cancel() for task in self._tasks]) and self._ready:  # noqa: C419
                while self._ready:
                    with contextlib.suppress(Exception):
                        self._ready.popleft().run()

    def _main_ended(self, main: "asyncio.Task[object]") -> None:
        if self.alive and (error := main.exception()):
            while isinstance(error, BaseExceptionGroup):
                error = error.exceptions[0]
            if not isinstance(error, SyncFailed):
                raise error
            self.timeline.after(0, self.host.crash, self)

    def _wake(self, callback: _Callback) -> None:
        if callback.function is not None and self.alive:
            self._ready.append(callback)
            self._turn()

    def _turn(self) -> None:
        ready, timeline = self._ready, self.timeline
        asyncio.events._set_running_loop(self.loop)
        later_release.install(self.is_later)
        self._turning = True
        for _ in range(_CALLBACKS_AT_ONCE_MAX):
            if not ready or not self.alive or timeline.now < self._paused_until:
                break
            ready.popleft().run()
        else:
            raise Broken(f"{self} spins without ever waiting")
        self._turning = False

    # The event loop

    def is_running(self) -> bool:
        """From Python 3.12 on, a task starts eagerly if it asks to and this is true. None may, here."""
        return False

    def time(self) -> float:
        return self.timeline.now - self._booted_at

    def call_soon(self, function: Callable[..., object], *arguments: object, context: Any = None) -> Any:
        callback = _Callback(function, arguments, context)
        if not self._turning and not self._ready:
            self.timeline.after(0, self._turn)
        self._ready.append(callback)
        return callback

    def call_later(
        self, delay_s: float, function: Callable[..., object], *arguments: object, context: Any = None
    ) -> Any:
        callback = _Callback(function, arguments, context)
        self.timeline.after(max(delay_s, 0) + _LATE_S, self._wake, callback)
        return callback

    def call_at(
        self, when: float, function: Callable[..., object], *arguments: object, context: object = None
    ) -> Any:
        return self.call_later(when - self.time(), function, *arguments, context=context)

    def create_future(self) -> "asyncio.Future[Any]":
        return asyncio.Future(loop=self.loop)

    def create_task(self, coroutine: Coroutine[Any, Any, T], **_: object) -> "asyncio.Task[T]":
        task = _Task(coroutine, self)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    def run_in_executor(self, _: object, work: Callable[..., T], *arguments: object) -> "asyncio.Future[T]":
        future = self.create_future()

        def finish(result: object, error: Exception | None) -> None:
            if not future.done():
                future.set_exception(error) if error else future.set_result(result)

        self.in_thread(lambda: work(*arguments), finish)
        return future

    def in_thread(self, work: Callable[[], T], then: Callable[[Any, Exception | None], object]) -> None:
        def perform() -> None:
            try:
                outcome: tuple[T | None, Exception | None] = work(), None
            except Interrupted:
                self.pause(float("inf"))
                self.timeline.after(0, self.host.interrupt, self)
                return
            except Exception as error:
                outcome = None, error
            self.call_later(duration_s - before_s, then, *outcome)

        duration_s = self.host.drive.delay_s()
        before_s = duration_s * self.timeline.rng.random()
        self.call_later(before_s, perform)

    async def create_server(self, factory: Any, host: str, port: int, **_: object) -> Listener:
        return Listener(self, port, factory)

    async def create_connection(self, factory: Any, host: str, port: int, **_: object) -> tuple[Any, Any]:
        return await connect(self, self.host.network.addresses[host], port, factory)

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """asyncio reports here only what it would otherwise log, such as an error that nobody read."""

    def add_signal_handler(self, _: object, handler: Callable[[], object]) -> None:
        self.on_sigterm = handler

    def get_debug(self) -> bool:
        return False

    def is_closed(self) -> bool:
        return False
