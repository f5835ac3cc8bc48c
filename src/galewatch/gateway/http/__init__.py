"""What all routes share: connections, bodies, tokens and errors, each within its limits."""
