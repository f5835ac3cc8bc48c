"""Tells a central exporter's series from those that bear their scraper's host, where no `up` does.

`{instance="a:9400", host="b"}` may be a's report on b, or a's own series as a scraper on b labels it.
One series cannot tell. But a central exporter names many hosts from one address, and a scraper names one host
at many addresses.
"""

from galewatch.ingest.scrape_targets import LAPSES_AFTER_S

HOSTS_MIN = 3
"""Two may be the servers of an HA pair."""
HOSTS_SURE = 8
"""More than would scrape one target."""
ENTRIES_MAX = 200_000

Lately = dict[tuple[str, str], dict[str, float]]
"""For a job and a name: the names that have lately come with it, and when each last did."""


class CentralExporters:
    """Several threads may use it at once. One that loses a race only makes it learn later."""

    def __init__(self) -> None:
        self._hosts_at: Lately = {}
        self._addresses_of: Lately = {}

    def is_surely_central(self, job: str, address: str) -> bool:
        """If so, the answer may be kept."""
        return len(self._hosts_at.get((job, address), ())) >= HOSTS_SURE

    def hear(self, job: str, address: str, host: str, ts: float | None) -> bool:
        """Takes one series, and says whether its address is a central exporter's. An alert has no `ts`."""
        if self.is_surely_central(job, address):
            return True
        hosts = _note(self._hosts_at, (job, address), host, ts)
        return max(HOSTS_MIN - 1, _note(self._addresses_of, (job, host), address, ts)) < hosts


def _note(table: Lately, key: tuple[str, str], name: str, ts: float | None) -> int:
    """Returns how many names the key then has, up to `HOSTS_SURE`."""
    if ts is None:
        return len(table.get(key, ()))
    names = {one: at for one, at in table.get(key, {}).items() if abs(ts - at) < LAPSES_AFTER_S}
    if name in names or len(names) < HOSTS_SURE:
        names[name] = ts
    if len(table) >= ENTRIES_MAX:
        table.clear()
    table[key] = names
    return len(names)
