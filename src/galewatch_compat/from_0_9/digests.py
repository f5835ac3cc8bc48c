"""Up to 0.9.0, a step's digest covered the bytes of all its rows, in their order."""

import xxhash

LAST_RULES = 9
"""The version of the rules of 0.9.0, as its marks name it."""


def earlier_digest_after(digest: str, index: int, rows: bytes) -> str:
    return xxhash.xxh3_64_hexdigest(b"%s %d %s" % (digest.encode(), index, rows))
