import io
from zoneinfo import ZoneInfo

import pytest
from msgspec import to_builtins

from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event
from galewatch.ingest.cells import Spelling, read_number, read_time
from galewatch.ingest.files import read_events

NOON = 1_801_396_800  # 2027-01-31T12:00:00Z
UTC = ZoneInfo("UTC")


def read(text, defaults=None, columns=(), **spelling):
    return list(read_events(io.StringIO(text, newline=""), Spelling(**spelling), defaults or {}, columns))


@pytest.mark.parametrize(
    "text",
    [
        f'{{"ts": {NOON}, "signal": "a", "host": "007", "value": 0.5}}',
        '\r\n{"ts": "2027-01-31T13:00:00+01:00", "signal": "a", "host": "007", "value": 0.5}\r\n\r\n',
        f"ts,signal,host,value\n{NOON},a,007,0.5\n",
        "# Made by a script\n" * 60
        + f'// Noon\n{{"ts": {NOON}, "signal": "a", "host": "007", "value": 0.5}}\n# End',
        f"[Report]\n# Made by a script\nts,signal,host,value\n{NOON},a,007,0.5\n",
        f"ts,signal,host,value\r{NOON},a,007,0.5\r",
        f'"Value", "Host", "Metric", "Timestamp"\r\n"5E-01", "007", " a ", "{NOON}"\r\n',
        f"sep=;\r\nts;signal;host;value;;\r\n;;;;;\r\n{NOON};a;007;0,5;;\r\n",
        f"Errors by time\n\n\tts\tsignal\thost\tvalue\n0\t{NOON}\ta\t007\t.5\n",
        f"time,signal,host,value\ns,,,count\n{NOON},a,007,0.5\n",
        "time|signal|host|value\ntime|signal|host|value\n31 Jan 2027 12:00 UTC|a|007|0.5",
    ],
)
def test_one_event_saved_in_many_ways(text):
    assert to_builtins(read(text)) == [{"ts": NOON, "signal": "a", "host": "007", "value": 0.5}]


def test_other_columns_are_labels_and_options_fill_what_is_missing():
    text = f'ts,host,value,text,Rack\n{NOON},,N/A,"two\nlines",r1\n{NOON},b,1,,\n'
    assert read(text, {"signal": "cpu", "host": "a"}) == [
        Event(NOON, "cpu", host="a", text="two\nlines", labels={"Rack": "r1"}),
        Event(NOON, "cpu", host="b", value=1),
    ]


def test_an_instance_column_names_an_instance_only_beside_a_service():
    text = f"ts,signal,service,host,Instance,value\n{NOON},a,web,h,web-1,1\n{NOON},a,,h,h:9100,1\n"
    assert [(event.instance, event.labels) for event in read(text)] == [
        ("web-1", None),
        (None, {"instance": "h:9100"}),
    ]


@pytest.mark.parametrize(
    ("text", "suffix", "message"),
    [
        ('Events\n{"ts": 1, "signal": "a"}\n', "", "line 1: JSON is malformed"),
        ('# Events\n{"ts": 1}\n', "", "line 2: .*`signal`"),
        ("<html>\n", ".jsonl", "line 1: JSON is malformed"),
        ("# Events\n[\n{}]\n", ".json", "a JSON array"),
        ("\n# Events\n{\n}\n", ".json", "spread over lines"),
        ("# No events today\n", ".jsonl", "only comments"),
    ],
)
def test_a_wrong_json_file_gets_an_error_about_json(text, suffix, message):
    with pytest.raises(InvalidInput, match=message):
        list(read_events(io.StringIO(text), Spelling(), {}, (), suffix))


@pytest.mark.parametrize(
    ("text", "columns"),
    [
        ("time,metric,h1,h2\n{0},a,1,3\n{0},b,2,\n", "host"),
        ("Report\nHost;Time;a;b\nh1;{0};1;2\nh2;{0};3;\n", "signal"),
        ("host,h1,h1,h2\nmetric,a,b,a\nunix_timestamp,,,\n{0},1,2,3\n", "host,metric"),
        ("Report,,,\ntime,h1,,h2\n,a,b,a\ns,n,n,n\n{0},1,2,3\n", "host,signal,-"),
        (",h1,,h2\n,a,b,a\ntime,value,value,value\n{0},1,2,3\n", "host,signal,-"),
    ],
    ids=["by host", "by signal", "pandas", "merged cells and units", "time heading last"],
)
def test_each_number_of_a_wide_table_becomes_a_value_and_never_a_label(text, columns):
    text = text.format(NOON)
    events = read(text, columns=columns.split(","))

    assert sorted(events, key=lambda event: event.value) == [
        Event(NOON, "a", host="h1", value=1),
        Event(NOON, "b", host="h1", value=2),
        Event(NOON, "a", host="h2", value=3),
    ]
    with pytest.raises(InvalidInput, match="--columns host"):
        read(text, {"signal": "a"})


