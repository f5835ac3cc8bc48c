"""The manual's procedures for repair, followed under load and then judged.

python experiments/audit/procedures.py FOLDER HOST PORT PROCEDURE...
"""

import asyncio
import os
import re
import signal
import sys
import time
import traceback
from pathlib import Path

from checker import report
from lab import FIVE, GALEWATCH, Lab

NEW = ["n6", "n7", "n8", "n9"]
STOP = '{"key": "audit", "reason": "audit"}'


async def usual(lab, megabytes=0):
    await lab.init()
    await lab.install(*FIVE)
    await lab.begin()
    await lab.recorder.pad(megabytes)


def segments(lab, name):
    return {path.name for path in (lab.data(name) / "log").glob("*.segment")}


async def disks(lab):
    """Replacing a disk, five times over; then three disks at once."""
    await usual(lab, 260)
    sealed = segments(lab, "n1")
    lab.expect(len(sealed) >= 6, f"the log has {len(sealed)} segments")
    for name in FIVE:
        await lab.ready()
        await lab.stop(name)
        await lab.sh(f"rm -r {lab.data(name)} && mkdir {lab.data(name)}", quiet=True)
        lab.start(name)
        await lab.ready(name)
        lab.expect(sealed <= segments(lab, name), f"{name} is ready with every segment")
    await lab.stop("n1", "n2", "n3", kill=True)
    await lab.sh("rm -r n[123]/data")
    lab.start("n1", "n2", "n3")
    await lab.ready()
    await lab.acts()


async def machines(lab):
    """Replacing a machine: at its own address, then a living one and a dead one at others."""
    await usual(lab, 70)
    await lab.stop("n1", kill=True)
    lab.discard("n1")
    await lab.install("n1")
    lab.start("n1")
    await lab.ready()
    for slot, old, new in (5, "n2", "n7"), (6, "n3", "n8"):
        if old == "n3":
            await lab.stop(old, kill=True)
        line = f"cd DIR && galewatch machine replace {old} {lab.address(new, slot)}"
        replacing = asyncio.create_task(lab.sh(line))
        await asyncio.sleep(5)
        await lab.install(new)
        lab.start(new)
        await asyncio.wait_for(replacing, 120)
        await lab.stop(*{old} & lab.running.keys())
        lab.discard(old)
        await lab.install(*lab.recorder.machines())
        await lab.ready()
    await lab.restart_in_turn()


async def survivors(lab):
    """Recovering from two disks at the same addresses, and again after losing DIR."""
    await usual(lab, 40)
    await lab.stop("n1", "n2", "n3", kill=True)
    lab.discard("n1", "n2", "n3")
    await lab.stop("n4", "n5")
    await lab.sh("cp -r n4/data/n4 n4-data && cp -r n5/data/n5 n5-data")
    await lab.resume(await lab.recover("--data n4-data --data n5-data"), "recovered")
    lab.expect(lab.paged("generation"), "the new generation paged")
    await lab.sh("galewatch stop --local --cluster n2")
    await lab.stop(*FIVE)
    await lab.sh("mkdir NEW && cp -r n1/cluster.json n1/secrets NEW/")
    lab.recorder.client = Path(lab.dir.rename(lab.root / "lost") / "client.json")
    (lab.root / "NEW").rename(lab.dir)
    starting = asyncio.create_task(lab.recover(" ".join(f"--data n{n}/data/n{n}" for n in "135"), True))
    while not (lab.dir / "client.json").exists() and not starting.done():
        await asyncio.sleep(0.01)
    lab.recorder.client = lab.dir / "client.json"
    await lab.resume(await starting, "recovered with no DIR")


async def old_members(lab):
    """Recovering from two disks, with three new machines. The old three come back, and must stand down."""
    await usual(lab)
    await lab.stop(*FIVE, kill=True)
    nodes = f"{lab.nodes(NEW[:3], 5)} {lab.nodes(FIVE[3:], 3)}"
    since = await lab.recover(f"--data n4/data/n4 --data n5/data/n5 {nodes}")
    lab.start("n1", "n2", "n3")
    await asyncio.sleep(12)
    await lab.resume(since, "old members are back")
    await lab.stop(*lab.running, kill=True)
    since = await lab.recover(
        f"--data n6/data/n6 --data n7/data/n7 --data n4/data/n4 {lab.nodes(FIVE, 0)}", True
    )
    await lab.resume(since, "old machines used again")


