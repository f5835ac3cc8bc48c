"""The column of scrape targets, which ties a series to the `up` that says whether its exporter answers.

A row has one if it is a sample of a host or a tenant, a fact, or an `up`. See `native/succession.h`.
"""

from collections.abc import Mapping

import xxhash

from galewatch.native.fold import IS_UP
from galewatch.policy.label_names import EXPORTED, INSTANCE_ID

SCRAPED_SUBJECTS = "host", "tenant"
"""A service has many pods, so there a second target says nothing of the first."""


def job_and_address(labels: Mapping[str, str]) -> tuple[str, str] | None:
    job = labels.get("job") or labels.get("service.name")
    address = labels.get("instance") or labels.get(INSTANCE_ID)
    return (job, address) if job and address else None


def target_number(labels: Mapping[str, str], is_up: bool) -> int:
    """0 if the labels name no target. Under federation, each original target has an `up` of its own."""
    if not (names := job_and_address(labels)):
        return 0
    originals = labels.get(EXPORTED + "job", ""), labels.get(EXPORTED + "instance", "")
    hashed = xxhash.xxh32_intdigest("\0".join((*names, *originals)).encode(errors="replace"))
    return (hashed % IS_UP or 1) | IS_UP * is_up
