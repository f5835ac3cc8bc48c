"""Runs a cluster under load while its machines, links and disks fail, and records what clients see."""