async def take_backup(lab, name):
    """While segments are being sealed."""
    padding = asyncio.create_task(lab.recorder.pad(50))
    await asyncio.sleep(1)
    await lab.sh(f"mkdir BACKUP && cp -r {lab.data(name)}/log {lab.data(name)}/seals BACKUP/", check=False)
    await padding
    await asyncio.sleep(6)


async def backup(lab):
    """Backing up, and recovering from that alone at the same addresses, over the newer disks."""
    await usual(lab, 60)
    await asyncio.sleep(25)
    await take_backup(lab, "n2")
    await lab.stop(*FIVE, kill=True)
    await lab.resume(await lab.recover("--data BACKUP"), "restored")


async def shut_out(lab):
    """Recovering from a backup at new addresses. The old five, frozen till then, wake and are shut out."""
    await usual(lab, 40)
    await take_backup(lab, "n4")
    lab.expect(await lab.status("n1"), "the old cluster ran")
    for name in FIVE:
        os.killpg(lab.running[name].pid, signal.SIGSTOP)
    lab.port += 200
    since = await lab.recover(f"--data BACKUP {lab.nodes([*NEW, 'n10'], 0)}")
    lab.port -= 200
    lab.recorder.revoked.add("one")
    await lab.sh(f"galewatch settings set actuator '{lab.actuator(key='two')}' -c DIR")
    for name in FIVE:
        os.killpg(lab.running[name].pid, signal.SIGCONT)
    await lab.resume(since, "shut out")
    await asyncio.sleep(5)
    await lab.stop(*FIVE, kill=True)


async def archive(lab):
    """With most of the log in an archive: a new disk, a moved archive, and two restores from one backup."""
    await usual(lab)
    await lab.sh("mkdir one two && galewatch settings set archive $PWD/one -c DIR")
    await lab.recorder.pad(400)
    await asyncio.sleep(10)
    lab.expect(any(lab.data("n1").glob("log/*.archived")), "segments have left the disks")
    await lab.stop("n1")
    await lab.sh("rm -r n1/data/n1 && mkdir n1/data/n1")
    lab.start("n1")
    await lab.ready()
    await lab.sh("galewatch settings set archive $PWD/two -c DIR")
    await take_backup(lab, "n1")
    for _ in range(2):
        await lab.stop(*FIVE, kill=True)
        await lab.resume(await lab.recover("--data BACKUP"), "restored")
        await lab.recorder.pad(300)


async def wrong_address(lab):
    """Replacing the leader's machine: at a wrong address first, interrupted, and then at the right one."""
    await usual(lab, 70)
    old = (await lab.status("n1"))["leader"]
    await lab.sh(f"cd DIR && timeout 6 galewatch machine replace {old} {lab.address('n7', 6)}", check=False)
    line = f"cd DIR && galewatch machine replace {old} {lab.address('n7', 5)}"
    replacing = asyncio.create_task(lab.sh(line))
    await asyncio.sleep(5)
    await lab.install("n7")
    lab.start("n7")
    await asyncio.wait_for(replacing, 120)
    await lab.ready()
    await lab.stop(*lab.running, kill=True)  # Before the others have new bundles.
    lab.start(*lab.recorder.machines())
    await lab.ready()
    await lab.acts()


async def copies(lab):
    """A twin of the leader at another port, and then a copy of all five at other ports."""
    await usual(lab)
    leader = (await lab.status("n1"))["leader"]
    port = lab.port + 20 * FIVE.index(leader)
    await lab.sh(f"cp -a {leader} twin-{leader}", check=False)
    await lab.sh(f"sed -i 's/: {port},/: {lab.port + 100},/' twin-{leader}/cluster.json")
    lab.start(f"twin-{leader}")
    await asyncio.sleep(10)
    await lab.sh(f"curl -s --cacert DIR/ca.pem https://{lab.host}:{lab.port + 100}/v1/status", check=False)
    await lab.acts()
    await lab.stop(f"twin-{leader}", kill=True)
    moves = "".join(f"s/: {lab.port + n},/: {lab.port + n + 200},/;" for n in range(0, 100, 20))
    for name in FIVE:
        await lab.sh(f"cp -a {name} copy-{name}; sed -i '{moves}' copy-{name}/cluster.json", quiet=True)
    clones = [f"copy-{name}" for name in FIVE]
    lab.start(*clones)  # Their witnesses remember more than their logs, so they may only wait.
    await asyncio.sleep(12)
    await lab.stop(*clones, kill=True)
    await lab.sh("rm copy-*/witness/*")
    lab.start(*clones)
    await asyncio.sleep(25)
    await lab.sh(f"curl -s --cacert DIR/ca.pem https://{lab.host}:{lab.port + 200}/v1/status", check=False)
    lab.expect(lab.paged("generation"), "the copy paged")
    await lab.stop(*clones, kill=True)
    await lab.acts()


