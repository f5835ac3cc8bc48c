"""Sites in the inventory: how their subjects are named, and which site each subject belongs to."""
