"""A setting such as `calls_per_s.site.east` limits calls to the actuator that the rest of its name sets."""

import math

from galewatch.errors import InvalidInput

ROLE = "calls_per_s"


def rate_in(text: str) -> float:
    try:
        rate = float(text)
    except ValueError:
        rate = math.nan
    if not 0.001 <= rate <= 100_000:
        raise InvalidInput(f"{ROLE} must be a number from 0.001 to 100000, and {text[:40]!r} is not")
    return rate
