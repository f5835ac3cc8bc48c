"""A version that was replaced just before an upgrade from 0.9.0 is not judged by an HA pair's copies."""

import numpy as np
import pytest
from msgspec.structs import replace

from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.gate import checkpoint
from galewatch.log.entries import Kind
from galewatch_compat import reopen
from tests.gate.deploys.test_versions import V1, V2, V3, after_bad_v3, hold
from tests.gate.pods import BAD, GOOD, Web
from tests.gate.upgrade.test_labels_after_an_upgrade import reopened


def scrape_by_a_pair(web, names, *values):
    for value in values:
        for gap_s in 12, 3:
            web.wait(gap_s)
            events = [web._event(name, value, 0) for name in names]
            which = [variant(Origin.SCRAPE, {}, scraper={"pod": name}) for name in names]
            rows = replace(web.index().rows(events, None, which), kinships=np.full(len(names), 7))
            web.append(Kind.EVENTS, pack_frame([rows]), len(events))


@pytest.mark.parametrize(
    ("values", "proposed"),
    [([GOOD] * 8, ("v3", "v2")), ([BAD] * 6 + [GOOD] * 2, None), ([GOOD] * 6 + [BAD] * 2, None)],
)
def test_5423_two_scrapes_by_a_pair_neither_clear_a_version_nor_condemn_it(monkeypatch, values, proposed):
    monkeypatch.setattr(reopen, "_FORMAT_OF_0_9_0", checkpoint.FORMAT)
    web = Web(3, V1)
    web.scrape(V1)
    hold(web)
    web.deploy("v2")
    web.update(V2, V1, version="v2")
    scrape_by_a_pair(web, V2, *values)
    web.deploy("v3")
    web.update(V3, V2, version="v3")
    web.wait(0.1)
    reopened(web)
    assert after_bad_v3(web, V3) == proposed
    web.scrape(bad=V3, times=70)
    assert proposed or "whether v2 was good" in web.pages["deploy cannot tell"].summary
