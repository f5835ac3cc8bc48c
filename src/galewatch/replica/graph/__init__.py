"""What a worker knows of the whole fleet, even with only a slice: what runs where, and what needs what."""
