"""Small rations, so that a few subjects exhaust them."""

from itertools import count, islice

from galewatch.evidence.rations import RATIONS
from galewatch.policy.partitions import PARTITIONS, partition_of


def limit(monkeypatch, name, most, per_s=0.001):
    """Each partition may have so much at once, whatever its share."""
    monkeypatch.setitem(RATIONS, name, RATIONS[name]._replace(burst=most, per_s=per_s, slack=PARTITIONS))


def neighbours(service, how_many):
    """Names of other services in the same partition, in alphabetical order."""
    names, partition = (f"another-{number:07}" for number in count()), partition_of("service", service)
    return list(islice((one for one in names if partition_of("service", one) == partition), how_many))
