"""The Python client. `docs/client.md` shows its use."""

from galewatch.client.client import Client, HistoryChanged, Rejected
from galewatch.client.producer import Batch, BatchInDoubt, BatchRejected, Producer

__all__ = ["Batch", "BatchInDoubt", "BatchRejected", "Client", "HistoryChanged", "Producer", "Rejected"]
