"""Runs evidence through the real gate and replicas in accelerated time, to show what a policy would do."""
