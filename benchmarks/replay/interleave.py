"""Gives a tiled log the grain of a real one, in which small frames and single patches come in turns."""

from collections import defaultdict
from collections.abc import Iterator
from operator import itemgetter

from msgspec.structs import replace

from benchmarks.replay import logs
from galewatch.evidence.frames.frame import Frame, Rows, pack_frame
from galewatch.log.entries import Entry, FrameBatch, Kind


def interleave(entries: list[Entry], rows_max: int) -> Iterator[Entry]:
    """Each round keeps its positions. Its frames are cut up, and spread evenly among its records."""
    index = 0
    for *body, last in logs.rounds(entries):
        frames = [piece for one in body if one.kind is Kind.EVENTS for piece in _pieces(one, rows_max)]
        records = [one for one in body if one.kind is not Kind.EVENTS]
        spread = [((at + 0.5) / len(some), one) for some in (frames, records) for at, one in enumerate(some)]
        first = body[0].first if body else last.first
        for entry in [*map(itemgetter(1), sorted(spread, key=itemgetter(0))), last]:
            index += 1
            yield replace(entry, index=index, first=first, term=last.term, time=last.time, steady=last.steady)
            first += entry.count


def _pieces(entry: Entry, rows_max: int) -> Iterator[Entry]:
    if not entry.count:
        return
    frame, details = Frame(entry), defaultdict(list)
    for row, detail in frame.details.items():
        details[row // rows_max].append(replace(detail, row=row % rows_max))
    optional = {"variants": frame.variants(), "pods": frame.pods(), "kinships": frame.kinships()}
    for number, start in enumerate(range(0, entry.count, rows_max)):
        part = slice(start, start + rows_max)
        its = {name: one[part] for name, one in optional.items() if one is not None and one[part].any()}
        rows = Rows(*(one[part] for one in frame.columns), details[number], frame.catalog_version, **its)
        count = len(rows.series)
        yield replace(entry, count=count, batches=[FrameBatch(count)], skipped=[], payload=pack_frame([rows]))
