"""The one syntax for choosing by labels: `LABEL=VALUE`, `LABEL!=VALUE`, `LABEL=~REGEX` and `LABEL!~REGEX`.

A regex is RE2, whose time is linear in the text, so no label's value can stall a process.
"""

import re
from collections.abc import Iterable, Mapping
from functools import cached_property, lru_cache
from typing import Protocol

import re2  # type: ignore[import-untyped]

from galewatch.errors import InvalidInput

_FORM = re.compile(r"""([^\s=!~"'{},<>]+)\s*(=~|!~|!=|=)\s*(.*)""", re.DOTALL)
_PLAIN_CHOICE = re.compile(r"([A-Za-z0-9_:/-]*)(\.\*)?")
_QUOTES = '"', "'", "`"
_NEXT = r"[,;&\s][^\s=!~\"'{},<>()|\\]+\s*(?:=|!=|!~)"
_TWO = "Give each matcher by itself"
_LIST = "For several values or a pattern, use =~ or !~, as in role=~db|web-.*"
_DOUBTS_IF_QUOTED = {
    re.compile(rf"(?s)^(?=.*[\"'`]).*{_NEXT}"): _TWO,
    re.compile(r"[\"'`][\s,;|]+[\"'`]"): _LIST,
    re.compile(r"\\[\\\"']"): "A backslash escapes nothing here, so write it once, or leave the quotes out",
}
_DOUBTS_IF_BARE = {
    re.compile(_NEXT): _TWO,
    re.compile(
        r"^[\"'`\u2018-\u201f]|[\"'`\u2018-\u201f,;]$"
    ): "Check its quotes, and what is in and after them",
    re.compile(r"^(?:[^,;{[]|\{[^}]*\}|\[[^]]*\])*[,;]"): _LIST,
}
_DOUBTS_IF_BARE_TEXT = _DOUBTS_IF_BARE | {re.compile(r"[,|*]|^[!~]|}$|^[(\[].*[])]$"): _LIST}
_DOUBTS_IF_BARE_REGEX = _DOUBTS_IF_BARE | {
    re.compile(r"^(\[[^][]*[,\s][^][]*\]|\{.*\})$|[(\[|][\"'`]|\s\||\|\s"): _LIST,
}
"""What a person may have meant otherwise than it reads, each with the advice."""


class Regex(Protocol):
    def fullmatch(self, text: str) -> object | None: ...
    def search(self, text: str) -> object | None: ...


def compile_regex(pattern: str) -> Regex:
    options = re2.Options()
    options.log_errors, options.never_capture = False, True
    try:
        compiled: Regex = re2.compile(pattern, options)
    except (re2.error, UnicodeError) as error:
        cause = error.args[0].decode(errors="replace") if isinstance(error.args[0], bytes) else error
        raise InvalidInput(f"{pattern!r} is not an RE2 regex: {cause}") from None
    return compiled


