"""Starting a member although some of the files that it starts from cannot be read.

Such a file is given up only while a majority is seen to work without this member. A read error can strike all
members at once and then pass, as on shared storage. If each gave up its file, the log's end would be lost.
"""

import contextlib
import logging
import os
from collections.abc import Callable
from typing import TypeVar

from galewatch.cluster.config import LocalMachine
from galewatch.errors import Unavailable
from galewatch.log.client import LogClient
from galewatch.log.storage.disk import UNREADABLE, Unreadable

logger = logging.getLogger(__name__)

T = TypeVar("T")


async def despite_bad_sectors(local_machine: LocalMachine, start: Callable[[], T]) -> T:
    while True:
        try:
            return start()
        except Unreadable as error:
            aside = error.filename + UNREADABLE
            try:
                with contextlib.closing(LogClient(local_machine)) as others:
                    await others.barrier()
            except Unavailable:
                raise Unavailable(
                    f"cannot read {error.filename} ({error.strerror}), and the other members have no quorum "
                    f"to replace it from. If it stays unreadable, rename it to {aside}"
                ) from None
            logger.warning(
                "%s cannot be read, so its peers will replace it: %s", error.filename, error.strerror
            )
            os.replace(error.filename, aside)
