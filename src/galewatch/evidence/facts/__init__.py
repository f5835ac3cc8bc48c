"""Statements that hold until they are ended, such as a host's `burn_in`."""
