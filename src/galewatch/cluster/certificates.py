"""A private certificate authority, and one certificate from it for each machine."""

import ipaddress
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from galewatch.cluster.config import LocalMachine, Machine
from galewatch.trouble import Trouble

LIFETIME = timedelta(days=3650)
CLOCK_SLACK = timedelta(days=2)
WARNING = timedelta(days=60)


def make_authority(cluster: str) -> tuple[bytes, bytes]:
    """Its certificate and its private key, as PEM."""
    key = ec.generate_private_key(ec.SECP256R1())
    return _self_signed(_name(f"Galewatch {cluster}"), key), _pem(key)


def renew_authority(authority_pem: bytes, authority_key_pem: bytes) -> bytes:
    """The same name and key with new dates, so that either certificate vouches for what the other signed."""
    return _self_signed(x509.load_pem_x509_certificate(authority_pem).subject, _signer(authority_key_pem))


def _self_signed(name: x509.Name, key: ec.EllipticCurvePrivateKey) -> bytes:
    usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)  # Signs certificates.
    certificate = (
        _draft(name, name, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
        .sign(key, hashes.SHA256())
    )
    return certificate.public_bytes(serialization.Encoding.PEM)


def make_identity(
    machine: Machine, authority_pem: bytes, authority_key_pem: bytes, aliases: Sequence[str] = ()
) -> bytes:
    """The machine's private key and certificate in one PEM. It serves both as a server and as a client.

    Of several authorities, the first is the one that signs.
    """
    signer = _signer(authority_key_pem)
    key = ec.generate_private_key(ec.SECP256R1())
    purposes = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
    names = [_address(machine), *map(x509.DNSName, aliases)]
    certificate = (
        _draft(_name(machine.name), x509.load_pem_x509_certificate(authority_pem).subject, key)
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
        .add_extension(purposes, critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), critical=False
        )
        .sign(signer, hashes.SHA256())
    )
    return _pem(key) + certificate.public_bytes(serialization.Encoding.PEM)


def is_issued_by(identity_pem: bytes, authority_pem: bytes) -> bool:
    load = x509.load_pem_x509_certificate
    return load(identity_pem).issuer == load(authority_pem).subject


def expiry(local_machine: LocalMachine) -> datetime:
    """When this machine's certificate, or the authority that signed it, stops being accepted."""
    own = x509.load_pem_x509_certificate(local_machine.identity.read_bytes())
    issuers = [
        a
        for a in x509.load_pem_x509_certificates(local_machine.authority.read_bytes())
        if a.subject == own.issuer
    ]
    return min(certificate.not_valid_after_utc for certificate in (own, *issuers))


def warning(machine: str, expires: datetime, now: datetime) -> Trouble | None:
    if expires - now > WARNING:
        return None
    return Trouble(
        "certificate_expiry",
        f"{machine}'s certificate {'expires' if now < expires else 'expired'} on {expires:%Y-%m-%d}. "
        "From then on nothing can connect to it: run `galewatch machine renew`.",
    )


def has_expired(pem: bytes) -> bool:
    return x509.load_pem_x509_certificate(pem).not_valid_after_utc <= datetime.now(UTC)


def is_fit(local_machine: LocalMachine) -> bool:
    """Whether the folder has a certificate for this machine that is valid at its address."""
    if not (local_machine.identity.exists() and local_machine.authority.exists()):
        return False
    own = x509.load_pem_x509_certificate(local_machine.identity.read_bytes())
    names = own.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    return _address(local_machine.machine) in names and expiry(local_machine) > datetime.now(UTC)


def _address(machine: Machine) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(machine.host))
    except ValueError:
        return x509.DNSName(machine.host)


def _signer(key_pem: bytes) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(key_pem, None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key


def _draft(subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey) -> x509.CertificateBuilder:
    now, public = datetime.now(UTC), key.public_key()
    builder = x509.CertificateBuilder(issuer, subject, public, x509.random_serial_number())
    builder = builder.not_valid_before(now - CLOCK_SLACK).not_valid_after(now + LIFETIME)
    return builder.add_extension(x509.SubjectKeyIdentifier.from_public_key(public), critical=False)


def _name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _pem(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
