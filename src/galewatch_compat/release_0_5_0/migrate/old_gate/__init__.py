"""The gate of 0.4.0, under its rules version 4. It is frozen, faults included.

That gate kept its newest decisions in memory alone, and clients have read them. Folding the same entries here
makes them again, byte for byte. Whatever is imported from today's gate must go on meaning what it did then,
which `tests/formats/` checks.
"""
