"""Measuring how far two workers' beliefs differ, and mending one from the other."""
