"""Replays evidence and decisions together, to find which actions were allowed and required."""
