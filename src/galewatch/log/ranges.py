"""Sets of indexes, as sorted ranges that neither touch nor overlap. A range includes both of its ends."""

from collections.abc import Iterable

Ranges = list[tuple[int, int]]


def span(first: int, last: int) -> Ranges:
    return [(first, last)] if first <= last else []


def union(*sets: Iterable[tuple[int, int]]) -> Ranges:
    merged: Ranges = []
    for first, last in sorted(part for ranges in sets for part in ranges):
        if merged and first <= merged[-1][1] + 1:
            merged[-1] = merged[-1][0], max(merged[-1][1], last)
        else:
            merged.append((first, last))
    return merged


def difference(kept: Ranges, removed: Ranges) -> Ranges:
    left: Ranges = []
    for first, last in kept:
        start = first
        for cut_first, cut_last in removed:
            if cut_first <= last and cut_last >= start:
                left += span(start, cut_first - 1)
                start = cut_last + 1
        left += span(start, last)
    return left


def intersection(one: Ranges, other: Ranges) -> Ranges:
    return difference(one, difference(one, other))


def contains(ranges: Ranges, index: int) -> bool:
    return any(first <= index <= last for first, last in ranges)
