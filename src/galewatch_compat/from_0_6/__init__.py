"""0.6.0 told no series apart by labels, and kept less about an action in force."""