def test_two_header_rows_that_name_the_signal_are_joined():
    events = read(f"time,wait,wait\n,p50,p99\n{NOON},1,2\n", columns=["signal", "signal"])
    assert [event.signal for event in events] == ["wait_p50", "wait_p99"]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (f",h1,h2\ntime,a,a\n{NOON},1,2\n", "has 2 rows of headings, and --columns names 1"),
        (f"time,h1,h1\n{NOON},1,2\n", "same headings"),
        (f"time,h1,h2\n{NOON},1,2\n{NOON},1,high\n", "line 3: 'high' is not a plain"),
    ],
)
def test_a_wide_table_that_leaves_a_doubt_is_refused(text, message):
    with pytest.raises(InvalidInput, match=message):
        read(text, {"signal": "a"}, ["host"])


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (" \n", "the file is empty"),
        ("[{}]", "a JSON array"),
        ('{\n  "ts": 1\n}', "spread over lines"),
        (f"{NOON},a,1\n", "no header"),
        ("ts,time,value\n", "line 1: two columns both mean 'ts'"),
        (f"Title\nts,signal,value\n{NOON},a,0,5\n", "line 3: the row has 4 cells"),
        (f"ts,signal,value\n{NOON},a\n", "line 2: the row has 2 cells"),
        (f'ts,signal,text\n{NOON},a,"open\n', "line 2: unexpected end"),
        (f"ts,value\n{NOON},1\n", "line 2: the signal is missing"),
        (f"ts;signal;value\n{NOON};a;1.234\n", "line 2: '1.234' could be 1.234 or 1234: pass --decimal"),
        ('{"ts": 1, "signal": "a"}\n' * 4500 + '{"ts": 1}\n', "line 4501: .*`signal`"),
    ],
    ids=range(11),
)
def test_a_bad_file_is_refused_with_its_line_and_cause(text, message):
    with pytest.raises(InvalidInput, match=message):
        read(text)


@pytest.mark.parametrize(
    ("text", "decimal", "number"),
    [
        ("1.234", None, 1.234),
        ("0,234", None, 0.234),
        ("1,234.5", None, 1234.5),
        ("1.234,5", None, 1234.5),
        ("\u22121\u00a0234,5", None, -1234.5),
        ("1,234", ".", 1234),
        ("1.234", ",", 1234),
    ],
)
def test_numbers(text, decimal, number):
    assert read_number(text, decimal, point_is_usual=True) == number


@pytest.mark.parametrize("text", ["1,234", "5%", "12 ms", "1e999", "inf", "1.2.3", ".", "1_000", "1 2"])
def test_doubtful_numbers_are_refused(text):
    with pytest.raises(InvalidInput):
        read_number(text, None, point_is_usual=True)


@pytest.mark.parametrize(
    "text",
    [
        "1,801,396,800",
        "1801396800,0",
        "2027-01-31 12:00",
        "2027/01/31 12:00",
        "1/31/2027 12:00 PM",
        "31.01.2027 12:00",
    ],
)
def test_times(text):
    assert read_time(text, Spelling(zone=UTC)) == NOON


def test_the_user_settles_the_order_of_day_and_month():
    assert read_time("01/02/2027 12:00", Spelling(zone=UTC, day_first=True)) == NOON + 86_400
    assert read_time("02/01/2027 12:00", Spelling(zone=UTC, day_first=False)) == NOON + 86_400


