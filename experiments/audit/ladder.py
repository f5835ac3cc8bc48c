"""Record a ladder, holds and stops on five local machines that fail, and judge the record.

    python experiments/audit/ladder.py FOLDER FIRST_PORT SEED SECONDS

It imports nothing of Galewatch. With only FOLDER, it judges that record again.
"""

import http.client
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

GALEWATCH = str(Path(sys.executable).with_name("galewatch"))
HOSTS = [f"h{number}" for number in range(300)]
STEPS = ["restart", "reboot"]
POLICY = """
format: 1
signals:
  unit_failed: {of: host}
conditions:
  down: {signal: unit_failed, fires: {above: 0.5}, clears: {below: 0.5}}
actions:
  restart:
    target: host
    when: [{condition: down, is: firing}]
    params: {unit: {label: name}}
    stays_in_service: true
    settles_s: 5
  reboot:
    target: host
    when: [{condition: down, is: firing}]
    after: restart
    stays_in_service: true
    settles_s: 5
rules:
  rest: {type: hold_down, seconds: 1}
"""


def steps_to_cure(host):
    """Three means that nothing cures it."""
    return 1 + int(host[1:]) % 3


class Run:
    def __init__(self, folder, port, seed, seconds):
        self.folder, self.port, self.seed, self.seconds = folder, port, seed, seconds
        self.rows, self.processes, self.sick, self.over = [], {}, set(), threading.Event()
        self.client = {}

    def note(self, what, **fields):
        self.rows.append({"is": what, "at": time.time(), **fields})

    def call(self, path, body=None, machine=None):
        """Gives the body of a 200, False for a refusal, and None if the outcome is unknown."""
        urls = self.client["urls"]
        address = urls[machine or random.choice(list(urls))].removeprefix("http://")
        link = http.client.HTTPConnection(address, timeout=20 if self.over.is_set() else 2.5)
        try:
            headers = {"Authorization": f"Bearer {self.client['token']}"}
            link.request("GET" if body is None else "POST", path, body, headers)
            answer = link.getresponse()
            text = answer.read().decode()
        except (OSError, http.client.HTTPException):
            return None
        finally:
            link.close()
        if answer.status == 200:
            return text
        self.note("refused", path=path, status=answer.status, text=text)
        return None if answer.status == 503 else False

    def insist(self, path, body=None, machine=None):
        deadline = time.time() + 120
        while (text := self.call(path, body, machine)) is None and time.time() < deadline:
            time.sleep(0.05)
        assert isinstance(text, str), f"{path} was refused or never answered"
        return text

    def start(self, name):
        words = ["node", "cluster", name]
        if name == "runner":
            words = f"runner runner.json --listen 127.0.0.1:{self.port} --data run --password-file pw".split()
        with (self.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [GALEWATCH, *words], cwd=self.folder, stdout=log, stderr=log, start_new_session=True
            )

    def family(self, pid):
        found = [pid]
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            with suppress(OSError):
                for child in children.read_text().split():
                    found += self.family(int(child))
        return found

    def send_signal(self, name, number):
        pid = self.processes[name].pid
        for one in [pid] if name == "runner" else self.family(pid):
            with suppress(ProcessLookupError):
                os.kill(one, number)
        if number == signal.SIGKILL:
            self.processes.pop(name).wait()

    def commands(self):
        return [line.split() for line in (self.folder / "ran").read_text().splitlines()]

    def produce(self, part):
        for seq in itertools.count(1):
            ran, events = Counter(one[2] for one in self.commands()), []
            for host, unit in itertools.product(HOSTS[part::4], ["app", "other"]):
                is_down = unit == "app" and host in self.sick
                is_down = is_down and (steps_to_cure(host) == 3 or ran[host] < steps_to_cure(host))
                event = {"ts": round(time.time(), 3), "host": host, "signal": "unit_failed"}
                events.append(event | {"value": int(is_down), "labels": {"name": unit}})
            request = f"/v1/events?producer=p{part}&seq={seq}", "\n".join(map(json.dumps, events))
            sent = time.time()
            first = json.loads(self.insist(*request))["first"]
            self.note("ack", sent=sent, first=first, top=first + len(events) - 1, events=events)
            if seq % 5 == 0:
                self.note("resent", first=first, again=json.loads(self.insist(*request))["first"])
            if self.over.wait(0.6):
                return

    def read(self, machine):
        after = 0
        while not self.over.wait(0.05):
            sent = time.time()
            if text := self.call("/v1/head", machine=machine):
                top = json.loads(text)["position"]
                self.note("head", sent=sent, top=top)
                if text := self.call(f"/v1/log?from={max(1, top - 3)}&limit=4", machine=machine):
                    self.note("tail", lines=lines(text))
            sent = time.time()
            if isinstance(text := self.call(f"/v1/decisions?after={after}", machine=machine), str):
                top = after + len(found := lines(text))
                self.note("decisions", sent=sent, top=top, lines=found)
                after = max(0, top - 2)

    def sicken(self, host):
        if int(host[1:]) % 5 == 0:
            sent = time.time()
            self.insist("/v1/hold", json.dumps({"select": [f"id={host}"], "expires_s": 15, "key": host}))
            self.note("hold", host=host, until=sent + 15)
        self.sick.add(host)
        self.note("sick", host=host)

    def stop_and_resume(self):
        for turn in range(int(self.seconds // 45)):
            time.sleep(25)
            self.insist("/v1/stop", json.dumps({"key": f"stop{turn}"}))
            first = json.loads(self.insist("/v1/head"))["position"]
            time.sleep(5)
            last = json.loads(self.insist("/v1/head"))["position"]
            self.note("stop", first=first, last=last)
            self.insist("/v1/resume", json.dumps({"key": f"resume{turn}", "prefix": last}))

    def harm(self):
        chance, end, machines = (
            random.Random(self.seed),
            time.time() + self.seconds,
            list(self.client["urls"]),
        )
        faults = [("kill", 1), ("kill", 2), ("kill", 5), ("pause", 1), ("pause", 2), ("wipe", 1)]
        faults += [("runner", 0), ("process", 1)] * 2
        chance.shuffle(faults)
        for kind, count in itertools.takewhile(lambda _: time.time() < end, itertools.cycle(faults)):
            names = chance.sample(machines, count) or ["runner"]
            self.note("fault", kind=f"{kind} {count}", names=names)
            if kind == "process":
                os.kill(chance.choice(self.family(self.processes[names[0]].pid)[1:]), signal.SIGKILL)
                names = []
            for name in names:
                self.send_signal(name, signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
            time.sleep(chance.uniform(1, 6))
            for name in names:
                if kind == "wipe":
                    shutil.rmtree(self.folder / "cluster/data" / name)
                if kind == "pause":
                    self.send_signal(name, signal.SIGCONT)
                else:
                    self.start(name)
            self.await_ready()
            time.sleep(2)

    def await_ready(self):
        for machine in self.client["urls"]:
            self.insist("/v1/ready", machine=machine)

    def prepare(self):
        self.folder.mkdir()
        inventory = {
            "hosts": [{"id": host, "rack": f"r{index % 20}"} for index, host in enumerate(HOSTS)],
            "tenants": [{"id": "t"}],
            "services": [
                {"id": f"s{n}", "group": f"g{n}", "tenant": "t", "hosts": HOSTS[n::30], "version": "v1"}
                for n in range(30)
            ],
        }
        argv = ["/bin/sh", "act.sh", "{id}", "{kind}", "{target}"]
        commands = {"restart": {"argv": [*argv, "{params.unit}"]}, "reboot": {"argv": [*argv, "app"]}}
        files = {"policy.yaml": POLICY, "inventory.json": json.dumps(inventory), "pw": "a" * 32, "ran": ""}
        files["runner.json"] = json.dumps({"commands": commands})
        files["act.sh"] = 'echo "$@" $(date +%s.%N) >> ran; sleep 1'
        for name, text in files.items():
            (self.folder / name).write_text(text)
        words = f"init cluster --nodes 5 --inventory inventory.json --policy policy.yaml --seed {self.seed}"
        words += f" --base-port {self.port + 10} --actuator http://:{files['pw']}@127.0.0.1:{self.port}"
        subprocess.run([GALEWATCH, *words.split()], cwd=self.folder, check=True)
        self.client = json.loads((self.folder / "cluster/client.json").read_text())

    def collect(self):
        head, log = json.loads(self.insist("/v1/head"))["position"], []
        while len(log) < head:
            log += lines(self.insist(f"/v1/log?from={len(log) + 1}&limit=20000"))
        ran, decisions = self.commands(), lines(self.insist("/v1/decisions?after=0&limit=100000"))
        ids = [one["action"]["id"] for one in decisions if one["outcome"] == "act"]
        actions = {one: json.loads(self.insist(f"/v1/actions/{one}")) for one in ids}
        self.note("end", log=log, decisions=decisions, actions=actions, ran=ran)

    def record(self):
        self.prepare()
        threading.excepthook = lambda failure: self.note("refused", status=0, text=str(failure.exc_value))
        try:
            for name in ["runner", *self.client["urls"]]:
                self.start(name)
            self.await_ready()
            jobs = [(0, self.produce, [part]) for part in range(4)] + [(0, self.stop_and_resume, [])]
            jobs += [(0, self.read, [machine]) for machine in self.client["urls"]]
            jobs += [(self.seconds * n / len(HOSTS), self.sicken, [host]) for n, host in enumerate(HOSTS)]
            threads = [threading.Timer(*job) for job in jobs]
            for thread in threads:
                thread.daemon = True
                thread.start()
            self.harm()
            time.sleep(45)
            self.over.set()
            for thread in threads:
                thread.join()
            self.collect()
        finally:
            for name in list(self.processes):
                self.send_signal(name, signal.SIGKILL)
            (self.folder / "record.json").write_text(json.dumps(self.rows))


def lines(text):
    return [json.loads(line) for line in text.splitlines()]


def judge_history(of):
    """Yields each check's name, whether it held, and its case."""
    log, decisions = of["end"][0]["log"], of["end"][0]["decisions"]
    for row in of["ack"]:
        stored = [one.get("event") for one in log[row["first"] - 1 : row["top"]]]
        yield "P1 a batch is where it was acknowledged", stored == row["events"], row["first"]
    extra = sum(one["type"] == "event" for one in log) - sum(len(r["events"]) for r in of["ack"])
    yield "P1 nothing is stored twice", extra == 0, extra
    for row in of["resent"]:
        yield "P1 a resent batch gets its first answer", row["first"] == row["again"], row
    for what, whole, key in [("tail", log, "position"), ("decisions", decisions, "number")]:
        for one in (one for row in of[what] for one in row["lines"]):
            yield f"P4 the same at each {key}", [one] == whole[one[key] - 1 : one[key]], one
    for what, rows in [("log", of["ack"] + of["head"]), ("decisions", of["decisions"])]:
        answered, seen = sorted(rows, key=lambda row: -row["at"]), 0
        for row in sorted(rows, key=lambda row: row["sent"]):
            while answered[-1]["at"] < row["sent"]:
                seen = max(seen, answered.pop()["top"])
            had = row["first"] - 1 if "first" in row else row["top"]
            yield f"P4 never backwards: {what}", had >= seen, (row["at"], had, seen)
    for row in of["refused"]:
        yield "only 503 refuses", row["status"] == 503, row


def judge_actions(of):
    end, taken = of["end"][0], defaultdict(list)
    actions, runs = end["actions"], Counter(one[0] for one in end["ran"])
    decided = {one["action"]["id"]: one for one in end["decisions"] if one["outcome"] == "act"}
    onset = {row["host"]: row["at"] for row in of["sick"]}
    for action, kind, host, unit, at in end["ran"]:
        taken[host].append((kind, float(at), action))
        yield "P2 a command runs once", runs[action] == 1, action
        order = decided[action]["action"]
        is_right = (order["kind"], order["target"], unit) == (kind, host, "app") and float(at) > onset[host]
        yield "a command was decided and needed", is_right, action
    for action, state in actions.items():
        if state["state"] in ("done", "cancelled"):
            yield "an action's state is true", runs[action] == (state["state"] == "done"), state
        for at in (state.get("claimed_position") or 0, decided[action]["position"]):
            yield "P2 nothing in a stop", not any(s["first"] < at <= s["last"] for s in of["stop"]), state
    for row in of["hold"]:
        yield "P2 nothing in a hold", all(at >= row["until"] for _, at, _ in taken[row["host"]]), row
    halted = {decided[a]["action"]["target"] for a in actions if actions[a]["state"] in ("unknown", "failed")}
    for host in HOSTS:
        kinds = [kind for kind, _, _ in taken[host]]
        yield "steps run once, in order", kinds == STEPS[: len(kinds)], (host, taken[host])
        if kinds == STEPS:
            first = actions[taken[host][0][2]]
            yield "a second step follows did_not_help", first["outcome"] == "did_not_help", first
        if host not in halted:
            yield "a ladder goes as far as needed", kinds == STEPS[: steps_to_cure(host)], (host, taken[host])


def judge(of):
    counts, broken = Counter(), defaultdict(list)
    for name, held, case in itertools.chain(judge_history(of), judge_actions(of)):
        counts[name] += 1
        if not held:
            broken[name].append(case)
    return counts, broken


def plant(of):
    """Spoils the record in one more way at each step, and yields the check that must notice."""
    end = of["end"][0]
    end["log"][of["ack"][9]["first"]]["event"]["value"] = 7
    yield "P1 a batch is where it was acknowledged"
    end["ran"].append(end["ran"][0])
    yield "P2 a command runs once"
    of["head"][-1]["top"] = 1
    yield "P4 never backwards: log"
    end["decisions"][3]["reason"] = "changed"
    yield "P4 the same at each number"
    of["stop"][0]["first"] = 1
    yield "P2 nothing in a stop"
    for row in of["hold"]:
        row["until"] += 30
    yield "P2 nothing in a hold"
    end["ran"].reverse()
    yield "steps run once, in order"


def main(folder, *numbers):
    folder = Path(folder).resolve()
    if numbers:
        Run(folder, *map(int, numbers)).record()
    of = defaultdict(list)
    for row in json.loads((folder / "record.json").read_text()):
        of[row["is"]].append(row)
    counts, broken = judge(of)
    for name, count in counts.items():
        print(f"{name}: {count} cases, {len(broken[name])} broken", *broken[name][:4], sep="\n    ")
    print(Counter(row["kind"] for row in of["fault"]), len(of["stop"]), "stops")
    print(Counter((one["state"], one["outcome"]) for one in of["end"][0]["actions"].values()))
    print("Planted faults caught:", [len(judge(of)[1][name]) > len(broken[name]) for name in plant(of)])
    return any(broken.values())


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
