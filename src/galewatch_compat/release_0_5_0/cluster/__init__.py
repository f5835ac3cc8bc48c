"""A cluster folder: its machines, addresses, secrets and certificates."""
