"""Routes for finding one's way about the fleet, as the console does."""
