"""Checks a patch against a topology, and applies it at a cost that goes with its own size."""
