import pytest

from galewatch.errors import InvalidInput
from galewatch.runner.commands import ExecuteRequest, read_commands
from galewatch.runner.server import RunnerFiles


def read(tmp_path, text):
    (tmp_path / "f").write_text(text)
    return read_commands(tmp_path / "f")


def test_text_stays_as_it_was_written(tmp_path):
    words = "0644, 1.10, null, yes, ~, 2027-01-08, 1e3, '', '{}', '${HOME}', '{print $1}', '{{.State}}'"
    (command,) = read(tmp_path, f"commands: {{007: {{argv: [/bin/x, {words}]}}}}").values()
    arguments = command.arguments(ExecuteRequest("a", 1, 1, "007", "h1"))
    assert arguments == ["/bin/x", *(word.strip("'") for word in words.split(", "))]


def test_numbers_are_written_as_a_command_expects(tmp_path):
    names = "params.by", "params.share", "params.version", "attempt", "fence", "id", "kind"
    argv = ["/bin/x", *(f"{{{name}}}" for name in names)]
    command = read(tmp_path, f"commands: {{k: {{argv: {argv}, allow: [params.by=3]}}}}")["k"]
    sent = ExecuteRequest("a", 1, 2**62 + 1, "k", "h1", {"by": 3.0, "share": 0.25, "version": "1.0"})
    assert command.arguments(sent)[1:] == ["3", "0.25", "1.0", "1", str(2**62 + 1), "a", "k"]


@pytest.mark.parametrize(
    ("entry", "said"),
    [
        ("{argv: []}", r"k: .*length >= 1 - at `\$.argv`"),
        ("{argv: /bin/x y}", r"k: Expected `array`"),
        ("{argv: [/bin/x], alow: [a=b]}", r"k: .*unknown field `alow`"),
        ("{argv: [/bin/x], allow: }", r"k: Expected `array`"),
        ("{argv: [/bin/x], allow: [target=a], allow: []}", r"(?s)duplicate key.*line 2"),
        ("{argv: [x]}", r"k.argv\[0\]: .*literal absolute path"),
        ("{argv: ['/bin/{target}']}", r"k.argv\[0\]: .*literal absolute path"),
        ("{argv: [/bin/x, {target}]}", r"k.argv\[1\]: .*needs quotes"),
        ("{argv: [/bin/x, '--host={target}']}", r"k.argv\[1\]: .*whole element"),
        ("{argv: [/bin/x, '{{ target }}']}", r"k.argv\[1\]: .*whole element"),
        ("{argv: [/bin/x, '{unit}']}", r"k.argv\[1\]: .*no known placeholder"),
        ("{argv: [/bin/x, '--unit={unit}']}", r"k.argv\[1\]: .*no known placeholder"),
        ('{argv: [/bin/x, "\\0"]}', r"k.argv\[1\]: .*NUL"),
        ('{argv: [/bin/x, "\\ud800"]}', "surrogates"),
        ("{argv: [/bin/x], allow: [unit!=db]}", r"k.allow\[0\]: a request has no unit"),
        ("{argv: [/bin/x], allow: ['target=~(']}", r"k.allow\[0\]: .*not an RE2 regex"),
        ("{argv: [/bin/x}", "line 2"),
    ],
)
def test_a_bad_file_is_refused_with_the_place_and_the_cause(tmp_path, entry, said):
    with pytest.raises(InvalidInput, match=said):
        read(tmp_path, f"commands:\n  k: {entry}\n")


@pytest.mark.parametrize(
    ("contents", "said"),
    [
        (b"", "is empty"),
        (b"\nsesame", "is empty"),
        (b"sesame \n", "a space at one end"),
        ("sesame".encode("utf-16"), "not UTF-8"),
        ("sesame".encode("utf-16-le"), "cannot be seen"),
    ],
)
def test_a_password_that_nobody_could_send_is_refused(tmp_path, contents, said):
    (tmp_path / "password").write_bytes(contents)
    with pytest.raises(InvalidInput, match=said):
        RunnerFiles(tmp_path / "f", tmp_path / "password").read_password()
