"""How much one telemetry request may hold. A small body can expand greatly, so each stage has a limit."""

from collections.abc import Iterable

from galewatch.errors import InvalidInput

# Prometheus sends 2,000 samples a request, and vmagent up to 8 MiB of them. The OpenTelemetry Collector
# sends 8,192 records, and drops them all after a 413, so there is room for log lines of 4 KiB.
# These three hold after decompression too.
REMOTE_WRITE_BYTES_MAX = 8 << 20
OTLP_BYTES_MAX = 32 << 20
ALERTS_BYTES_MAX = 8 << 20

EVENTS_MAX = 250_000
ROWS_MAX = 1_000_000  # An event takes a row for each signal that reads it.
LABELS_MAX = 256  # For one series.
EVENT_BYTES_MAX = 4 << 20
EXPANDED_BYTES_MAX = 48 << 20  # Text and labels, counted again for each event that shares them.
RESERVED_BYTES = 8 << 20  # More, for declared signals only, so that log lines cannot crowd out a deploy.
# Labels take time to read even if they are not stored, and a small body can give long ones to every record.
USUAL_LABEL_BYTES = 2 << 10
UNUSUAL_LABEL_BYTES_MAX = 256 << 20  # In all of a request's series that have more than is usual.


class TooLarge(InvalidInput):
    """The request is past a limit. Smaller requests with the same content would be taken."""


def bytes_in(texts: Iterable[str | None]) -> int:
    """As they are stored. A character takes up to four."""
    return sum(len(text if text.isascii() else text.encode(errors="replace")) for text in texts if text)


def too_many_events() -> TooLarge:
    return TooLarge(f"the request holds over {EVENTS_MAX:,} events: send smaller batches")


def check_rows(count: int) -> None:
    if count > ROWS_MAX:
        raise TooLarge(
            f"the request holds over {ROWS_MAX:,} events, when each counts once for every signal that reads"
            " it: send smaller batches"
        )


def check_structure(body: bytes, as_json: bool) -> None:
    """A parser spends about 150 bytes on an empty record of 2, so a body of those would take gigabytes.

    In JSON each record has a brace. In protobuf each short one has a length below 32, as text seldom has.
    Numbers do have such bytes, so this suits logs and single points, and not a whole request of metrics.
    """
    marks, most = (b"{", 2 << 20) if as_json else (bytes(range(32)), 4 << 20)
    if len(body) > most and len(body) - len(body.translate(None, marks)) > most:
        raise TooLarge("the body holds millions of fields: send smaller batches")


def check_size(size: int, limit: int) -> None:
    if size > limit:
        raise TooLarge(f"the body is over {limit >> 20} MiB after decompression: send smaller batches")
