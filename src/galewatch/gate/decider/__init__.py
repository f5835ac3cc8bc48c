"""A decider: the needs, actions and rules of the targets in some partitions."""
