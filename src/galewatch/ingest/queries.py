"""Prometheus's answer to an instant query, as a signal's samples.

Each answer is one batch: a sample for each element, dated by `scrape_dates.py`, and then one event with no
subject, which says how the query went. At that event the fold ends every series of the signal at that site
that the answer lacks. So whoever asks needs to remember nothing, and another machine can ask next.
"""

from collections.abc import Iterator, Sequence
from typing import Literal, TypeVar

import msgspec
import numpy as np
import xxhash

from galewatch.errors import InvalidInput
from galewatch.evidence.answers import ANSWERED, FAILED
from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.index import QUERIES
from galewatch.evidence.frames.variants import Origin
from galewatch.ingest.collector import Collected, Collector
from galewatch.ingest.scrape_dates import Element, Measurement, Query
from galewatch.ingest.series import Series, SeriesReader, traits_of
from galewatch.native.library import Integers

T = TypeVar("T")

ANSWER_BYTES_MAX = 256 << 20
"""The elements' dates may take three times as much as the elements do."""
DIGEST, EVERY = "galewatch_query", "galewatch_every_s"
_HINT = "PromQL info:"
"""Prometheus 2 puts these among the warnings, and 3 apart from them. The answer is whole."""


class _Data(msgspec.Struct, rename="camel"):
    result_type: str
    result: msgspec.Raw


class _QueryResponse(msgspec.Struct, rename="camel"):
    status: Literal["success", "error"]
    data: _Data | None = None
    error: str = ""
    warnings: list[str] | None = None
    is_partial: bool = False
    """VictoriaMetrics says so when some of its storage nodes did not answer."""


_VECTOR = msgspec.json.Decoder(list[Element] | None)


def elements_of(body: bytes) -> list[Element]:
    """Raises `InvalidInput` for an answer that may not be whole, or is no vector."""
    return result_of(body, "vector", _VECTOR)


def result_of(body: bytes, result_type: str, decoder: "msgspec.json.Decoder[list[T] | None]") -> list[T]:
    """The same for any type of result. The error quotes Prometheus at full length."""
    try:
        answer = msgspec.json.decode(body, type=_QueryResponse)
        if answer.status == "error" or answer.data is None:
            cause = f"Prometheus says: {answer.error}"
        elif warnings := [one for one in answer.warnings or () if not one.startswith(_HINT)]:
            cause = f"Prometheus warns: {warnings[0]}"
        elif answer.is_partial:
            cause = "the server says that its answer is partial"
        elif answer.data.result_type != result_type:
            cause = f"its answer is a {answer.data.result_type}, and not a {result_type}"
        else:
            return decoder.decode(answer.data.result) or []
    except (ValueError, RecursionError) as error:
        cause = f"the answer is not Prometheus's: {error}"
    raise InvalidInput(cause)


def labels_of(query: Query) -> dict[str, str]:
    """An answer's last event has these, so that a replay can tell it from one to the query before an edit."""
    return {DIGEST: xxhash.xxh64_hexdigest(query.text.encode()), EVERY: f"{query.every_s:g}"}


def decode_answer(
    signal: str,
    measured: Sequence[Measurement],
    reader: SeriesReader,
    asked_at: float,
    failure: str = "",
    query: Query | None = None,
    site: str = "",
) -> Collected:
    """Every element is of the `site` that was asked, whatever its labels.

    Raises `InvalidInput` unless all can be stored. What is left out may be a healthy subject's bad series.
    """
    collector, asked_site = Collector(QUERIES, reader), reader.site(site)

    def read(rows: Integers) -> Iterator[Series]:
        for row in rows.tolist():
            yield collector.read(
                signal, measured[row].labels, Origin.PLAIN, signals=[signal], site=asked_site
            )

    values = np.array([*(one.value for one in measured), FAILED if failure else ANSWERED])
    times = np.array([*(one.ts for one in measured), asked_at], np.float64)
    keys = np.array([hash((QUERIES, signal, *one.labels.items())) for one in measured], np.int64)
    series, traits = reader.look_up(keys, times[:-1], values[:-1], read, site)
    traits["kinship"] |= provenance.of_spans(np.array([one.span_s for one in measured]))
    outcome = f"The query failed: {failure}" if failure else f"The answer has {len(measured):,} series"
    asked = labels_of(query) if query else {}
    series.append(collector.read(signal, asked, Origin.PLAIN, outcome, signals=[signal], site=asked_site))
    traits = np.concatenate([traits, traits_of(series[-1:])])
    collected = collector.collect(series, traits, times, values, traits["variant"].copy())
    if collected.rejected:
        raise InvalidInput(
            f"its answer of {len(measured):,} series cannot be stored whole, so ask for fewer series or"
            f" labels, as with `max by (...)`. The first that was left out: {collector.first_rejection}"
        )
    return collected