@pytest.mark.parametrize(
    ("text", "zone", "message"),
    [
        ("2027-01-31 12:00", None, "--timezone"),
        ("01/02/2027 12:00", UTC, "--day-first"),
        ("12:00:00", UTC, "needs a year"),
        ("31 Jan 2027 12:00 CST", UTC, "give an offset"),
        ("2027-10-31 02:30", ZoneInfo("Europe/Oslo"), "change of the clocks"),
        (f"{NOON}000", UTC, "not in Unix seconds"),
        ("46418.5", UTC, "not in Unix seconds"),
        ("1.8E+09", UTC, "rounded"),
        ("Total", UTC, "neither"),
    ],
)
def test_doubtful_times_are_refused(text, zone, message):
    with pytest.raises(InvalidInput, match=message):
        read_time(text, Spelling(zone=zone))


@pytest.mark.parametrize(
    "text",
    [
        "2027-01-31 13:00:00 UTC+01:00",
        "2027-01-31T13:00:00UTC+1",
        "2027-01-31 07:00 GMT-5",
        "2027-01-31 07:00 gmt \u221205:00",
        "2027-01-31 17:30 (UTC+5:30)",
        "1/31/2027 7:00:00 AM-05:00",
        "Sun Jan 31 2027 13:00:00 GMT+0100 (Central European Standard Time)",
        "Sun, 31 Jan 2027 09:00:00 -0300 (BRT)",
        "31-Jan-2027 12:00 GMT",
        "Sun Jan 31 13:00:00 2027 GMT+0100",
        "2027-01-31, 1:00:00 p.m. GMT+1",
        "13:00 31 Jan 2027 GMT+1",
        "2027-01-31 13h00 UTC+1",
        "13:00:00 2027-01-31 UTC+01:00",
        "2027-01-31_13:00:00+01:00",
        "20270131_120000Z",
    ],
)
def test_an_offset_is_east_of_greenwich_however_it_is_spelt(text):
    assert read_time(text, Spelling()) == NOON


@pytest.mark.parametrize("text", ["Mon, 2027-02-01 12:00", "12:00 2027-02-01", "2027.02.01 12:00"])
def test_a_date_that_begins_with_its_year_has_its_month_next(text):
    assert read_time(text, Spelling(zone=UTC, day_first=True)) == NOON + 86_400


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("2027-01-06 13.45", "colons"),
        ("2027-01-06T13:45,5", "colons"),
        ("31.01.2027 13.45", "colons"),
        ("2027-01-06+01:00", "neither|needs|colons"),
        ("27-01-06 13:45", "two readings"),
        ("2027-01-06 13:45 CET+1", "could be one of several"),
        ("9999-12-31T00:00:00Z", "too far"),
    ],
)
def test_times_that_a_parser_would_guess_at_are_refused(text, message):
    with pytest.raises(InvalidInput, match=message):
        read_time(text, Spelling(zone=UTC))


def test_a_byte_order_mark_is_no_part_of_a_heading():
    one = f"\ufeffhost,ts,signal,value\nh1,{NOON},a,1\n"
    assert read(one + one) == [Event(NOON, "a", host="h1", value=1)] * 2
    with pytest.raises(InvalidInput, match="is UTF-8"):
        read(one.encode().decode("cp1252"))


@pytest.mark.parametrize("values", [("0,5", "1.234"), ("1.234", "0,5")])
def test_a_point_is_in_doubt_in_a_file_that_has_decimal_commas(values):
    text = "ts\tsignal\tvalue\n" + "".join(f"{NOON}\ta\t{value}\n" for value in values)
    with pytest.raises(InvalidInput, match="pass --decimal"):
        read(text)
    assert sorted(event.value for event in read(text, decimal=",")) == [0.5, 1234]


@pytest.mark.parametrize(("header", "columns"), [("time,h1,,h2", ["host"]), ("time,host,,value", [])])
def test_cells_under_no_heading_are_not_dropped(header, columns):
    with pytest.raises(InvalidInput, match="line 2: column 3 has no heading"):
        read(f"{header}\n{NOON},1,2,3\n", {"signal": "a"}, columns)


def test_month_first_does_not_make_a_day_of_a_year():
    with pytest.raises(InvalidInput, match="does not begin with a month"):
        read_time("27-01-06 13:05", Spelling(zone=UTC, day_first=False))


@pytest.mark.parametrize("date", ["27/1/6", "27.1.06", "27-01-6", "270106", "27 1 6"])
@pytest.mark.parametrize("text", ["%s 12:00", "12:00 %s"])
def test_a_short_date_that_may_begin_with_its_year_is_refused(text, date):
    with pytest.raises(InvalidInput, match="two readings"):
        read_time(text % date, Spelling(zone=UTC))
