"""A file in memory that never changes, and that the same user's other processes can map.

The kernel frees it once its maker has closed it and nobody has it mapped. So no reader can see it change, and
a process that dies leaves nothing behind.
"""

import mmap
import os
import struct
import weakref

from galewatch import memfd

_ADDRESS = struct.Struct("qqq")
"""Its maker's process id, its descriptor there, and its inode."""


class SharedFile:
    """It is closed once nothing refers to it."""

    def __init__(self, content: bytes) -> None:
        descriptor = memfd.create("frames")
        weakref.finalize(self, os.close, descriptor)
        with open(descriptor, "wb", closefd=False) as file:
            file.write(content)
        self.address = _ADDRESS.pack(os.getpid(), descriptor, os.fstat(descriptor).st_ino)


def mapped(address: bytes) -> mmap.mmap:
    """Raises `OSError` if the file has been closed."""
    process, descriptor, inode = _ADDRESS.unpack(address)
    own = os.open(f"/proc/{process}/fd/{descriptor}", os.O_RDONLY | os.O_NONBLOCK | os.O_CLOEXEC)
    try:
        if os.fstat(own).st_ino != inode:
            raise FileNotFoundError("its descriptor now stands for another file")
        return mmap.mmap(own, 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ)
    finally:
        os.close(own)
