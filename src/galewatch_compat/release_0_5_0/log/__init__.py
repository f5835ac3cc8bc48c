"""The replicated log: Raft, its store, positions, producer deduplication and log time."""
