"""A first look: five machines, a simulated fleet and a killed leader, live in the terminal."""
