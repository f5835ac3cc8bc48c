"""What a page is about, and what gives it a reason to stand."""

from typing import Literal

import msgspec

NO_VERSION = "no version"


class PageKey(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Names a page. People and receivers know it by its `text`, and routing reads its fields."""

    topic: str
    """The key's fixed words, or the name of a rule. They become the label `page`."""
    kind: str = ""
    """The kind of action, if each has its own page."""
    target: str = ""
    """The target, if each has its own page."""
    detail: str = ""
    """Whatever else tells the topic's pages apart, such as an action's id, a signal or a site."""

    @property
    def text(self) -> str:
        return " ".join(filter(None, (self.topic, self.kind, self.target, self.detail)))

    @property
    def kind_of_page(self) -> str:
        """The same for pages that differ only in their targets or actions."""
        return f"{self.topic} {self.kind}" if self.kind else self.topic

    @classmethod
    def of_warning(cls, text: str) -> "PageKey":
        """Reads the key of a gateway's `Warn`, which the log has as text. It never names a target."""
        topic = NO_VERSION if f"{text} ".startswith(f"{NO_VERSION} ") else text.partition(" ")[0]
        return cls(topic, detail=text[len(topic) + 1 :])


class Source(msgspec.Struct, frozen=True, order=True, array_like=True, gc=False):
    """Something that keeps a page standing for as long as it lasts.

    | `sort` | `aspect`                       | `target`                       |
    |--------|--------------------------------|--------------------------------|
    | need   | the kind of action             | its target                     |
    | target | host, service or tenant        | the target                     |
    | series | the signal, unless it is any   | the subject, unless it is many |
    | outage | the culprit's kind, or `cycle` | the culprit, or the service    |
    | stop   |                                |                                |
    """

    sort: Literal["need", "target", "series", "outage", "stop"]
    aspect: str = ""
    target: str = ""
