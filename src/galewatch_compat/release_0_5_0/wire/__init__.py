"""Calls between Galewatch processes: framed MessagePack over TCP or mutual TLS."""
