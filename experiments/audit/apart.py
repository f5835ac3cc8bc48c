"""Judges a record by the recorder's clock, and traces misses and wrong actions.

    python experiments/audit/apart.py DIR SEED SCALE DURATION [-w] [--names]

It skips the edits that were refused. `-w` prints 15 s windows, and `--names` models a twin, as in names.py.
"""

import collections as co
import json
import sys
from bisect import bisect_right
from pathlib import Path

import numpy as np
from galewatch.chaos.run import Plan
from galewatch.check import judge as J
from galewatch.check.api import Configure
from galewatch.check.log import Log
from galewatch.check.record import Batch, Fault, PagerCall, Record
from galewatch.check.scan import Deploy
from galewatch.fleet.script import Script


def lines(name):
    return (D / name).read_text().splitlines()


if __name__ == "__main__":
    D = Path(sys.argv[1])
    rec = Record.load(D)
    K = {}
    S = []
    edits = [json.loads(item) for item in lines("edits.jsonl")] if (D / "edits.jsonl").exists() else []
    refused = {e["replaces"]: e["answered"] for e in edits if e["step"] == "refused" and e["status"] == 400}
    if "--names" in sys.argv:
        import names

        names.install(edits)
    fold = Log._fold

    def f(self, page, c):
        S.append(page.samples)
        page.notes[:] = [
            (p, n)
            for p, n in page.notes
            if not (
                isinstance(n, Configure)
                and page.times[p - int(page.positions[0])] <= refused.get(n.replaces, 0) + 1
            )
        ]
        fold(self, page, c)

    Log._fold = f
    for name in "Log", "History", "Replay", "Outages", "read_stamps":
        setattr(J, name, (lambda key, real: lambda *a: K.setdefault(key, real(*a)))(name, getattr(J, name)))
    v = J.judge(rec, 3)
    log, h, rp, out, st = (K[k] for k in ("Log", "History", "Replay", "Outages", "read_stamps"))
    t0 = float((D / "t0").read_text()) if (D / "t0").exists() else min(b.scheduled for b in rec.all(Batch))
    st.sort()
    P = [s.position for s in st]
    ans = np.minimum.accumulate([s.answered for s in st][::-1])[::-1]

    def real(p):
        return ans[max(0, bisect_right(P, p) - 1)]  # the recorder's time of a position

    def T(p):
        return round(float(real(p) - t0), 1)

    print(
        "broken",
        v.broken,
        "| faults",
        sum(v.faults.values()),
        "required",
        len(v.required),
        "missed",
        len(v.missed),
        "escalated",
        sum(n.escalated for n in v.required),
        "wrong",
        len(v.wrong),
        "of",
        v.look_alikes,
        "events",
        v.events,
        v.outcomes,
    )
    for x in v.violations[:12]:
        print("  V", x.check, x.evidence[:260])
    print(
        "judged",
        {k: v.judged.get(k, 0) for k in ("NEED_DECIDED", "SLOT_CLOSES", "LOG_TIME")},
        "of stamps",
        len(st),
        "timing suspended from",
        out.log_time_right_until - t0,
    )
    print(
        f"log time: most ahead {max(s.time - s.answered for s in st):.3f}, "
        f"most behind {max(s.sent - s.time for s in st):.3f}"
    )
    print("outages", [(round(a - t0), round(b - t0)) for a, b in out._spans])
    print(
        "faults",
        [
            (f.kind, round(f.start - t0), round(f.end - t0), "".join(f.machines) or f.detail)
            for f in rec.all(Fault)
        ],
    )
    print(
        "edits",
        [(e["step"], round(e["answered"] - t0), e["status"], e["above"]) for e in edits]
        or [(T(e.position), e.terms.error_rate[0]) for e in log.epochs[1:]],
    )
    by = co.defaultdict(list)
    for d in h.decisions:
        by[d.about].append(d)
    W = co.defaultdict(lambda: co.defaultdict(list))

    def w(t):
        return W[int((t - t0) // 15) * 15]

    for s in st:
        w(s.answered)["a"].append(s.time - s.answered)
        w(s.answered)["b"].append(s.sent - s.time)
    lat = []
    for n in v.required:
        start = n.since if n.cause == "event" else real(n.position)
        if n.declined or not out.majority(start - (40 if n.cause == "hold_down" else 0), start + 15):
            continue
        item = (
            min((h.first_seen[d.number] for d in by[n.target] if d.position >= n.position), default=np.inf)
            - start
        )
        w(start)["l"].append(item)
        lat.append(item)
        if item > 15:
            print(
                "  LATE",
                n.kind,
                n.target,
                round(start - t0, 1),
                "stored",
                T(n.position),
                n.cause,
                round(item, 1),
            )
    print(
        "recorder's clock, with a majority: n=%d p50 %.2f p99 %.2f max %.2f, over 15 s: %d"  # noqa: UP031
        % (
            len(lat),
            *np.percentile(lat, [50, 99], method="nearest"),
            max(lat),
            sum(item > 15 for item in lat),
        )
    )
    if "-w" in sys.argv:
        sc = Script(
            Plan(D, int(sys.argv[2]), float(sys.argv[3]), float(sys.argv[4]), 3.0, True, True).workload
        )
        for i in sc.incidents:
            if i.answer == "act" and i.due_s < float(sys.argv[4]):
                w(t0 + i.due_s)["i"].append(
                    any(
                        -3 <= h.first_seen[d.number] - t0 - i.due_s <= 15
                        for d in by[sc.fleet.names[i.subject]]
                    )
                )
        print("from  ahead behind | required slowest | scripted incidents, decided in 15 s")
        for k in sorted(W):
            x = W[k]
            print(
                "%4d %6.2f %6.2f | %4d %6.2f | %4d %4d"  # noqa: UP031
                % (
                    k,
                    max(x["a"], default=0),
                    max(x["b"], default=0),
                    len(x["l"]),
                    max(x["l"], default=0),
                    len(x["i"]),
                    sum(x["i"]),
                )
            )
        print("pages", co.Counter(p.key.split()[0] for p in rec.all(PagerCall)))
    pos, ser, val = (np.concatenate([getattr(s, k) for s in S]) for k in ("position", "series", "value"))
    o = np.argsort(ser, kind="stable")
    pos, ser, val = pos[o], ser[o], val[o]

    def last(n, p):
        a, b = np.searchsorted(ser, np.array([n, n + 1], ser.dtype))
        e = a + np.searchsorted(pos[a:b], p)
        return pos[max(a, e - 3) : e], val[max(a, e - 3) : e]

    dep = co.defaultdict(list)
    for n in log.notices:
        if isinstance(n, Deploy):
            dep[n.subject.id].append(n)
    step = {
        log.configured_at[e["replaces"]]: e["step"]
        for e in edits
        if e["step"] != "refused" and e["replaces"] in log.configured_at
    }
    resets = [
        b.position
        for a, b in zip(log.epochs, log.epochs[1:], strict=False)
        if (
            step.get(b.position) in (("twin", "threshold") if "strict" in D.name else ("threshold",))
            if edits
            else a.terms.error_rate != b.terms.error_rate
        )
    ]
    memo = {}

    def listed(e):
        return (
            memo[e.position]
            if e.position in memo
            else memo.setdefault(e.position, log.series.within(e.fleet))
        )

    def before(s, p):
        """Was it failing before its deploy: by raw samples, and by those since the last redefinition?"""
        ds = [d for d in dep[s] if d.position <= p]
        if not ds or (len(ds) > 1 and ds[-1].ts - ds[-2].ts <= 900):
            return None
        d = ds[-1]
        e = log.epoch_at(d.position)
        lim = e.terms.error_rate[0]
        reset = max(
            [
                r
                for r in resets
                if r < d.position
                and not (step.get(r) == "twin" and not any(r < q < d.position for q in step))
            ],
            default=0,
        )
        runs = [last(n, d.position) for n in log.series.of_service(s) if listed(e)[n]]
        half = len(e.fleet.hosts_of.get(s, ())) / 2
        bad = [p for p, x in runs if len(x) == 3 and x.min() > lim]
        if len(bad) <= half:
            return None
        return (
            "had a whole run"
            if sum(p[0] > reset for p in bad) > half
            else "no run since " + step.get(reset, "threshold"),
            T(d.position),
            T(reset) if reset else None,
        )

    wrong = set(v.wrong)
    C = co.Counter()
    for d, a in h.acts.values():
        if d.number in h.requests:
            continue
        b = before(a.target, d.position) if a.kind == "rollback_deploy" else None
        if b or d.number in wrong:
            C[a.kind, "counted" if d.number in wrong else "not counted", b and b[0]] += 1
            if not b or b[0] == "had a whole run":
                print(
                    "  W",
                    d.number,
                    a.kind,
                    a.target,
                    T(d.position),
                    d.number in wrong,
                    b,
                    [s["replica"] for s in d.supporters],
                )
    print("acts on look-alikes", dict(C))
    for n in v.missed[:40]:
        print(
            "  M",
            n.kind,
            n.target,
            T(n.position),
            n.cause,
            "esc" * n.escalated,
            "declined" * n.declined,
            "outage" * n.disturbed,
            before(n.target, n.position) if n.kind == "rollback_deploy" else "",
            [(T(d.position), d.kind, d.outcome, d.rule) for d in by[n.target]][-4:],
        )
    print(
        "escalated",
        [
            (n.kind, T(n.position), "outage" * n.disturbed, "taken" * bool(n.decision))
            for n in v.required
            if n.escalated
        ][:30],
    )
    if (D / "clocks.jsonl").exists():
        L = [json.loads(item) for item in lines("clocks.jsonl")]
        now = {}
        R = co.Counter()
        for e in L:
            if "set" in e:
                now[e["set"]] = e
            elif e["t"] - now[e["saw"]]["t"] > 2.2:
                R[
                    now[e["saw"]]["offset"],
                    "seen" if abs(e["offset"] - now[e["saw"]]["offset"]) <= 2 else "NOT SEEN",
                    e["lib"],
                ] += 1
        print("fake clocks (offset, by Date header, processes with the library)", dict(R))
