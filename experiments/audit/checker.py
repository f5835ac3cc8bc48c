"""Judges a record of recorder.py. Imports nothing of Galewatch.

python experiments/audit/checker.py RECORD [--doctor]
"""

import copy
import json
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate, pairwise
from pathlib import Path


def by_type(rows):
    of = defaultdict(list)
    for row in rows:
        of[row["type"]].append(row)
    return of


def excused(of, at, position):
    """Whether a later recovery said that this position might be lost."""
    return any(at < cut["at"] and position > cut["position"] for cut in of["cut"])


def saved(of):
    stored = {position: mark for page in of["final log"] for position, mark in page["marks"]}
    copies, sent, last = Counter(stored.values()), set(), {}
    for batch in of["batch"]:
        sent.update(batch["marks"])
        found = [stored.get(batch["first"] + n) for n in range(len(batch["marks"]))]
        whole = found == batch["marks"] and batch["count"] == batch["size"]
        if not whole and not excused(of, batch["at"], batch["first"]):
            yield "P1 lost or moved", (batch["producer"], batch["seq"], batch["first"])
        if any(copies[mark] > 1 for mark in batch["marks"]):
            yield "P1 stored twice", batch["first"]
        before = last.get(batch["producer"])
        if before and before["first"] >= batch["first"] and not excused(of, before["at"], before["first"]):
            yield "P1 reordered", batch["first"]
        last[batch["producer"]] = batch
    if strangers := copies.keys() - sent:
        yield "P1 never sent", len(strangers)
    if of["renamed"] and not of["cut"]:
        yield "P1 producer forgotten", of["renamed"][0]


def once(of):
    decisions = [row["decision"] for row in of["final decision"]]
    acts = {d["action"]["id"]: d["action"] for d in decisions if d["outcome"] == "act"}
    ran = [call for call in of["execute"] if call["status"] in (200, 202)]
    sent_to = {(call["id"], call["attempt"]): call["actuator"] for call in of["execute"]}
    voided = {(s["id"], s["attempt"]): s["at"] for s in reversed(of["settle"]) if s["state"] == "void"}
    for check, keys in {
        "P2 slot used twice": [d["slot"] for d in decisions],
        "P2 attempt sent twice": [(call["id"], call["attempt"]) for call in of["execute"]],
        "P2 action ran twice": [call["id"] for call in ran],
    }.items():
        yield from ((check, key) for key, count in Counter(keys).items() if count > 1)
    for call in of["execute"]:
        if call["attempt"] > 1 and voided.get((call["id"], call["attempt"] - 1), 1e99) > call["at"]:
            yield "P2 retried with no void", call
    for asked in of["settle"]:
        if sent_to.get((asked["id"], asked["attempt"]), asked["actuator"]) != asked["actuator"]:
            yield "P2 settled at another actuator", asked
    newest = {}
    for call in ran:
        act, before = acts.get(call["id"], {}), newest.get(call["target"])
        decided = (act.get("kind"), act.get("target")) == (call["kind"], call["target"])
        lost = any(call["at"] < cut["at"] for cut in of["cut"])
        if not decided and not lost and call["at"] < of["end"][0]["at"]:
            yield "P2 ran with no decision", call
        if before and before["fence"] >= call["fence"]:
            yield "P2 fence did not rise", call
        if before and before["id"] in acts and before["kind"] == call["kind"] != "rollback_deploy":
            removals = (row["time"] for row in of["removed"] if row["target"] == call["target"])
            if not any(before["fence"] <= 1000 * time <= call["fence"] for time in removals):
                yield "P2 done again under a new id", (before, call)
        newest[call["target"]] = call
        for ban in of["ban"]:
            if ban["start"] < call["at"] < ban["end"] and ban["actuator"] in (None, call["actuator"]):
                yield "P2 ran when or where it must not", (ban["why"], call)


def fresh(of):
    times = {position: time for page in of["final log"] for position, _, time in page["lines"]}
    for d in (row["decision"] for row in of["final decision"]):
        if d["position"] - 1 - d["prefix"] > 500 and d["time"] - times[d["prefix"] + 1] > 2:
            yield "P3 stale", d["number"]


