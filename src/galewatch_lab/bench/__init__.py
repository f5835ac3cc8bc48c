"""Drives a cluster from outside, open-loop, and turns the checked record into figures."""
