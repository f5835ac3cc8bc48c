"""Mutual TLS between machines: each side must show a certificate from the cluster's own authority."""

import functools
import ssl
from pathlib import Path

from galewatch.cluster.config import LocalMachine


def accepting(local_machine: LocalMachine) -> ssl.SSLContext | None:
    return (
        _context(ssl.Purpose.CLIENT_AUTH, local_machine.authority, local_machine.identity)
        if local_machine.cluster.tls
        else None
    )


def dialling(local_machine: LocalMachine) -> ssl.SSLContext | None:
    return (
        _context(ssl.Purpose.SERVER_AUTH, local_machine.authority, local_machine.identity)
        if local_machine.cluster.tls
        else None
    )


@functools.cache
def _context(purpose: ssl.Purpose, authority: Path, identity: Path) -> ssl.SSLContext:
    context = ssl.create_default_context(purpose, cafile=authority)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_cert_chain(identity)
    return context
