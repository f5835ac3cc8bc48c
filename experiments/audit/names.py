"""For `strict`: a twin with another threshold starts clear, and runs from the edit that declared it."""

import copy

from galewatch.check import conditions as c
from galewatch.check import log


def install(edits):
    steps = {e["replaces"]: e for e in edits if e["step"] != "refused"}

    def clear(x, position):
        for n in [n for n in x._unsettled if x._series.signal[n] == 2]:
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
                t, state = (
                    self.twin,
                    lambda x, n: x._unsettled[n].state if n in x._unsettled else c.State.CLEAR,
                )
                t._changes = m._changes + [
                    c.Change(p, n, state(m, n), state(t, n), c._NEVER)
                    for n in {*m._unsettled, *t._unsettled}
                    if state(m, n) != state(t, n)
                ]
                self.main, self.twin = t, None
            self.main.enter(epoch)
            # 5939889: a rename inherits, so only a twin with another threshold starts clear.
            if step == "twin":
                self.twin = copy.deepcopy(m, {id(m._series): m._series})
                clear(self.twin, p)
                self.twin._limits[2, 0] = steps.get(self.version + 1, steps[self.version])["above"]

    log.Conditions = Named
