"""Work that must not hold up the other sites of a process: a file that may hang, and long computations."""

import asyncio
import concurrent.futures
import os
import stat
import threading
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import ParamSpec, TypeVar

from galewatch.errors import InvalidInput

READ_S = 10.0
HUNG_READS_MAX = 32

T = TypeVar("T")
P = ParamSpec("P")

_threads = defaultdict[Path, threading.BoundedSemaphore](lambda: threading.BoundedSemaphore(HUNG_READS_MAX))
_computing = asyncio.Semaphore(2)


async def compute(work: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> T:
    """Runs it on a thread. Many at once would starve the loop, and peers would take the process for dead."""
    async with _computing:
        return await asyncio.to_thread(work, *args, **kwargs)


async def read_file(path: Path, bytes_max: int) -> bytes:
    """Raises `OSError` or `InvalidInput`.

    Nothing can end a read that hangs. So each has a thread of its own, which holds up neither the other work
    of the process nor its exit.
    """
    if not (threads := _threads[path]).acquire(blocking=False):
        raise OSError(f"{HUNG_READS_MAX} reads of {path} have never ended")
    result = concurrent.futures.Future[bytes]()
    result.set_running_or_notify_cancel()

    def read() -> None:
        try:
            result.set_result(_read(path, bytes_max))
        except (OSError, InvalidInput) as error:
            result.set_exception(error)
        finally:
            threads.release()

    threading.Thread(target=read, daemon=True).start()
    try:
        return await asyncio.wait_for(asyncio.wrap_future(result), READ_S)
    except TimeoutError:
        raise OSError(f"a read of {path} did not end in {READ_S:.0f} s") from None


def _read(path: Path, bytes_max: int) -> bytes:
    """It does not block to open, since a named pipe would wait for a writer."""
    with open(path, "rb", opener=lambda name, flags: os.open(name, flags | os.O_NONBLOCK)) as file:
        found = os.fstat(file.fileno())
        if not stat.S_ISREG(found.st_mode):
            raise InvalidInput(f"{path} is not a file")
        if found.st_size > bytes_max:
            raise InvalidInput(f"{path} is larger than the limit of {bytes_max} bytes")
        return file.read()
