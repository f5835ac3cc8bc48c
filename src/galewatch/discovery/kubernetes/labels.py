"""A Kubernetes source's options: the labels that give racks, groups and tenants, and a heartbeat's life."""

from typing import Annotated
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
    heartbeat_s: Annotated[float, msgspec.Meta(gt=0, le=1e10)] = 900.0
    """How long a Node's condition counts after its last heartbeat. The usual writers send one every 300 s."""

    @classmethod
    def parse(cls, query: str) -> "LabelKeys":
        """From the setting's query, such as `rack=example.com/rack,example.com/row&group=team`."""
        given = dict(parse_qsl(query, keep_blank_values=True))
        if unknown := given.keys() - set(cls.__struct_fields__):
            raise InvalidInput(
                f"a Kubernetes source takes rack=, group=, tenant= and heartbeat_s=, and not {min(unknown)!r}"
            )
        values = {
            name: text if name == "heartbeat_s" else list(filter(None, text.split(",")))
            for name, text in given.items()
        }
        try:
            return msgspec.convert(values, cls, strict=False)
        except msgspec.ValidationError:
            raise InvalidInput(
                f"heartbeat_s must be a number of seconds above 0, and not {given['heartbeat_s']!r}"
            ) from None
