"""Breaks the lines that longer names have pushed past the limit, and that `ruff format` leaves alone."""

import io
import re
import textwrap
import tokenize

WIDTH = 110
_ITEM = re.compile(r"\s*(- |\d+\. )")


def wrap(path, row):
    """Leaves a line that it cannot break, for ruff to report."""
    text = path.read_text()
    lines, at = text.split("\n"), row - 1
    tokens = list(tokenize.generate_tokens(io.StringIO(text).readline))
    here = [token for token in tokens if token.start[0] <= row <= token.end[0]]
    strings = [token for token in here if token.type == tokenize.STRING]
    comment = next((token for token in here if token.type == tokenize.COMMENT), None)
    line = lines[at]
    indent = line[: len(line) - len(line.lstrip())]
    if comment:
        code = line[: comment.start[1]].rstrip()
        prose = textwrap.wrap(comment.string[2:], WIDTH - len(indent) - 2, break_on_hyphens=False)
        lines[at : at + 1] = [*(f"{indent}# {part}" for part in prose), *filter(None, [code])]
    elif strings and strings[0].string.startswith('"""'):
        _refill(lines, at, strings[0].end[0] - 1, indent)
    elif len(strings) > 3 and line.endswith(","):  # Arguments that were laid out by hand.
        cut = line.rindex(", ", 0, WIDTH)
        lines[at : at + 1] = line[: cut + 1], indent + line[cut + 2 :]
    elif strings:
        longest = max(strings, key=lambda token: len(token.string))
        is_alone = line.strip().rstrip(",") == longest.string
        if halves := _halves(longest.string, WIDTH - len(indent) - 6):
            joined = f"\n{indent}".join(halves)
            new = joined if is_alone else f"({joined})"
            lines[at] = line[: longest.start[1]] + new + line[longest.end[1] :]
    path.write_text("\n".join(lines))


def _refill(lines, at, last, indent):
    """Fills the rest of a docstring's paragraph again. A table or a diagram is left as it is."""
    if re.search(r"[|─▶]", lines[at]):
        return
    end = at + 1
    while end <= last and lines[end].strip() not in ("", '"""') and not _ITEM.match(lines[end]):
        end += 1
    item = _ITEM.match(lines[at])
    lines[at:end] = textwrap.wrap(
        " ".join(line.strip() for line in lines[at:end]),
        WIDTH,
        initial_indent=indent,
        subsequent_indent=" " * item.end() if item else indent,
        break_on_hyphens=False,
        break_long_words=False,
    )


def _halves(literal, width):
    """Cuts a string at its last space within `width` that is outside all braces."""
    prefix, quote = re.match(r"(\w*)(.)", literal).groups()
    spaces = [
        found.end()
        for found in re.finditer(" ", literal[:width])
        if literal.count("{", 0, found.end()) == literal.count("}", 0, found.end())
    ]
    if not spaces:
        return None
    halves = literal[: spaces[-1]] + quote, prefix + quote + literal[spaces[-1] :]
    return [half if "{" in half or "}" in half else half.removeprefix("f") for half in halves]
