"""Replicas: private beliefs, a reasoner, and the votes that come of them."""
