"""Names a pod template's version. Discovery and the actuator must agree on these names.

A template's *plain name* is its version label or its image's tag. Many templates can share one: a Helm chart
may fix the label, and a change of configuration keeps the tag. So the first of them to be seen *owns* the
plain name, and each of the others has its digest added, as in `1.16.0+5c0ffee5c0`. The inventory records the
owners, in a service's `templates`.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

import msgspec
import xxhash

VERSION_LABEL = "app.kubernetes.io/version"
HASH_LABEL = "pod-template-hash"
"""The Deployment controller adds it to a ReplicaSet's copy of the template."""
RESTART_ANNOTATION = "kubectl.kubernetes.io/restartedAt"
DIGEST_CHARACTERS = 10
PLAIN_CHARACTERS_MAX = 1000


class Template(NamedTuple):
    plain_name: str
    digest: str
    """Of all that is in it, but for the time of a restart."""

    @classmethod
    def of(cls, template: Mapping[str, Any]) -> "Template":
        metadata, spec = template.get("metadata", {}), template["spec"]
        labels = _without(HASH_LABEL, metadata.get("labels", {}))
        content = labels, _without(RESTART_ANNOTATION, metadata.get("annotations", {})), spec
        digest = xxhash.xxh64_hexdigest(msgspec.json.encode(content, order="sorted"))
        name, _, image_digest = spec["containers"][0].get("image", "").partition("@")
        tag = name.rpartition("/")[2].partition(":")[2]
        plain_name = labels.get(VERSION_LABEL, tag or image_digest or "latest")
        return cls(plain_name[:PLAIN_CHARACTERS_MAX], digest[:DIGEST_CHARACTERS])

    @property
    def suffixed_name(self) -> str:
        return f"{self.plain_name}+{self.digest}"

    def name(self, owners: Mapping[str, str]) -> str:
        """`owners` has the digest that owns each plain name."""
        is_owner = owners.get(self.plain_name, self.digest) == self.digest
        return self.plain_name if is_owner else self.suffixed_name


def _without(key: str, mapping: Mapping[str, str]) -> dict[str, str]:
    return {name: value for name, value in mapping.items() if name != key}
