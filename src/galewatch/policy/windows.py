"""When a `window` rule lets its actions start.

Invariant: the answer follows from the rule and the log's time alone. Whoever reads a policy file copies the
zone's data into the rule, and the log holds that copy. So members with other time-zone data still agree.
"""

import io
import math
from datetime import datetime
from functools import cache, lru_cache
from importlib import resources
from typing import get_args
from zoneinfo import ZoneInfo

from msgspec.structs import replace

from galewatch.policy.schema import Day, Policy, Window

QUARTER_HOUR_S = 900
"""Every zone changes its clocks on a quarter of an hour of UTC."""
_DAYS: tuple[Day, ...] = get_args(Day)
_MINUTES_A_DAY = 24 * 60


@cache
def zone_names() -> frozenset[str]:
    return frozenset(resources.files("tzdata").joinpath("zones").read_text().split())


def with_zone_data(policy: Policy) -> Policy:
    zones = resources.files("tzdata.zoneinfo")
    windows = {
        name: replace(rule, zone_data=zones.joinpath(rule.zone).read_bytes())
        for name, rule in policy.rules.items()
        if isinstance(rule, Window)
    }
    return replace(policy, rules=policy.rules | windows)


def allows(rule: Window, time: float) -> bool:
    """It goes by the wall clock, so an hour that the clocks repeat counts twice, and a skipped one never."""
    weekday, minute = _local(rule, time)
    opens, closes = _minute_of(rule.opens), _minute_of(rule.closes)
    is_overnight = closes <= opens
    opened_today = _DAYS[weekday] in rule.days and opens <= minute and (is_overnight or minute < closes)
    opened_yesterday = _DAYS[weekday - 1] in rule.days and is_overnight and minute < closes
    return (opened_today or opened_yesterday) != rule.forbids


def unchanged_for_s(rule: Window, time: float) -> float:
    """For at least so long, `allows` gives the same answer."""
    minute = _local(rule, time)[1]
    minutes = min(
        (_minute_of(edge) - minute) % _MINUTES_A_DAY or math.inf for edge in (rule.opens, rule.closes)
    )
    return min(60 * minutes - time % 60, QUARTER_HOUR_S - time % QUARTER_HOUR_S)


def in_words(rule: Window) -> str:
    days = "" if set(rule.days) == set(_DAYS) else f", beginning on {', '.join(rule.days)}"
    return f"{'never' if rule.forbids else 'only'} from {rule.opens} to {rule.closes} in {rule.zone}{days}"


def _minute_of(clock: str) -> int:
    hours, minutes = clock.split(":")
    return 60 * int(hours) + int(minutes)


def _local(rule: Window, time: float) -> tuple[int, int]:
    """The day of the week, and the minute of the day."""
    local = datetime.fromtimestamp(math.floor(time), _zone(rule.zone_data))
    return local.weekday(), 60 * local.hour + local.minute


@lru_cache(1024)
def _zone(data: bytes) -> ZoneInfo:
    return ZoneInfo.from_file(io.BytesIO(data))
