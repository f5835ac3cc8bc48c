"""From evidence and votes to statuses, for the targets of some partitions. It knows nothing of actions."""
