"""What a worker believes of its own groups, from its own fold of their events."""
