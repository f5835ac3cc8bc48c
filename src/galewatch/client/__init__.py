"""The Python client. `docs/client.md` shows its use."""

from galewatch.client.client import Client, HistoryChanged, Rejected
from galewatch.client.producer import Batch, BatchRejected, Producer

__all__ = ["Batch", "BatchRejected", "Client", "HistoryChanged", "Producer", "Rejected"]
