"""Workers' names and ports. A machine's first has the machine's own name, and the next are as in `n6#1`."""

from galewatch.cluster.config import Port


def worker_name(machine: str, number: int) -> str:
    return f"{machine}#{number}" if number else machine


def machine_of(worker: str) -> str:
    return worker.partition("#")[0]


def worker_port(number: int) -> Port:
    return Port(Port.WORKER_1 + number - 1) if number else Port.REPLICAS
