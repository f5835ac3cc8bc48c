"""The rival in which shards put their asks in the log: its arbiter and its partitions. `asks.py` runs them.

Time is in ticks. `w` is the run's world: its targets, each one's partition, `rivals` that exclude it and
`peers` of which one must stay in service, the budget, and the planted bug. `t` is a target and `s` its state.
A partition writes *rows*, which count once two zones' marks agree on them. Each confirmed ask gets a *turn*.
"""

from itertools import takewhile
from types import SimpleNamespace

FRESH, VOTE_LASTS, SILENT_AFTER = 6, 12, 12


class Arbiter:
    """A pure function of the log. It also numbers the decisions, as their turns are settled in order."""

    def __init__(self, w):
        self.at, self.limit, self.stop = 0, w.limit, False
        self.through, self.dated, self.standing = [0] * w.parts, [0] * w.parts, [{} for _ in range(w.parts)]
        self.held, self.queue, self.mute, self.turns, self.feed, self.told = {}, {}, {}, {}, [], []

    def step(self, w, entry):
        self.at += 1
        (self.now, kind, *args), out = entry, []
        if kind == "mark":
            rows = [row for part, section in args[1] for row in self.confirm(w, args[0], part, section)]
            for row in sorted(rows, key=lambda row: row[1] == "ask" and w.bug != "row_order"):  # Facts first.
                self.told.append((self.at, row))
                self.hear(w, row, out)
        elif kind in ("stop", "limit"):
            setattr(self, kind, args[0])
        elif kind == "request":
            self.turn(w, args[0], True, "person", out)
        elif kind == "claim":
            out.append(("claim", args[0], args[1], self.rule(w, args[0], in_turn=False)))
        for t, is_woken in self.queue.items() if kind == "tick" and self.now % 2 else ():
            if not is_woken and self.rule(w, t, in_turn=True) == "grant":
                self.queue[t] = True
                out.append(("wake", t))
        return out

    def confirm(self, w, zone, part, section):
        done, standing = self.through[part], self.standing[part]
        standing[zone] = max(section, standing.get(zone, section), key=lambda one: one[0])
        for other, theirs in standing.items() if section[0] > done else ():
            upto, dated = min(section[:2], theirs[:2])
            if upto > done and (other != zone or w.bug == "one_mark"):
                one, two = ([row for row in s[2] if done < row[0] <= upto] for s in (section, theirs))
                if one == two:
                    self.through[part], self.dated[part] = upto, dated
                    return one
        return []

    def hear(self, w, row, out):
        _, kind, t, *args = row
        if kind == "ask":
            self.turn(w, t, args[0], "agent", out)
        elif kind == "verdict" and args[0] in self.turns:
            self.turns[args[0]] = row
            if args[1] == "act":
                self.held[args[0]] = t, True
            elif w.bug != "no_release":
                self.held.pop(args[0], None)
            while self.turns and (first := next(iter(self.turns.values()))):
                if self.turns.pop(first[3])[4]:
                    self.feed.append((len(self.feed) + 1, self.now, *first))
        elif kind == "end" or (kind == "claimed" and w.bug == "early_release"):
            self.held.pop(args[0], None)
        elif kind == "leave":
            self.queue.pop(t, None)
        elif kind == "mute":  # The time from which the host will count as silent, if any.
            self.mute[t] = args[0]

    def turn(self, w, t, wants_room, by, out):
        ticket = self.at, len(out)
        ruling = self.rule(w, t, in_turn=by == "agent") if wants_room else None
        self.turns[ticket] = None
        if ruling == "grant":
            self.held[ticket] = t, False
        elif ruling and by == "agent":
            self.queue[t] = False
        out.append(("turn", t, ticket, ruling, by))

    def rule(self, w, t, in_turn):
        """`blocked` rests on confirmed facts alone, and `grant` assumes the worst of all that is in doubt."""
        silent = {one for one, since in self.mute.items() if since and since <= self.now}
        if not self.fits(
            w, t, {one for one, is_firm in self.held.values() if is_firm or w.bug == "phantom"}, silent
        ):
            return "blocked"
        older = takewhile(t.__ne__, self.queue if in_turn and w.bug != "no_place" else ())
        takers = {one for one, _ in self.held.values()} | {
            one for one in older if self.fits(w, one, set(), silent)
        }
        if w.bug != "no_lease":
            silent |= {one for one in w.peers[t] if self.now >= self.dated[w.part[one]] + SILENT_AFTER}
        return "grant" if self.fits(w, t, takers, silent) else "wait"

    def fits(self, w, t, takers, silent):
        is_last = w.peers[t] and w.peers[t] <= takers | silent
        return len(takers - {t}) < self.limit and not w.rivals[t] & takers and not is_last


