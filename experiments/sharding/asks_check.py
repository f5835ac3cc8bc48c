"""Judges a run of `asks.py`. It shares only three constants with the protocol."""

from collections import Counter, defaultdict

from asks_protocol import FRESH, SILENT_AFTER, VOTE_LASTS


def check(w, log, told, calls, feeds, again, leftovers):
    """Each promise, from the raw log and from what clients and executors saw."""
    broken, feed, said = set(), feeds[0], defaultdict(list)
    for at, (time, kind, *args) in enumerate(log):
        said[(kind, args[0]) if kind in ("sample", "vote", "hold", "mute") else kind].append(
            (at, time, args[-1:])
        )
    acts = {
        row[3]: (row[0], seen, row[2], row[5])
        for seen, row in told
        if row[1] == "verdict" and row[4] == "act"
    }
    ended = {row[3]: (row[0], seen) for seen, row in told if row[1] == "end"}

    def last(key, at, default=None):
        return next(((p, time, v[0]) for p, time, v in reversed(said[key]) if p <= at), (0, 0, default))

    def compatible(t, at, ticket, shown):
        """Among actions as they were decided or, if `shown`, as they had been confirmed by then."""
        under = {
            a[2]
            for k, a in acts.items()
            if k < ticket and a[shown] <= at < ended.get(k, (1e9, 1e9))[shown] + shown
        }
        mutes = {one: [m for m in said["mute", one] if m[0] <= at and m[2][0]] for one in w.peers[t]}
        out = {one for one, ms in mutes.items() if shown and ms} | under
        out |= {u for u in mutes if (m := last(("mute", u), at))[2] and log[at][0] >= m[1] + SILENT_AFTER}
        faults = {
            "budget": len(under - {t}) >= last("limit", at, w.limit)[2],
            "conflict": w.rivals[t] & under,
        }
        return [
            name for name, is_so in (faults | {"keep": w.peers[t] and w.peers[t] <= out}).items() if is_so
        ]

    for _, _, at, _, t, ticket, outcome, by, prefix in feed:
        if outcome == "blocked" and not compatible(t, at, ticket, 1):
            broken.add("false blocked")
        if outcome == "act" and by == "agent":
            well = max((p for p, _, v in said["sample", t] if p <= at and not v[0]), default=0)
            since = next((p for p, _, v in said["sample", t] if well < p <= at), 1e9)
            voted, time, is_aye = last(("vote", t), at)
            broken |= {"inadmissible"} if since > at else set()
            broken |= (
                set() if is_aye and voted > since and log[at][0] - time <= VOTE_LASTS else {"unsupported"}
            )
            broken |= (
                set() if since <= prefix < at and log[at][0] - log[prefix + 1][0] <= FRESH else {"stale"}
            )
    for ticket, at, turn in [(k, a[0], k) for k, a in acts.items()] + [(k, at, (at, 0)) for k, at in calls]:
        t, by = acts[ticket][2:]
        broken |= set(compatible(t, at, turn, 0))
        broken |= {"after a stop"} if last("stop", at)[2] or last(("hold", t), at)[2] else set()
        broken |= {"inadmissible"} if by == "agent" and not last(("sample", t), at)[2] else set()
    results = {entry[3]: at for at, entry in enumerate(log) if entry[1] == "result"}
    served = {a[2] for a in acts.values() if log[a[0]][0] > w.calm_from}
    promises = {
        "once": len({k for k, _ in calls}) == len(calls)
        and all(ended.get(k, [0])[0] == results.get(k) for k, _ in calls),
        "sequence": [d[0] for d in feed] == list(range(1, len(feed) + 1))
        and sorted(feed, key=lambda d: d[2]) == feed,
        "one history": all(one == feed for one in feeds) and set(acts) <= {d[5] for d in feed},
        "layout": Counter(again) == Counter(row for _, row in told),
        "starved": served == set(w.all),
        "leak": not any(leftovers),
    }
    confirmed = {row[3]: log[seen][0] for seen, row in told if row[1] == "verdict"}
    counts = Counter(d[6] for d in feed) + Counter(turns=len(confirmed), calls=len(calls), entries=len(log))
    counts["held up by another turn"] = sum(d[1] > confirmed[d[5]] for d in feed)
    return broken | {name for name, is_kept in promises.items() if not is_kept}, counts
