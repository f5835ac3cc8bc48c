"""A member's files: how they are written, and whether they can be believed after a start."""
