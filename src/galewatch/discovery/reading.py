"""Reads a file that may hang, as one on a lost network mount does."""

import asyncio
import concurrent.futures
import os
import stat
import threading
from pathlib import Path

from galewatch.errors import InvalidInput

READ_S = 10.0
HUNG_READS_MAX = 32

_threads = threading.BoundedSemaphore(HUNG_READS_MAX)


async def read_file(path: Path, bytes_max: int) -> bytes:
    """Raises `OSError` or `InvalidInput`.

    Nothing can end a read that hangs. So each has a thread of its own, which holds up neither the other work
    of the process nor its exit.
    """
    if not _threads.acquire(blocking=False):
        raise OSError(f"{HUNG_READS_MAX} reads of {path} have never ended")
    result = concurrent.futures.Future[bytes]()
    result.set_running_or_notify_cancel()

    def read() -> None:
        try:
            result.set_result(_read(path, bytes_max))
        except (OSError, InvalidInput) as error:
            result.set_exception(error)
        finally:
            _threads.release()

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
