"""Pages about series that have fallen silent, or that can lead to no action for another reason."""

from collections import defaultdict
from collections.abc import Iterable

from galewatch.evidence.deploys.doubts.losses import Loss
from galewatch.gate.commons.paging.pages import Pages
from galewatch.gate.news import SilenceNews
from galewatch.gate.rulebook import series_pages
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.page_keys import PageKey, Source
from galewatch.gate.state.pages import PageRequest
from galewatch.policy.sites.names import at_site, key_at, split_entry

BLIND_SHARE = 0.1
"""A person is paged when more than this share of a signal's series at one site have gone silent."""


def page_for_silence(pages: Pages, controls: Controls, silence: SilenceNews, losses: Iterable[Loss]) -> None:
    """Replaces all such pages. `losses` are those of `silence.while_firing` that no rollback explains."""
    requests = defaultdict[Source, list[PageRequest]](list)
    # Shards meet the sites in different orders.
    for entry in sorted(silence.by_signal, key=lambda entry: entry if split_entry(entry)[1] else ""):
        (signal, site), (silent, heard) = split_entry(entry), silence.by_signal[entry]
        if silent > BLIND_SHARE * heard:
            summary = (
                f"{silent} of {heard} series of {signal}{at_site(site)} have stopped reporting,"
                " and support no action"
            )
            details = {"signal": signal} | ({"site": site} if site else {})
            key = PageKey("blind", detail=key_at(signal, site))
            requests[Source("series", signal)].append(PageRequest(key, summary, details))
    for topic, text, found in (
        ("lost", series_pages.LOST, sorted({(loss.signal, loss.subject) for loss in losses})),
        ("crowded", series_pages.CROWDED, silence.crowded),
        ("outlived", series_pages.OUTLIVED, silence.outlived),
        ("behind", series_pages.BEHIND, silence.behind),
        ("unheard", series_pages.UNHEARD, silence.unheard),
        ("held_up", series_pages.HELD_UP, silence.held_up),
    ):
        for signal, subject in found:
            summary = text.format(signal=signal, subject=subject)
            request = PageRequest(PageKey(topic, detail=signal), summary, {"target": subject})
            requests[Source("series", signal, subject)].append(request)
    for is_quiet, subject in silence.two_clusters:
        # The site's own cluster may say nothing until there is a fault.
        if not (is_quiet and controls.site(controls.site_of(subject)).match):
            summary = series_pages.TWO_CLUSTERS.format(subject=subject)
            request = PageRequest(PageKey("two_clusters"), summary, {"target": subject})
            requests[Source("series", target=subject)].append(request)
    for source in dict.fromkeys([*pages.sources("series"), *requests]):
        pages.give(source, requests.get(source, []))
