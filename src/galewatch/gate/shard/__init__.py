"""From evidence and votes to levels, for the targets of some partitions. It knows nothing of actions."""
