"""What receivers are sent, and how it is cut to the sizes that they take."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

import xxhash

KEY_MAX, TEXT_MAX, DETAILS_MAX = 255, 1024, 32
"""The first two are PagerDuty's limits."""
SEVERITIES = "critical", "error", "warning", "info"
"""These are PagerDuty's too. A page that names none has the first."""

Identity = tuple[str, str | int]
"""What a receiver knows a page by: its key, and its episode or else its number."""


def most_severe(each: Iterable[Mapping[str, str]]) -> str:
    """Returns the highest severity in some pages' details."""
    return min({details.get("severity", SEVERITIES[0]) for details in each}, key=SEVERITIES.index)


def is_more_severe(severity: str, than: str) -> bool:
    return SEVERITIES.index(severity) < SEVERITIES.index(than)


def episode_name(cluster: str, generation: int, number: int) -> str:
    return f"{cluster}/{generation}/{number}"


@dataclass(frozen=True, slots=True)
class PageMessage:
    key: str
    summary: str
    time: float
    details: dict[str, str] = field(default_factory=dict)
    number: int = 0
    """New each time that the gate raises the key. A machine's own trouble has none."""
    labels: dict[str, str] = field(default_factory=dict)
    """Those that all its targets share. The `pager` setting gets none, and no link."""
    link: str = ""
    episode: str = ""
    """Tells this raising of the key from any other, in any cluster. What 0.9.0 or earlier raised has none."""

    @property
    def identity(self) -> Identity:
        return self.key, self.episode or self.number

    @property
    def cluster(self) -> str:
        return self.episode.partition("/")[0]

    @property
    def key_suffix(self) -> str:
        return f" ({self.episode})" if self.episode else ""

    def unique_key(self) -> str:
        """The key with the episode, which is never cut."""
        return self.short_key(KEY_MAX - len(self.key_suffix)) + self.key_suffix

    def short_key(self, length: int = KEY_MAX) -> str:
        key = self.key
        return key if len(key) <= length else f"{key[: length - 17]} {xxhash.xxh3_64_hexdigest(key.encode())}"

    def short_details(self) -> dict[str, str]:
        return {name: shorten(text, TEXT_MAX) for name, text in list(self.details.items())[:DETAILS_MAX]}


@dataclass(frozen=True, slots=True)
class NoticeMessage:
    """An action is done, or has failed."""

    action: str
    summary: str
    labels: dict[str, str]
    link: str


def shorten(text: str, length: int) -> str:
    """Cuts out the middle, which in a sentence about a long id is the id."""
    half = (length - 3) // 2
    return text if len(text) <= length else f"{text[:half]}...{text[-half:]}"
