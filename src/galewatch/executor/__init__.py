"""Executors: claim an action, call its target once, and log what came of it."""