async def witnesses(lab):
    """All five data folders put back from backups: they wait, until the witnesses are deleted."""
    await usual(lab)
    head = lab.recorder.head
    await lab.sh("for n in n1 n2 n3 n4 n5; do cp -r $n/data saved-$n; done", check=False)
    await asyncio.sleep(6)
    await lab.stop(*FIVE, kill=True)
    since = time.time()
    await lab.sh("for n in n1 n2 n3 n4 n5; do rm -r $n/data; cp -r saved-$n $n/data; done")
    lab.start(*FIVE)
    await asyncio.sleep(12)
    lab.expect(not any([(await lab.status(name)).get("ready") for name in FIVE]), "they wait")
    await lab.sh("galewatch status -c DIR", check=False)
    await lab.stop(*FIVE)
    lab.recorder.note("cut", position=head)
    await lab.sh("rm n[1-5]/witness/*")
    lab.start(*FIVE)
    await lab.ready()
    await lab.resume(since, "witnesses deleted")
    lab.expect(lab.paged("generation"), "the new generation paged")


async def actuator(lab):
    """Moves the actuator in mid-action with one machine down, and kills those that made the calls."""
    lab.recorder.action_s = 8
    await usual(lab)
    await lab.stop("n1", kill=True)
    await lab.sh(f"galewatch settings set actuator '{lab.actuator('b', 'two')}' -c DIR")
    lab.ban(time.time() + 1, "moved", 1e99, "a")
    await lab.stop("n2", "n3", "n4", "n5", kill=True)
    lab.start("n1", "n2", "n3")
    await lab.ready("n1", "n2", "n3")
    await lab.acts()
    lab.start("n4", "n5")
    await lab.ready()


async def certificates(lab):
    """Renewing certificates, and then rotating the keys."""
    await usual(lab)
    await lab.sh("cd DIR && galewatch machine renew")
    await lab.install(*FIVE)
    await lab.restart_in_turn()
    rotating = asyncio.create_task(lab.sh("cd DIR && galewatch machine rotate"))
    for _ in range(3):
        await asyncio.sleep(6)
        await lab.install(*FIVE)
        await lab.restart_in_turn()
    await asyncio.wait_for(rotating, 30)


async def expired(lab):
    """Certificates that expire 50 s after `init`: the warning, a stop with no credentials, and renewal."""
    expires = time.time() + 50
    await lab.init(f"LD_PRELOAD={os.environ['LIBFAKETIME']} FAKETIME=-{3650 * 86400 - 50}")
    await lab.install(*FIVE)
    await lab.begin()
    await asyncio.sleep(expires + 8 - time.time())
    lab.expect(lab.paged("certificate"), "the expiry paged")
    code, _ = await lab.sh("galewatch status -c DIR", check=False)
    lab.expect(code, "the certificates have expired")
    await lab.sh("galewatch stop --local --cluster n3")
    since = time.time() + 1
    await lab.sh("cd DIR && galewatch machine renew")
    await lab.install(*FIVE)
    await lab.stop(*FIVE)
    lab.start(*FIVE)
    await lab.ready()
    await lab.resume(since, "stopped locally")


async def local_stop(lab):
    """A stop with no credentials on a machine with no quorum, which then restarts."""
    await usual(lab)
    await lab.stop("n1", "n2", "n3", kill=True)
    code, _ = await lab.sh("galewatch stop --local --cluster n4", check=False)
    lab.expect(code == 1, "it exits with 1")
    since = time.time()
    await lab.stop("n4", "n5", kill=True)
    lab.start("n2", "n3", "n4")
    await lab.ready("n2", "n3", "n4")
    lab.start("n1", "n5")
    await lab.ready()
    await asyncio.sleep(5)
    await lab.resume(since + 1e-3, "stopped locally with no quorum")


async def full_disks(lab):
    """Two disks fill, then all. It takes a stop, restarts while full, and goes on when there is room."""
    for name in FIVE:
        await lab.sh(f"mkdir -p {name} && mount -t tmpfs -o size=400m audit {name}", quiet=True)
        lab.mounts.append(name)
    await usual(lab, 40)
    await lab.sh("for n in n1 n2; do cat /dev/zero > $n/filler; done", check=False)
    await asyncio.sleep(3)
    await lab.acts()
    await lab.sh("for n in n3 n4 n5; do cat /dev/zero > $n/filler; done", check=False)
    await asyncio.sleep(14)
    await lab.sh("galewatch stop -c DIR")
    since = time.time() + 1
    lab.expect(lab.paged("disk_full"), "full disks paged")
    await lab.stop(*FIVE, kill=True)
    lab.start(*FIVE)
    await asyncio.sleep(12)
    lab.expect(await lab.recorder.insist("/v1/decisions"), "reads go on")
    await lab.sh("galewatch status -c DIR; rm n[1-5]/filler")
    await lab.ready()
    await lab.resume(since, "stopped on full disks")


