"""Deterministic simulation: the real code on a simulated network, disk and clock, from one seed."""
