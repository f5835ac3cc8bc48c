"""Files that live in memory, and so can be made and written when every disk is full."""

import ctypes
import os

_MFD_CLOEXEC = 1


def create(name: str) -> int:
    """Returns a descriptor. It asks the C library, since conda's Python has no `os.memfd_create`."""
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        number = ctypes.get_errno()
        raise OSError(number, os.strerror(number))
    return descriptor
