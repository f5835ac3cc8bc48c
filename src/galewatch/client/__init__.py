"""The Python client. `docs/client.md` shows its use."""

from galewatch.client.client import Client, Rejected
from galewatch.client.producer import Producer

__all__ = ["Client", "Producer", "Rejected"]
