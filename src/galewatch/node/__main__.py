"""The entry point of every child process: `python -m galewatch.node ROLE DIR NAME DATA [NUMBER]`."""

import ctypes
import gc
import importlib
import logging
import os
import resource
import signal
import sys
import threading
from pathlib import Path

import uvloop

from galewatch.cluster.config import LocalMachine
from galewatch.node.children import GATE_PARTS, MODULES, label
from galewatch.node.logs import start_logging
from galewatch.node.memory import keep_collecting, keep_giving_back
from galewatch.node.scheduling import hint
from galewatch.watchdog import pulse

ON_SMALL_PAGES = "machine", "log", "discovery"
"""The log must never wait for the kernel to assemble a huge page, and the other two do little."""
WITH_HEAVY_STEPS = "gate", *GATE_PARTS, "replicas", "discovery"
_PR_SET_PDEATHSIG = 1


def _end_with_parent() -> None:
    """The parent holds the other end of standard input, and never writes. It may have ended already."""
    os.read(0, 1)
    os._exit(0)


def main(role: str, folder: str, name: str, data: str, number: str = "0") -> None:
    if role != "machine":
        hint(role)
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)  # This ends even a process that hangs.
    threading.Thread(target=_end_with_parent, daemon=True).start()
    threading.Thread(target=keep_giving_back, args=[role == "gateway"], daemon=True).start()
    if role in WITH_HEAVY_STEPS and role != "decider":  # These hold the fleet. Deciders collect together.
        threading.Thread(target=keep_collecting, daemon=True).start()
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent stops its children in order.
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(files_max, 65536), files_max))
    start_logging(name, label(role, int(number)))
    if role not in ON_SMALL_PAGES:
        from galewatch.native.arenas import use_huge_pages

        use_huge_pages()  # Before the imports, so that their code is on those pages too.
    serve = importlib.import_module(MODULES[role]).serve
    # The hot paths make no cycles, so collections can be rare.
    gc.freeze()
    gc.set_threshold(100_000, 20, 100)

    async def run() -> None:
        pulse.start(pulse.HEAVY if role in WITH_HEAVY_STEPS else pulse.USUAL)
        await serve(LocalMachine.load(Path(folder), name, Path(data), int(number)))

    try:
        uvloop.run(run())
    except Exception:
        logging.getLogger("galewatch").exception("stopping")
        logging.shutdown()
        os._exit(1)


main(*sys.argv[1:])