class Matcher:
    def __init__(self, text: str) -> None:
        form = _FORM.fullmatch(text.strip())
        if form is None:
            raise InvalidInput(f"{text!r} is not LABEL=VALUE, LABEL!=VALUE, LABEL=~REGEX or LABEL!~REGEX")
        label, operator, value = form.groups()
        if value.startswith("=") and "~" not in operator:
            raise InvalidInput(f"{text!r} has one = too many. A value that begins with = needs double quotes")
        self.label: str = label
        self.operator: str = operator
        self._is_quoted = len(value) > 1 and value[0] == value[-1] in _QUOTES
        self.value: str = value[1:-1] if self._is_quoted else value
        try:
            self._regex = compile_regex(self.value) if "~" in operator else None
        except InvalidInput:
            if not self._is_quoted or value[0] == '"':
                raise
            # To 0.8.0 these quotes were part of the regex, so one like `'*1'` may be stored. It has a doubt.
            self._is_quoted, self.value, self._regex = False, value, compile_regex(value)

    @property
    def doubt(self) -> str | None:
        """Why it may not mean what was typed, as with `role=db,rack=r1` and `role!=db,web`."""
        if advice := self._advice(self._is_quoted):
            way_out = "" if self._is_quoted else ". If that is one value, put double quotes around it"
            return f"{self.label} would have the value {self.value!r}. {advice}{way_out}"
        return None

    def _advice(self, is_quoted: bool) -> str | None:
        doubts = (
            _DOUBTS_IF_QUOTED if is_quoted else _DOUBTS_IF_BARE_REGEX if self._regex else _DOUBTS_IF_BARE_TEXT
        )
        if not is_quoted and self.operator == "!=":  # Were it a list, it would spare nothing.
            doubts = doubts | {re.compile(r"\s"): _LIST}
        return next((advice for sign, advice in doubts.items() if sign.search(self.value)), None)

    def __str__(self) -> str:
        """It reads back as the same matcher, and is the same however that was spaced or quoted."""
        is_plain = self.value == self.value.strip() and not self.value.startswith(("=", "~"))
        value = self.value if is_plain and not self._advice(is_quoted=False) else f'"{self.value}"'
        return self.label + self.operator + value

    def match(self, labels: Mapping[str, str]) -> bool:
        """A missing label is the empty string. A regex must match the whole value."""
        value = labels.get(self.label, "")
        is_found = self._regex.fullmatch(value) is not None if self._regex else value == self.value
        return is_found != self.operator.startswith("!")

    def excludes(self, other: "Matcher") -> bool:
        """Tells whether no value can satisfy both. Of two regexes, it can tell only as `_choices` allows."""
        if self.label != other.label:
            return False
        if self.value == other.value and {self.operator, other.operator} == {"=~", "!~"}:
            return True
        return self._takes_only_what_fails(other) or other._takes_only_what_fails(self)

    def _takes_only_what_fails(self, other: "Matcher") -> bool:
        return self._choices is not None and all(
            other._fails_all_after(text) if is_prefix else not other.match({self.label: text})
            for text, is_prefix in self._choices
        )

    def _fails_all_after(self, prefix: str) -> bool:
        return self._choices is not None and not any(
            text.startswith(prefix) or (is_prefix and prefix.startswith(text))
            for text, is_prefix in self._choices
        )

    @cached_property
    def _choices(self) -> list[tuple[str, bool]] | None:
        """The values that it takes, if it lists them as `east|west-.*` does. True marks a prefix."""
        if self.operator == "=":
            return [(self.value, False)]
        forms = [_PLAIN_CHOICE.fullmatch(choice) for choice in self.value.split("|")]
        if self.operator != "=~" or not all(forms):
            return None
        return [(form[1], bool(form[2])) for form in forms if form]


class Matchers:
    """A list of matchers, all of which must hold. An empty one matches everything."""

    def __init__(self, texts: Iterable[str], place: str = "matchers") -> None:
        """`place` names the list in an error."""
        self.each: list[Matcher] = []
        for number, text in enumerate(texts):
            try:
                self.each.append(Matcher(text))
            except InvalidInput as error:
                raise InvalidInput(f"{place}[{number}]: {error}") from None

    def match(self, labels: Mapping[str, str]) -> bool:
        return self.first_failing(labels) is None

    def excludes(self, other: "Matchers") -> bool:
        """Tells whether some label shows that nothing can match both lists."""
        return any(own.excludes(others) for own in self.each for others in other.each)

    def first_failing(self, labels: Mapping[str, str]) -> Matcher | None:
        return next((one for one in self.each if not one.match(labels)), None)


def as_typed(texts: Iterable[str], place: str) -> Matchers:
    """For what a person has just written. Unlike what is stored already, it is refused if it is ambiguous."""
    matchers = Matchers(texts, place)
    for number, one in enumerate(matchers.each):
        if doubt := one.doubt:
            raise InvalidInput(f"{place}[{number}]: {doubt}")
    return matchers


def canonical(matchers: Matchers) -> tuple[str, ...]:
    """The same for the same matchers, however they were ordered, repeated, spaced or quoted."""
    return tuple(sorted(set(map(str, matchers.each))))


@lru_cache(4096)
def compiled(texts: tuple[str, ...]) -> Matchers:
    """For lists that are matched again and again, such as a policy's."""
    return Matchers(texts)
