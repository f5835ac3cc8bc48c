"""Reasoners other than the stand-in: a model behind an OpenAI-compatible API, or a Python entry point.

They are trusted with nothing. An answer is one replica's vote, and the gate checks every declared rule.
"""
