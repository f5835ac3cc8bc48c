"""How much one telemetry request may hold. A small body can expand greatly, so each stage has a limit."""

from galewatch.errors import InvalidInput

# Prometheus sends 2,000 samples a request and the OpenTelemetry Collector 8,192: about 0.3 and 2 MiB.
PROTOBUF_BYTES_MAX = 8 << 20  # After decompression.
JSON_BYTES_MAX = 4 << 20  # After decompression.
EVENTS_MAX = 100_000
LABELS_MAX = 256  # For one series.
EXPANDED_BYTES_MAX = 32 << 20  # Names and labels, counted again for each event that shares them.


class TooLarge(InvalidInput):
    """The request is past a limit. Smaller requests with the same content would be taken."""


def check_size(size: int, limit: int) -> None:
    if size > limit:
        raise TooLarge(f"the body is over {limit >> 20} MiB after decompression: send smaller batches")
