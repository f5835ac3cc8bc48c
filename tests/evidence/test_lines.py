import pytest

from galewatch.errors import InvalidInput
from galewatch.evidence.event import PIECE_BYTES, parse_lines

ONE = b'{"ts":1,"signal":"a","labels":{"k":"}{"}}'
SPLIT = ONE[:-1] + b"\n}"


@pytest.mark.parametrize("between", [b"\n", b"\r\n", b"\n\n", b" \n "])
@pytest.mark.parametrize("around", [b"", b"\n", b"\r\n"])
def test_any_line_ending_and_blank_lines_are_read(between, around):
    assert len(parse_lines(around + between.join([ONE] * 3) + around)) == 3


@pytest.mark.parametrize("rest", [ONE + ONE, ONE + b" " + ONE, SPLIT, SPLIT + ONE, ONE + ONE + b"\n" + SPLIT])
def test_a_line_must_be_exactly_one_event(rest):
    with pytest.raises(InvalidInput, match=r"^line 2: "):
        parse_lines(ONE + b"\n" + rest + b"\n")


def test_a_blank_first_line_hides_nothing():
    with pytest.raises(InvalidInput, match=r"^line 2: "):
        parse_lines(b"\n" + ONE + ONE)


@pytest.mark.parametrize("ts", [b"1799100000123", b"1799100000123.4", b'"1799100000123"', b"1.7991e15"])
def test_a_time_in_a_smaller_unit_is_refused(ts):
    with pytest.raises(InvalidInput, match=r"line 2: .* looks like milliseconds"):
        parse_lines(ONE + b'\n{"ts":%s,"signal":"a"}\n' % ts)


def test_a_time_that_would_be_rounded_is_refused():
    with pytest.raises(InvalidInput, match="line 1: ts is Unix seconds"):
        parse_lines(b'{"ts":1799100000123456789,"signal":"a"}')
    with pytest.raises(InvalidInput, match="too large to be kept exactly"):
        parse_lines(b'{"ts":17991000001234567891,"signal":"a"}')
    assert parse_lines(b'{"ts":1e300,"signal":"a"}')[0].ts == 1e300


@pytest.mark.parametrize("bad", [b"{", SPLIT, ONE + ONE])
def test_a_bad_line_is_named_wherever_a_piece_ends(bad):
    in_a_piece = PIECE_BYTES // len(ONE + b"\n")
    for good in range(2 * in_a_piece - 2, 2 * in_a_piece + 4):
        with pytest.raises(InvalidInput, match=rf"^line {good + 1}: "):
            parse_lines((ONE + b"\n") * good + bad + b"\n" + ONE)
