"""Tells the kernel which of a machine's processes an acknowledgement waits for.

Linux often wakes a process on the core of the one that woke it, even with others idle. There a log member
would wait out a gate's whole pass. These hints need no privilege, and change nobody's share of the CPU.
"""

import contextlib
import ctypes
import os
import platform
import struct

PROMPT_ROLES = ("log", "gateway", "cache")
SLICE_NS = 100_000
"""From Linux 6.12, a process that wakes goes ahead of one with a longer slice. Earlier kernels ignore it."""
_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}
"""The call has no wrapper in Python, or in glibc before 2.41."""
_ATTRIBUTES = struct.Struct("IIQiIQQQ")


def hint(role: str) -> None:
    """Call it before starting threads, which inherit it. A policy that the operator chose is kept."""
    with contextlib.suppress(OSError):  # A sandbox may refuse, which costs only a millisecond or two.
        if os.sched_getscheduler(0) != os.SCHED_OTHER:
            return
        if role not in PROMPT_ROLES:
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        elif number := _SCHED_SETATTR.get(platform.machine()):
            attributes = _ATTRIBUTES.pack(_ATTRIBUTES.size, os.SCHED_OTHER, 0, os.nice(0), 0, SLICE_NS, 0, 0)
            ctypes.CDLL(None).syscall(number, 0, attributes, 0)
