"""The labels that give racks, groups and tenants."""

from urllib.parse import parse_qsl

import msgspec

from galewatch.errors import InvalidInput


class LabelKeys(msgspec.Struct, frozen=True):
    """In each list, the first label that an object has is used."""

    rack: list[str] = msgspec.field(
        default_factory=lambda: ["galewatch.io/rack", "topology.kubernetes.io/zone"]
    )
    group: list[str] = msgspec.field(
        default_factory=lambda: ["galewatch.io/group", "app.kubernetes.io/part-of"]
    )
    tenant: list[str] = []

    @classmethod
    def parse(cls, query: str) -> "LabelKeys":
        """From the setting's query, such as `rack=example.com/rack,example.com/row&group=team`."""
        given = dict(parse_qsl(query, keep_blank_values=True))
        if unknown := given.keys() - set(cls.__struct_fields__):
            raise InvalidInput(
                f"a Kubernetes source takes rack=, group= and tenant=, and not {min(unknown)!r}"
            )
        return cls(**{name: list(filter(None, keys.split(","))) for name, keys in given.items()})
