"""`galewatch machine`."""
