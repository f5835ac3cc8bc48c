"""A seeded fleet that knows its own right answers, and a mock of the systems that act on it."""
