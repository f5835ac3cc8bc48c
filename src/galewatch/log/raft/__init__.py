"""One member as a state machine with no IO: elections, replication and rejoining."""
