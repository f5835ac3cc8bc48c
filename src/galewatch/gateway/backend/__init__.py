"""A gateway's connections to the other processes, and its copies of what they know."""
