"""Chaos with edits of the policy's structure, kills, wipes and rebuilds.

    python experiments/audit/structural.py DIR SEED SCALE DURATION same|strict|strict-nodrop

With `same` a twin has the same definition, and with `strict` another. `-nodrop` makes no refused edit.
"""

import asyncio
import copy
import itertools
import json
import shutil
import sys
import time
from pathlib import Path

from galewatch.chaos import faults, nemesis, orders, run
from galewatch.check.record import Reconfigured
from msgspec.structs import replace
from ruamel.yaml import YAML

from galewatch.cli.bench import run_until_signalled
from galewatch.cli.chaos import _announce


async def rebuild(blow):
    """All die. Three lose their beliefs and read the whole log. Then the two that remember return."""
    s, three = blow.stage, blow.with_others(2)
    late = s.others(three)
    with s.fault("stay down", late):
        with blow.recorded(s.machines, " ".join(three)):
            for n in s.machines:
                s.cluster.kill(n)
            for n in three:
                shutil.rmtree(s.data(n) / "replicas", ignore_errors=True)
                s.start(n)
            await s.cluster.ready(90)
        await asyncio.sleep(3)
        for n in late:
            s.start(n)


async def long_kill(blow):
    """Down across two or more edits."""
    with blow.recorded():
        await faults._restart_with(blow, lambda _: None, 22)


def current(p):
    return p["actions"]["rollback_deploy"]["when"][0]["condition"]


def switch(p, name):
    a = p["actions"]["rollback_deploy"]
    a["when"][0]["condition"] = name
    a["unless"][0]["failing_before_deploy"] = name


class Editor(orders.OnCall):
    async def run(self, end):
        self.n = itertools.count(1)
        await asyncio.sleep(20)
        for step in itertools.cycle(
            ["refused", "rename", "twin", "switch", "drop", "threshold", "rename", "inventory"]
        ):
            if time.time() + 20 > end:
                return
            if step == "refused" and "nodrop" in MODE:
                continue
            self._edits = iter(
                [
                    self._edit_inventory
                    if step == "inventory"
                    else lambda v, t, step=step: self.step(step, v, t)
                ]
            )
            await self._edit()
            await asyncio.sleep(3 if step == "refused" else self._random.uniform(6, 16))

    async def step(self, step, version, text):
        p, terms = YAML(typ="safe").load(text), self._terms
        C, now = p["conditions"], current(p)
        other = 0.1 if C[now]["fires"]["above"] == 0.05 else 0.05
        if step == "refused":
            for k in "drain_host", "undrain_host":
                del p["actions"][k]
            for k in "rollback_or_drain", "rack_budget", "fleet_budget", "last_host":
                del p["rules"][k]
            C[now]["fires"]["above"] = 50.0  # A replica that applied this edit would show it.
        elif step == "rename":
            name = f"errors_{next(self.n)}"
            C[name] = C.pop(now)
            switch(p, name)
        elif step == "twin":
            self.twin = f"twin_{next(self.n)}"
            C[self.twin] = copy.deepcopy(C[now])
            if "strict" in MODE:
                C[self.twin]["fires"]["above"] = other
        elif step == "switch":
            self.old = now
            switch(p, self.twin)
        elif step == "drop":
            del C[self.old]
        elif step == "threshold":
            C[now]["fires"]["above"] = other
        terms = replace(terms, error_rate=(C[current(p)]["fires"]["above"], 0.02))
        client, sent = self._observer.client, time.time()

        async def put(m):
            return (
                await client._call(
                    m, client._urls[m] / "policy" % {"replaces": version}, p, method="PUT", may_refuse=True
                )
            )[0]

        call = await self._observer.insist(put)
        ok = call.status == 200 or (
            call.status == 409 and step != "refused"
        )  # The only editor: 409 means that an earlier try went in.
        if ok:
            client.seen.append(Reconfigured(sent, call.returned, version, terms=terms))
            self._terms = terms
        with (DIR / "edits.jsonl").open("a") as f:
            print(
                json.dumps(
                    {
                        "step": step,
                        "replaces": version,
                        "sent": sent,
                        "answered": call.returned,
                        "status": call.status,
                        "above": terms.error_rate[0],
                    }
                ),
                file=f,
            )


if __name__ == "__main__":
    DIR, MODE = Path(sys.argv[1]), sys.argv[5]
    nemesis.KINDS.update({"rebuild": rebuild, "long kill": long_kill})
    nemesis._ALONE.add("rebuild")
    faults.MANY_MACHINES["rebuild"] = rebuild
    run.OnCall = Editor
    run_until_signalled(
        run.run_local(
            run.Plan(DIR, int(sys.argv[2]), float(sys.argv[3]), float(sys.argv[4]), 3.0, True, True),
            ["kill", "wipe", "roll back", "long kill", "kill process", "rebuild"],
            _announce,
        )
    )
