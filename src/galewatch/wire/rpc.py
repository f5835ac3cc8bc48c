"""Typed calls between the processes of one cluster."""

from galewatch.wire.link import Link, NotSent, fail
from galewatch.wire.methods import Method, Topic
from galewatch.wire.server import Server

__all__ = ["Link", "Method", "NotSent", "Server", "Topic", "fail"]