def one_history(of):
    lines = {position: digest for page in of["final log"] for position, digest, _ in page["lines"]}
    decisions = {row["decision"]["number"]: row["digest"] for row in of["final decision"]}
    positions = [row["decision"]["position"] for row in of["final decision"]]
    if list(decisions) != list(range(1, len(positions) + 1)) or positions != sorted(positions):
        yield "P4 decisions out of order", ""
    for read in of["log"]:
        for position, digest in read["lines"]:
            if lines.get(position) != digest and not excused(of, read["at"], position):
                yield "P4 log differs", (read["machine"], position)
    for read in of["decisions"]:
        for number, position, digest in read["seen"]:
            if decisions.get(number) != digest and not excused(of, read["at"], position):
                yield "P4 decision differs", (read["machine"], number)
    heads = [(b, b["first"] + b["count"] - 1) for b in of["batch"]] + [(h, h["head"]) for h in of["head"]]
    heads += [(r, r["start"] + len(r["lines"]) - 1) for r in of["log"] if 0 < len(r["lines"]) < 5]
    counts = [(r, r["after"] + len(r["seen"])) for r in of["decisions"] if 0 < len(r["seen"]) < 100]
    for start, end in pairwise([0, *(cut["at"] for cut in of["cut"]), 1e99]):
        for check, reads in ("P4 log went back", heads), ("P4 decisions went back", counts):
            reads = sorted((x for x in reads if start < x[0]["at"] < end), key=lambda x: x[0]["at"])
            times, most = [r["at"] for r, _ in reads], [0, *accumulate((n for _, n in reads), max)]
            for read, reached in reads:
                if reached < most[bisect_left(times, read["sent"])]:
                    yield check, (read.get("machine"), read["at"], reached)


def live(of):
    drained = {c["target"] for c in of["execute"] if c["status"] in (200, 202) and c["kind"] == "drain_host"}
    for incident in of["incident"]:
        if not incident["heals"] and incident["target"] not in drained:
            yield "P5 never drained", incident
    yield from (("P5 server error", row) for row in of["refusal"] if row["status"] >= 500)


def under_faults(of):
    """Only for a record that lists its faults. One that takes three machines excuses slowness."""
    if not of["fault"]:
        return
    outages = [fault for fault in of["fault"] if len(fault["machines"]) > 2]

    def longest_with_majority(start, end):
        edges = [(o["start"], o["end"]) for o in outages if o["start"] < end and start < o["end"]]
        return max(b[0] - a[1] for a, b in pairwise([(start, start), *sorted(edges), (end, end)]))

    for d in (row["decision"] for row in of["final decision"]):
        if longest_with_majority(d["opened"], d["time"]) > 15:
            yield "P5 slot over 15 s", d["number"]
    for before, after in pairwise(of["batch"]):
        if longest_with_majority(before["at"], after["at"]) > 15:
            yield "P5 no acknowledgement for 15 s", before["at"]
    answers = [(r["machine"], r["sent"], r["at"]) for r in of["head"] + of["log"] + of["decisions"]]
    answers += [batch["tries"][-1][:3] for batch in of["batch"]]
    for fault in (fault for fault in of["fault"] if fault.get("cut_off")):
        start, end = fault["cut_off"]
        for machine, sent, at in answers:
            if machine in fault["machines"] and start < sent and at < end:
                yield "P5 a minority answered", (machine, sent)
    for fault in of["fault"]:
        for machine in fault["machines"]:
            if not any(name == machine and 0 < sent - fault["end"] < 60 for name, sent, _ in answers):
                yield "P6 not back in 60 s", (machine, fault)


def judge(rows):
    of, broken = by_type(rows), defaultdict(list)
    for promise in saved, once, fresh, one_history, live, under_faults:
        for check, evidence in promise(of):
            broken[check].append(evidence)
    return broken


