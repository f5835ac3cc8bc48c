"""What a process says on standard error: sentences on a terminal, and JSON Lines anywhere else."""

import json
import logging
import sys
from datetime import UTC, datetime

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


def start_logging(machine: str, role: str) -> None:
    handler = logging.StreamHandler()
    sentences = logging.Formatter(f"%(asctime)s {machine.replace('%', '%%')} {role}: %(message)s")
    handler.setFormatter(sentences if sys.stderr.isatty() else JsonLines(machine, role))
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.captureWarnings(True)
