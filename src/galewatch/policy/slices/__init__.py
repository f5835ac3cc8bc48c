"""Cuts the fleet into slices, so that a shard or a worker holds only its own services."""
