"""Reads a record: its log, what clients saw, and when faults struck."""