class Partition:
    """Some targets' evidence, votes and actions. It follows the log and its own zone's rulings."""

    def __init__(self, w, number):
        self.at, self.stop, self.report, self.rows = 0, False, (0, 0), []
        blank = {
            "since": 0,
            "vote": None,
            "hold": False,
            "act": None,
            "claimed": False,
            "asked": False,
            "parked": False,
        }
        self.targets = {
            t: SimpleNamespace(**blank, queued=False, said=None) for t in w.all if w.part[t] == number
        }

    def step(self, w, at, entry, rulings):
        self.at, (self.now, kind, *args) = at, entry
        if kind in ("stop", "report"):
            setattr(self, kind, args[0])
        elif kind in ("sample", "vote", "hold", "mute", "result") and (s := self.targets.get(t := args[0])):
            if kind == "sample":
                s.since = (s.since or at) if args[1] else 0
            elif kind == "vote":
                s.vote = at, self.now, args[1]
            elif kind == "hold":
                s.hold = args[1]
            elif kind == "mute":
                self.put("mute", t, self.now + SILENT_AFTER if args[1] else None)
            elif s.claimed and s.act[0] == args[1]:
                self.end(t, s)
        for name, t, *rest in rulings:
            if s := self.targets.get(t):
                getattr(self, name)(w, s, t, *rest)
        if rulings or kind in ("stop", "report") or (args and args[0] in self.targets):
            self.review(w)

    def review(self, w):
        for t, s in self.targets.items():
            is_held = s.hold or (self.stop and w.bug != "deaf_to_stop")
            if s.act and not s.claimed and (is_held or not (s.since or s.act[1] == "person")):
                self.end(t, s)
            may_leave, s.said = s.queued and (not s.asked or w.bug == "leave_in_flight"), s.since and s.said
            if may_leave and (not s.since or s.act or is_held or s.said == "no_action"):
                s.queued = s.parked = False
                self.put("leave", t)
            if not s.asked and (due := self.due(s)) and due != s.said and not (s.parked and due == "act"):
                s.asked = True
                self.put("ask", t, due == "act")

    def due(self, s):
        if not s.since or s.act or s.hold or self.stop or not s.vote or s.vote[0] < s.since:
            return None
        if self.now - s.vote[1] > VOTE_LASTS or self.report[0] < s.since or self.now - self.report[1] > FRESH:
            return None
        return "act" if s.vote[2] else "no_action"

    def turn(self, w, s, t, ticket, ruling, by):
        outcome = self.due(s)
        if by == "person":
            outcome = None if s.act or s.hold or self.stop else "act"
        else:
            s.asked, s.parked = False, ruling in ("blocked", "wait") or (s.parked and not ruling)
            s.queued |= s.parked
            outcome = "act" if w.bug == "no_recheck" and ruling == "grant" and not s.act else outcome
        if outcome == "act" and ruling != "grant":
            outcome = "blocked" if ruling == "blocked" else None
        if by == "agent" and outcome:
            outcome, s.said = None if outcome == s.said else outcome, None if outcome == "act" else outcome
        if outcome == "act":
            s.act = ticket, by
        self.put("verdict", t, ticket, outcome, by, self.report[0])

    def wake(self, w, s, t):
        s.parked = False

    def claim(self, w, s, t, ticket, ruling):
        """After `wait` the executor tries again."""
        if s.act and s.act[0] == ticket and not s.claimed and ruling != "wait":
            s.claimed = ruling == "grant"
            if s.claimed:
                self.put("claimed", t, ticket)
            else:
                self.end(t, s)

    def end(self, t, s):
        self.put("end", t, s.act[0])
        s.act, s.claimed, s.vote = None, False, None

    def put(self, *row):
        self.rows.append((self.at, *row))
