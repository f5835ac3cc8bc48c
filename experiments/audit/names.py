"""For `strict`: a twin with another threshold runs from the edit that declared it.

It cannot fire before a whole run of its own. To tell what was failing before a deploy, it takes over the
bad samples of the rollback's condition twice: when it is declared, and when the rollback moves to it.
"""

import copy

from galewatch.check import conditions as c
from galewatch.check import log

ERROR_RATE = 2


def state(x, n):
    return x._unsettled[n].state if n in x._unsettled else c.State.CLEAR


def bad_run(series):
    return series.run * (series.says == c._BAD)


def bad_samples(x):
    """How many each error rate has, of those that have any."""
    for n, series in x._unsettled.items():
        whole = series.state in (c.State.FIRING, c.State.PRESUMED)
        count = c.IN_A_ROW if whole else series.carried + bad_run(series)
        if count and x._series.signal[n] == ERROR_RATE:
            yield n, count


def hand_down(old, twin, position):
    """To a rollback, unknown is as good as clear, so it stands for a clear series with a past."""
    for n, count in bad_samples(old):
        series = twin._unsettled.setdefault(n, c._Series())
        if series.state not in (c.State.FIRING, c.State.PRESUMED) and count > series.carried + bad_run(
            series
        ):
            series.carried, twin._harmless[n] = max(0, count - bad_run(series)), 0
            twin._move(position, n, c.State.PRESUMED if count >= c.IN_A_ROW else c.State.UNKNOWN, c._NEVER)


def install(edits):
    steps = {e["replaces"]: e for e in edits if e["step"] != "refused"}

    def clear(x, position):
        for n in [n for n in x._unsettled if x._series.signal[n] == ERROR_RATE]:
            x._move(position, n, c.State.CLEAR, c._NEVER)
            del x._unsettled[n]
            x._harmless[n] = c._ALL_BUT_BAD

    class Named:
        def __init__(self, series, epoch):
            self.main, self.twin, self.version = c.Conditions(series, epoch), None, 0

        def changes(self):
            return self.main.changes()

        def fold(self, stretch):
            for x in filter(None, (self.main, self.twin)):
                x.fold(stretch)

        def enter(self, epoch):
            self.version += 1
            step = steps.get(self.version, {}).get("step")
            m, p = self.main, epoch.position
            if step == "switch":
                t = self.twin
                hand_down(m, t, p)
                t._changes = m._changes + [
                    c.Change(p, n, state(m, n), state(t, n), c._NEVER)
                    for n in {*m._unsettled, *t._unsettled}
                    if state(m, n) != state(t, n)
                ]
                self.main, self.twin = t, None
            self.main.enter(epoch)
            # A rename inherits, so only a twin with another threshold starts clear.
            if step == "twin":
                self.twin = copy.deepcopy(m, {id(m._series): m._series})
                clear(self.twin, p)
                hand_down(m, self.twin, p)
                self.twin._limits[ERROR_RATE, 0] = steps.get(self.version + 1, steps[self.version])["above"]

    log.Conditions = Named
