"""The two names of a site's subject: the site's own, such as `node-1`, and the whole id, `east/node-1`.

Invariant: once a site has been set, every id that begins with its prefix is that site's, for ever. All other
ids belong to the site with no name, which is the empty string here, and whose prefix is empty too.
"""

from collections.abc import Container

UNNAMED = ""
SITES_MAX = 1000


def prefix_of(site: str) -> str:
    return f"{site}/" if site else ""


def site_of(whole_id: str, named_sites: Container[str]) -> str:
    first, slash, _ = whole_id.partition("/")
    return first if slash and first in named_sites else UNNAMED


def key_at(key: str, site: str) -> str:
    """Returns the key of a page or a queue that each site has for itself."""
    return f"{key} {site}" if site else key


def entry_at(name: str, site: str) -> str:
    """Returns the key of a site's own entry for a signal or a condition, whose name may hold anything."""
    return f"{name}\0{site}" if site else name


def split_entry(key: str) -> tuple[str, str]:
    name, _, site = key.partition("\0")
    return name, site


def in_words(site: str) -> str:
    return f"the site {site}" if site else "the site with no name"


def at_site(site: str) -> str:
    """Returns the words that place something in a sentence. The site with no name needs none."""
    return f" at {site}" if site else ""