def report(rows):
    of, broken = by_type(rows), judge(rows)
    gap = max(b["at"] - a["at"] for a, b in pairwise(of["batch"]))
    slot = max(row["decision"]["time"] - row["decision"]["opened"] for row in of["final decision"])
    print({kind: len(of[kind]) for kind in ("batch", "head", "log", "final decision", "execute", "settle")})
    print(f"longest wait for an acknowledgement {gap:.1f} s, longest slot {slot:.1f} s")
    print("pages", dict(Counter(" ".join(page["key"].split()[:2])[:30] for page in of["page"])))
    for check, evidence in broken.items():
        print("BROKEN", check, len(evidence), evidence[:2])
    return not broken


def doctor(rows):
    """Plants one fault at a time in a clean record with no recovery. Each must be caught."""

    def last(of, kind, field):
        return [row for row in of[kind] if row[field]][-1]

    def last_short_read(of):
        """A full page does not say where the decisions end."""
        return [read for read in of["decisions"] if 0 < len(read["seen"]) < 100][-1]

    def again(of, **changes):
        """Repeats the last call that ran before the decisions were read back."""
        ran = [call for call in of["execute"] if call["status"] < 300 and call["at"] < of["end"][0]["at"]]
        of["execute"].append(ran[-1] | {"status": 200, "at": 1} | changes)

    def fault(of, **fields):
        of["fault"].append({"type": "fault", "start": 0, "end": 0, "machines": []} | fields)

    ban = {"type": "ban", "start": 0, "end": 1e99, "actuator": None, "why": ""}
    plants = {
        "P1 lost or moved": lambda of: last(of, "final log", "marks")["marks"].pop(),
        "P1 stored twice": lambda of: of["final log"][0]["marks"].append([0, of["batch"][0]["marks"][0]]),
        "P1 reordered": lambda of: of["batch"].reverse(),
        "P1 never sent": lambda of: of["batch"].pop(),
        "P2 slot used twice": lambda of: of["final decision"].append(of["final decision"][0]),
        "P2 attempt sent twice": again,
        "P2 action ran twice": lambda of: again(of, attempt=2),
        "P2 retried with no void": lambda of: again(of, attempt=9),
        "P2 settled at another actuator": lambda of: last(of, "settle", "id").update(actuator="other"),
        "P2 ran with no decision": lambda of: again(of, id="other"),
        "P2 fence did not rise": lambda of: again(of, fence=0),
        "P2 done again under a new id": lambda of: again(of, id="other"),
        "P2 ran when or where it must not": lambda of: of["ban"].append(ban),
        "P3 stale": lambda of: of["final decision"][0]["decision"].update(position=10**9, time=1e99),
        "P4 decisions out of order": lambda of: of["final decision"].pop(0),
        "P4 log differs": lambda of: last(of, "log", "lines")["lines"][0].__setitem__(1, ""),
        "P4 decision differs": lambda of: last(of, "decisions", "seen")["seen"][0].__setitem__(2, ""),
        "P4 log went back": lambda of: of["head"][-1].update(head=1),
        "P4 decisions went back": lambda of: last_short_read(of).update(after=-999),
        "P5 never drained": lambda of: of["incident"].append({"type": "incident", "target": "", "heals": 0}),
        "P5 slot over 15 s": lambda of: (fault(of), of["final decision"][0]["decision"].update(opened=0)),
        "P5 no acknowledgement for 15 s": lambda of: (fault(of), of["batch"][0].update(at=1)),
        "P5 a minority answered": lambda of: fault(of, machines=["n1"], cut_off=[0, 1e99]),
        "P6 not back in 60 s": lambda of: fault(of, machines=["n1"]),
    }
    assert not judge(rows)
    for check, plant in plants.items():
        of = by_type(copy.deepcopy(rows))
        plant(of)
        assert check in judge([row for kind in of.values() for row in kind]), check
    print(f"caught all {len(plants)} planted faults")
    return True


if __name__ == "__main__":
    record = [json.loads(line) for line in Path(sys.argv[1]).read_text().splitlines()]
    sys.exit(not (doctor if "--doctor" in sys.argv else report)(record))
