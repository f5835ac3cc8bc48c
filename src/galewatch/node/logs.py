"""What a process says on standard error: sentences on a terminal, and JSON Lines anywhere else.

Whatever reads standard error may stall, and that must not stop the process. So a thread does the writing, and
lines that find its queue full are dropped and counted.
"""

import contextlib
import json
import logging
import os
import queue
import sys
import threading
import time
from datetime import UTC, datetime

QUEUED_LINES_MAX = 10_000
FLUSH_PATIENCE_S = 2.0

_BUILT_IN = {*vars(logging.makeLogRecord({})), "message", "asctime"}


class JsonLines(logging.Formatter):
    """Whatever a call passes as `extra` becomes a field."""

    def __init__(self, machine: str, role: str) -> None:
        super().__init__()
        self._origin = {"machine": machine, "role": role}

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            **self._origin,
            "logger": record.name,
            "message": record.getMessage(),
            **{name: value for name, value in vars(record).items() if name not in _BUILT_IN},
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=str)


class QueuedWriter(logging.Handler):
    """It writes to a descriptor, since a thread that hangs in `sys.stderr` would hold that file's lock."""

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor, self._dropped = descriptor, 0
        self._lines = queue.Queue[str](QUEUED_LINES_MAX)
        threading.Thread(target=self._keep_writing, name="logs", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        try:
            lines = [self.format(record)]
        except Exception:
            return self.handleError(record)
        if self._dropped:
            gap = f"{self._dropped} lines were dropped, because standard error was not being read"
            lines.insert(0, self.format(logging.LogRecord(__name__, logging.WARNING, "", 0, gap, (), None)))
        try:
            self._lines.put_nowait("\n".join(lines) + "\n")
            self._dropped = 0
        except queue.Full:
            self._dropped += 1

    def flush(self) -> None:
        """`logging.shutdown` calls it as the process ends."""
        deadline = time.monotonic() + FLUSH_PATIENCE_S
        while self._lines.unfinished_tasks and time.monotonic() < deadline:
            time.sleep(0.005)

    def _keep_writing(self) -> None:
        while True:
            data = self._lines.get().encode(errors="backslashreplace")
            with contextlib.suppress(OSError):  # Nobody is left to tell.
                while data:
                    data = data[os.write(self._descriptor, data) :]
            self._lines.task_done()


def start_logging(machine: str, role: str) -> None:
    handler = QueuedWriter(2)
    sentences = logging.Formatter(f"%(asctime)s {machine.replace('%', '%%')} {role}: %(message)s")
    handler.setFormatter(sentences if sys.stderr.isatty() else JsonLines(machine, role))
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.captureWarnings(True)
