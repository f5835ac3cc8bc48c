"""Names a pod template's version. Discovery and the actuator must agree on these names.

A template's *plain name* is its version label or its image's tag. Many templates can share one: a Helm chart
may fix the label, and a change of configuration keeps the tag. So the first of them to be seen *owns* the
plain name, and each of the others has its digest added, as in `1.16.0+5c0ffee5c0`. The inventory records the
owners, in a service's `templates`. A template keeps whatever name is recorded for it there.

If a tag is pushed again and deployed, one template runs other images. The template is then recorded under a
new name with a digest of those images, as in `latest@0ddba11000`. Its former name is recorded for
`DIGEST@IMAGES`, which no template has. That names the pods that still run them, and no rollback can go there.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

import msgspec
import xxhash

VERSION_LABEL = "app.kubernetes.io/version"
HASH_LABEL = "pod-template-hash"
"""The Deployment controller adds it to a ReplicaSet's copy of the template."""
RESTART_ANNOTATION = "kubectl.kubernetes.io/restartedAt"
PUSH_SEPARATOR = "@"
DIGEST_CHARACTERS = 10
PLAIN_CHARACTERS_MAX = 1000


class Template(NamedTuple):
    plain_name: str
    digest: str
    """Of all that is in it, but for the time of a restart, and nulls, which only some servers write."""
    digest_as_spelt: str
    """With the nulls. An inventory from 0.6.0 knows the template by this."""

    @classmethod
    def of(cls, template: Mapping[str, Any]) -> "Template":
        metadata, spec = template.get("metadata", {}), template["spec"]
        labels = _without(HASH_LABEL, metadata.get("labels", {}))
        content = [labels, _without(RESTART_ANNOTATION, metadata.get("annotations", {})), spec]
        name, _, image_digest = spec["containers"][0].get("image", "").partition("@")
        tag = name.rpartition("/")[2].partition(":")[2]
        plain_name = labels.get(VERSION_LABEL) or tag or image_digest or "latest"
        return cls(plain_name[:PLAIN_CHARACTERS_MAX], digest_of(_without_nulls(content)), digest_of(content))

    @property
    def suffixed_name(self) -> str:
        return f"{self.plain_name}+{self.digest}"

    def recorded_name(self, owners: Mapping[str, str]) -> str | None:
        """`owners` has the digest that owns each name."""
        digests = self.digest, self.digest_as_spelt
        return next((name for name, digest in owners.items() if name and digest in digests), None)

    def name(self, owners: Mapping[str, str]) -> str:
        is_taken = self.plain_name in owners
        return self.recorded_name(owners) or (self.suffixed_name if is_taken else self.plain_name)

    def replaced_images(self, owners: Mapping[str, str]) -> dict[str, str]:
        """The images that it ran before its latest push, each with the name that it had then."""
        recorded = ((name, owner.split(PUSH_SEPARATOR)) for name, owner in owners.items())
        return {one: name for name, (digest, *images) in recorded if digest == self.digest for one in images}

    def after_push(
        self, owners: Mapping[str, str], images: str, before: set[str], running: set[str]
    ) -> dict[str, str]:
        """The owners once it runs `images` in place of those `before`. `running` are all that pods have."""
        name = self.name(owners)
        replaced = self.replaced_images(owners) | dict.fromkeys(before, name)
        after = {one: owner for one, owner in owners.items() if one not in replaced.values()}
        for former in sorted({name, *replaced.values()}):
            left = sorted(one for one in running - {images} if replaced.get(one) == former)
            if left or former == self.plain_name:  # Or another template could take the plain name.
                after[former] = f"{self.digest}{PUSH_SEPARATOR}{PUSH_SEPARATOR.join(left)}"
        return after | {f"{before_any_push(name)}{PUSH_SEPARATOR}{images}": self.digest}


def before_any_push(version: str) -> str:
    return version.partition(PUSH_SEPARATOR)[0]


def digest_of(content: object) -> str:
    return xxhash.xxh64_hexdigest(msgspec.json.encode(content, order="sorted"))[:DIGEST_CHARACTERS]


def _without_nulls(part: object) -> object:
    if isinstance(part, dict):
        return {key: _without_nulls(value) for key, value in part.items() if value is not None}
    return list(map(_without_nulls, part)) if isinstance(part, list) else part


def _without(key: str, mapping: Mapping[str, str]) -> dict[str, str]:
    return {name: value for name, value in mapping.items() if name != key}