async def give_orders(lab):
    """A hold that stands, a token that is revoked, and a stop that was lifted."""
    await lab.sh("galewatch hold h9999 -c DIR && galewatch token create old --role read -c DIR", quiet=True)
    await lab.sh("galewatch token revoke old -c DIR", quiet=True)
    lab.expect((await lab.recorder.call("/v1/stop", STOP))[0] == 200, "a stop is taken")
    await lab.sh("galewatch resume -c DIR", quiet=True)


async def orders_stand(lab):
    _, said = await lab.sh("galewatch status -c DIR && galewatch token list -c DIR")
    lab.expect("h9999" in said, "the hold is kept")
    lab.expect(not re.search(r"^old\b", said, re.M), "the token stays revoked")
    lab.expect((await lab.recorder.call("/v1/stop", STOP))[0] == 200, "the stop, sent again, is answered")
    await asyncio.sleep(1.5)
    await lab.acts()


async def restarts(lab):
    """All five restart, cleanly and not, and then in turn, while a budget's windows keep ending."""
    await lab.sh("galewatch policy show --default > policy.yaml")
    await lab.sh("sed -i '/fleet_budget:/s/share: 0.15,/share: 0.15, within_s: 5,/' policy.yaml")
    await lab.sh("grep 'within_s: 5,' policy.yaml")
    await lab.init(options="--policy policy.yaml")
    await lab.install(*FIVE)
    await lab.begin()
    await give_orders(lab)
    for kill in False, True, False, True:
        await lab.recorder.pad(40)
        await lab.stop(*FIVE, kill=kill)
        lab.start(*FIVE)
        await lab.ready()
        await lab.acts()
    await lab.restart_in_turn()
    await orders_stand(lab)


async def on_last_release(lab):
    lab.program, lab.recorder.action_s = os.environ["OLD_GALEWATCH"], 6
    await usual(lab)
    await give_orders(lab)
    await lab.recorder.pad(40)
    await asyncio.sleep(30)


async def upgrade(lab):
    """From 0.5.0, killed in mid-action, and killed again once it is upgraded."""
    await on_last_release(lab)
    lab.program = GALEWATCH
    for _ in range(2):
        await lab.stop(*FIVE, kill=True)
        lab.start(*FIVE)
        await lab.ready()
        await orders_stand(lab)


async def upgrade_in_turn(lab):
    """From 0.5.0: two machines and back again, and then all five, one at a time."""
    await on_last_release(lab)
    for program, names in (GALEWATCH, FIVE[:2]), (lab.program, FIVE[:2]), (GALEWATCH, FIVE):
        lab.program = program
        for name in names:
            await lab.stop(name)
            lab.start(name)
            await asyncio.sleep(4)
        await lab.acts()
    await lab.ready()
    await orders_stand(lab)


async def old_backup(lab):
    """Recovering from a backup of 0.5.0."""
    await on_last_release(lab)
    await take_backup(lab, "n2")
    await lab.stop(*FIVE, kill=True)
    lab.program = GALEWATCH
    await lab.resume(await lab.recover("--data BACKUP"), "restored")
    await orders_stand(lab)


async def follow(name, root, host, port):
    root.mkdir(parents=True)
    lab = Lab(root, host, port)
    target = await lab.recorder.serve(port + 199)
    try:
        await globals()[name](lab)
        await lab.recorder.quiesce(15)
        await lab.recorder.read_back()
        await lab.sh("galewatch status -c DIR")
        kept = report(lab.recorder.rows) and not lab.failures
    except Exception:
        traceback.print_exc(file=sys.stdout)
        await lab.sh("galewatch status -c DIR", check=False)
        kept = False
    finally:
        await lab.recorder.close()
        await lab.close()
        await target.cleanup()
    print("VERDICT", name, "kept" if kept else f"FAILED {lab.failures}", flush=True)
    return kept


if __name__ == "__main__":
    folder, host, port, *names = sys.argv[1:]
    verdicts = [asyncio.run(follow(name, Path(folder).resolve() / name, host, int(port))) for name in names]
    sys.exit(not all(verdicts))
