"""The faults. Each run draws its own mix of them, since some bugs hide behind faults that are always on.

They stay within what the log promises to survive:
- Any number of machines may be cut off, paused, slow, full or without power.
- At most two disks at a time have lost or damaged what they held. One counts until its member is whole.
- Damage that leaves no trace in the data folder strikes only a machine whose witness is up to date.
- A whole machine is rolled back, witness and all, only while at most one other is out of reach.
"""

import asyncio
import math
import shutil
from itertools import permutations, product

from galewatch.cluster.config import Machine
from galewatch.log.segment import Segment
from galewatch.log.storage.reserve import RESERVE
from galewatch.log.storage.survey import IDENTITY
from galewatch_lab.simulation.host import Host
from galewatch_lab.simulation.stage import Fault, Stage
from galewatch_lab.simulation.streams import Stream

HURT_MAX = 2
RECOVERY_S = 60.0
_HOUR_S = 3600.0
_NEVER_READ = IDENTITY, RESERVE


class Nemesis:
    def __init__(self, stage: Stage) -> None:
        self._stage, self._timeline, self._network = stage, stage.timeline, stage.network
        self._rng = stage.timeline.rng
        self._under_way: list[asyncio.Task[object]] = []
        self.changing: tuple[Host, Host] | None = None
        """The member that is leaving, and its successor."""

    async def storm(self) -> None:
        stage, timeline = self._stage, self._timeline
        faults: list[Fault] = [
            *(self.partition, self.isolate, self.one_way, self.broken_links, self.bad_network),
            *(self.kill, self.power_cut, self.blackout, self.crash_mid_write, self.pause),
            *(self.failed_sync, self.full_disk, self.slow_disk, self.wipe, self.rot, self.roll_back),
            *(self.hand_over, self.replace_member, *stage.own_faults()),
        ]
        faults += [self.clock_jump] * timeline.chance(0.5)
        faults = self._rng.sample(faults, self._rng.randint(3, len(faults)))
        end = timeline.now + stage.storm_s
        while timeline.now < end:
            await asyncio.sleep(self._rng.expovariate(1 / stage.fault_gap_s))
            self.review()
            self._under_way.append(stage.spawn(self._rng.choice(faults)()))
        await asyncio.sleep(self._rng.expovariate(1 / stage.fault_gap_s))
        self._stop()

    def review(self) -> None:
        for host in self._stage.log_hosts:
            host.hurt = host.hurt and not host.whole

    def _heal(self, hosts: list[Host]) -> None:
        names = [*(host.name for host in hosts), "target"]
        self._network.calm()
        self._network.cuts -= set(product(names, names))
        for host in hosts:
            host.drive.mend()
            host.stays_down = False
            for process in host.processes.values():
                process.pause(0)
            host.start()

    def heal_everything(self) -> None:
        """Rot in a file that is read only at a start lies unnoticed until then."""
        self.review()
        for host in self._stage.log_hosts:
            if any(file.rot and not Segment.named(name) for name, file in host.disk.files.items()):
                host.kill("log")
        self._heal(self._stage.hosts)

    def heal_a_majority(self) -> list[Host]:
        """The others stay as they are, or get worse. Without three intact members, all are healed."""
        self.review()
        old, new = self.changing or (None, None)
        intact = [host for host in self._stage.log_hosts if not host.hurt and host not in (old, new)]
        if len(intact) < 3 or (new is not None and new.hurt):
            healed = list(self._stage.hosts)
        else:
            self._timeline.mark("end: only a majority was healed")
            healed = self._rng.sample(intact, 3) + ([new] if new else [])
            healed += [host for host in self._stage.hosts if "log" not in host.programs]
        for host in self._stage.hosts:
            if host not in healed:
                self._abandon(host)
        self._timeline.note(f"healing {' '.join(host.name for host in healed)}")
        self._heal(healed)
        return healed

    def _abandon(self, host: Host) -> None:
        """Leaves a machine in a bad way for good. Half working is often worse for the rest than dead."""
        fate = self._rng.choice(
            ["without power", "cut off", "half cut off", "frozen", "slow", "full", "as is"]
        )
        self._timeline.note(f"leaving {host} {fate}")
        host.stays_down, links = True, sorted(self._links([host], self._stage.hosts))
        match fate:
            case "without power":
                host.lose_power()
            case "cut off":
                self._network.cuts.update(links)
            case "half cut off":
                self._network.cuts.update(link for link in links if self._timeline.chance(0.4))
            case "frozen":
                for process in host.processes.values():
                    process.pause(math.inf)
            case "slow":
                host.drive.slow_s, host.drive.slow_until = 10.0, math.inf
            case "full":
                host.drive.free_bytes = 0

    def _stop(self) -> None:
        for task in self._under_way:
            task.cancel()

    # Choices

    def _victim(self, fault: str, hosts: list[Host] | None = None) -> Host:
        """Often a leader, or one that has not recovered yet, since that is where the bugs are."""
        hosts = hosts or self._stage.hosts
        leaders = [host for host in hosts if host.member and host.member.leads]
        recovering = [host for host in hosts if host.member and not host.member.ready]
        host = self._rng.choice(self._rng.choice([leaders, leaders, recovering, hosts, hosts]) or hosts)
        self._timeline.mark(f"fault: {fault}", host)
        return host

    def _duration_s(self) -> float:
        return self._timeline.between(0.05, self._stage.fault_s_max)

    async def _a_while(self) -> None:
        await asyncio.sleep(self._duration_s())

    def _roles(self, host: Host) -> list[str]:
        roles = list(host.programs)
        return roles if self._timeline.chance(0.4) else [self._rng.choice(roles)]

    # The network

    def _links(self, some: list[Host], others: list[Host]) -> set[tuple[str, str]]:
        pairs = {(one.name, other.name) for one in some for other in others if one is not other}
        return pairs | {(receiver, sender) for sender, receiver in pairs}

    async def _cut(self, links: set[tuple[str, str]]) -> None:
        self._timeline.note(f"cutting {' '.join(f'{a}>{b}' for a, b in sorted(links))}")
        self._network.cuts |= links
        await self._a_while()
        self._timeline.note(f"joining {' '.join(f'{a}>{b}' for a, b in sorted(links))}")
        self._network.cuts -= links

    async def partition(self) -> None:
        hosts = self._stage.hosts
        side = [self._victim("partition"), self._rng.choice(hosts)]
        await self._cut(self._links(side, [host for host in hosts if host not in side]))

    async def isolate(self) -> None:
        await self._cut(self._links([self._victim("isolation")], self._stage.hosts))

    async def one_way(self) -> None:
        host, end = self._victim("one-way partition"), self._rng.randrange(2)
        await self._cut({link for link in self._links([host], self._stage.hosts) if link[end] == host.name})

    async def broken_links(self) -> None:
        self._timeline.mark("fault: partial partition")
        pairs = list(permutations(self._stage.hosts, 2))
        broken = self._rng.sample(pairs, self._rng.randint(1, 6))
        await self._cut(set().union(*(self._links([one], [other]) for one, other in broken)))

    async def bad_network(self) -> None:
        network, host = self._network, self._victim("bad network")
        network.loss, network.duplication, network.lateness = (
            self._timeline.between(0.003, 0.4) for _ in "123"
        )
        for process in host.processes.values():
            for close in list(process.resources):
                if isinstance(stream := getattr(close, "__self__", None), Stream) and self._timeline.chance(
                    0.3
                ):
                    stream.reset()
        await self._a_while()
        await self._a_while()
        network.calm()

    # Processes, power and clocks

    async def _restart(self, host: Host) -> None:
        await self._a_while()
        self._timeline.note(f"starting {host}")
        host.start()

    async def kill(self) -> None:
        host = self._victim("kill")
        roles = self._roles(host)
        self._timeline.note(f"killing {roles}")
        host.kill(*roles)
        await self._restart(host)

    async def power_cut(self) -> None:
        host = self._victim("power cut")
        host.lose_power()
        await self._restart(host)

    async def blackout(self) -> None:
        hosts = self._rng.sample(self._stage.hosts, self._rng.choice([3, len(self._stage.hosts)]))
        self._timeline.mark("fault: blackout", " ".join(host.name for host in hosts))
        for host in hosts:
            host.lose_power()
        await asyncio.gather(*map(self._restart, hosts))

    async def crash_mid_write(self) -> None:
        self._victim("crash in mid-write", self._stage.log_hosts).drive.steps_to_crash = self._rng.randrange(
            40
        )

    async def pause(self) -> None:
        host, duration_s = self._victim("pause"), self._duration_s()
        for role in self._roles(host):
            if role in host.processes:
                self._timeline.note(f"pausing {role} for {duration_s:.2f} s")
                host.processes[role].pause(duration_s)

    async def clock_jump(self) -> None:
        host = self._victim("clock jump")
        host.clock_error_s = self._rng.choice([-1, 1]) * self._rng.choice([_HOUR_S, self._duration_s()])
        await self._a_while()
        host.clock_error_s = 0.0

    # Disks

    async def failed_sync(self) -> None:
        host = self._victim("failed sync", self._stage.log_hosts)
        host.drive.syncs_to_failure = self._rng.randrange(8)
        await self._a_while()
        if self._timeline.chance(0.5):
            await self._a_while()
            host.lose_power()
            await self._restart(host)

    async def full_disk(self) -> None:
        drive = self._victim("full disk", self._stage.log_hosts).drive
        drive.free_bytes = self._rng.randrange(2000)
        await self._a_while()
        drive.free_bytes = None

    async def slow_disk(self) -> None:
        drive = self._victim("slow disk").drive
        drive.slow_s = self._timeline.between(0.05, 10.0)
        drive.slow_until = self._timeline.now + self._duration_s() + self._duration_s()

    def _may_hurt(self) -> list[Host]:
        hosts = self._stage.log_hosts
        hurt = [host for host in hosts if host.hurt]
        return hosts if len(hurt) < HURT_MAX else hurt if len(hurt) == HURT_MAX else []

    def _witness_is_current(self, host: Host) -> bool:
        current = not host.hurt and host.member is not None and host.member.ready
        if current:
            host.witness.restore(host.witness.image())
        return current

    async def wipe(self) -> None:
        if hosts := self._may_hurt():
            host = self._victim("empty disk", hosts)
            host.kill()
            host.hurt = True
            host.wipe()
            if self._timeline.chance(0.5):
                host.witness.restore({})
            await self._restart(host)

    async def rot(self) -> None:
        if not (hosts := self._may_hurt()):
            return
        host = self._victim("bit rot", hosts)
        names = [
            name for name, file in host.disk.files.items() if file.settled_bytes and name not in _NEVER_READ
        ]
        if not names:
            return
        name = self._rng.choice(
            self._rng.choice([names, [n for n in names if not n.endswith("segment")] or names])
        )
        if self._timeline.chance(0.3) and self._witness_is_current(host):
            self._timeline.mark("fault: file cut short", name)
            host.kill()
            host.disk.cut_short(name)
        else:
            self._timeline.note(f"flipping a bit of {name}")
            host.disk.flip_a_bit(name)
        host.hurt = True
        if self._timeline.chance(0.7):
            host.kill()
        await self._restart(host)

    async def roll_back(self) -> None:
        host = self._rng.choice(self._stage.log_hosts)
        image, folder = host.disk.image(), host.checkpoints
        copy = folder and folder.with_name(f"{host}-{next(self._timeline.serials)}")
        if folder and copy and folder.exists():
            shutil.copytree(folder, copy)
        await self._a_while()
        if host in self._may_hurt():
            in_place = self._timeline.chance(0.5) and self._witness_is_current(host)
            self._timeline.mark(
                "fault: disk rolled back" if in_place else "fault: restored from a copy", host
            )
            host.kill()
            host.hurt = True
            host.wipe()
            host.disk.restore(image, as_copy=not in_place)
            if folder and copy and copy.exists():
                copy.rename(folder)
            await self._restart(host)

    async def roll_back_a_machine(self) -> None:
        """For a cluster that is whole. It is whole again when this returns."""
        stage = self._stage
        host, other = self._rng.sample(stage.log_hosts, 2)
        images = host.disk.image(), host.witness.image()
        await self._rng.choice([self.power_cut, self.isolate, self.hand_over])()
        await self._a_while()
        await self.await_recovery()
        self._timeline.mark("fault: whole machine rolled back", f"{host}, without {other}")
        host.lose_power()
        host.hurt = True
        host.disk.restore(images[0])
        host.witness.restore(images[1])
        other.lose_power()
        await asyncio.gather(self._restart(host), self._restart(other))
        await self.await_recovery()

    async def await_recovery(self) -> None:
        def recovered() -> bool:
            self.review()
            return all(host.whole for host in self._stage.log_hosts)

        await self._stage.demand("every member should be whole", recovered, self._timeline.now + RECOVERY_S)

    # Changes of membership

    async def hand_over(self) -> None:
        host = self._victim("hand-over", self._stage.log_hosts)
        if host.member is not None:
            host.processes["log"].call_soon(host.member.hand_over)

    async def replace_member(self) -> None:
        stage = self._stage
        if (
            stage.takes_orders
            and self.changing is None
            and sum(host.hurt for host in stage.log_hosts) < HURT_MAX
        ):
            old = self._victim("member replaced", stage.log_hosts)
            machine = stage.new_machine(stage.machines[old.name].zone, holds_log=True)
            self.changing = old, stage.add_host(machine, instead_of=old)
            stage.spawn(self._see_through(old, machine))

    async def _see_through(self, old: Host, new: Machine) -> None:
        await self._stage.replace_member(old, new)
        self._timeline.mark("log: a replacement finished", f"{old} by {new.name}")
        self.changing = None
        await self._stage.retire(old)
