"""Prometheus's answer to an instant query, as a signal's samples.

Each answer is one batch: a sample for each element, and then one event with no subject, whose text says how
the query went. At that event the fold ends every series of the signal that the answer lacks. So whoever asks
needs to remember nothing, and another machine can ask next.
"""

from collections.abc import Iterator, Sequence
from typing import Literal, TypeVar

import msgspec
import numpy as np

from galewatch.errors import InvalidInput
from galewatch.evidence.frames.index import QUERIES
from galewatch.evidence.frames.variants import Origin
from galewatch.ingest.collector import Collected, Collector
from galewatch.ingest.series import Series, SeriesReader, traits_of
from galewatch.native.library import Integers

T = TypeVar("T")

ANSWER_BYTES_MAX = 64 << 20


class Element(msgspec.Struct, gc=False):
    metric: dict[str, str] = {}
    value: tuple[float, str] = (0, "NaN")
    """A native histogram has none."""


class _Data(msgspec.Struct, rename="camel"):
    result_type: str
    result: msgspec.Raw


class _Answer(msgspec.Struct):
    status: Literal["success", "error"]
    data: _Data | None = None
    error: str = ""
    warnings: list[str] | None = None


_VECTOR = msgspec.json.Decoder(list[Element] | None)


def elements_of(body: bytes) -> list[Element]:
    """Raises `InvalidInput` for an answer that may not be whole, or is no vector."""
    try:
        return result_of(body, "vector", _VECTOR)
    except InvalidInput as error:
        raise InvalidInput(str(error)[:500]) from None


def result_of(body: bytes, result_type: str, decoder: "msgspec.json.Decoder[list[T] | None]") -> list[T]:
    """The same for any type of result. The error quotes Prometheus at full length."""
    try:
        answer = msgspec.json.decode(body, type=_Answer)
        if answer.status == "error" or answer.data is None:
            cause = f"Prometheus says: {answer.error}"
        elif answer.warnings:
            cause = f"Prometheus warns: {answer.warnings[0]}"
        elif answer.data.result_type != result_type:
            cause = f"its answer is a {answer.data.result_type}, and not a {result_type}"
        else:
            return decoder.decode(answer.data.result) or []
    except (ValueError, RecursionError) as error:
        cause = f"the answer is not Prometheus's: {error}"
    raise InvalidInput(cause)


def decode_answer(
    signal: str, elements: Sequence[Element], reader: SeriesReader, ts: float, failure: str = ""
) -> Collected:
    collector = Collector(QUERIES, reader)

    def read(rows: Integers) -> Iterator[Series]:
        for row in rows.tolist():
            yield collector.read(signal, elements[row].metric, Origin.PLAIN, signals=[signal])

    try:
        values = np.array([*(one.value[1] for one in elements), "NaN"], np.float64)
    except ValueError as error:
        raise InvalidInput(f"the answer is not Prometheus's: {str(error)[:200]}") from None
    keys = np.array([hash((QUERIES, signal, *one.metric.items())) for one in elements], np.int64)
    times = np.full(len(values), ts)
    series, traits = reader.look_up(keys, times[:-1], values[:-1], read)
    outcome = f"The query failed: {failure}" if failure else f"The answer has {len(elements):,} series"
    series.append(collector.read(signal, {}, Origin.PLAIN, outcome, signals=[signal]))
    traits = np.concatenate([traits, traits_of(series[-1:])])
    return collector.collect(series, traits, times, values, traits["variant"].copy())
