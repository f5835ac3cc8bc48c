"""A dash in a time of day is not taken for the sign of an offset."""

from datetime import UTC, datetime

import pytest

from galewatch.errors import InvalidInput
from galewatch.ingest.cells import Spelling, read_time

IN_UTC = Spelling(day_first=True, zone=UTC)


@pytest.mark.parametrize(
    "text",
    [
        "2027-01-09 12-15-05",
        "2027-01-09-12-30-05",
        "19-01-2027 12-15-05",
        "2027-01-09 12-10",
        "2027-01-09 12:00-13:00",
    ],
)
def test_a_dashed_time_or_an_interval_is_refused(text):
    with pytest.raises(InvalidInput, match="write one time with colons"):
        read_time(text, IN_UTC)


@pytest.mark.parametrize(
    "text",
    ["2027-01-09 12:15-05", "2027-01-09T12:15:00-05:00", "20270109T121500-05", "17:15 09-01-2027"],
)
def test_an_offset_after_a_whole_time_is_read(text):
    assert read_time(text, IN_UTC) == datetime(2027, 1, 9, 17, 15, tzinfo=UTC).timestamp()
