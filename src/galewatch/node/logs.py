"""What a process says on standard error."""

import logging


def start_logging(machine: str, role: str) -> None:
    logging.basicConfig(
        level=logging.INFO, format=f"%(asctime)s {machine.replace('%', '%%')} {role}: %(message)s"
    )
