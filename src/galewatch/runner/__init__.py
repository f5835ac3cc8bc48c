"""A webhook server that runs the commands which its own file names, each attempt at most once."""
