"""TLS for etcd. The authority's key comes from the secret, so each host issues its own."""

import ipaddress
from datetime import UTC, datetime
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from cotune.storage.ledger.members import CERTIFICATE_NAME

# Fixed, so that a wrong clock cannot cut a replica off. Changing the secret revokes them all.
_VALID_FROM = datetime(2000, 1, 1, tzinfo=UTC)
_VALID_UNTIL = datetime(2200, 1, 1, tzinfo=UTC)
# Keeps the key below the order of the curve.
_KEY_BYTES = 31
_AUTHORITY = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "cotune cluster")])
_HOLDER = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "cotune node")])


class Certificates(NamedTuple):
    """In PEM."""

    authority: bytes
    certificate: bytes
    private_key: bytes


def issue_certificates(seed: bytes, host: str | None) -> Certificates:
    """A new key and certificate: a server's at `host`, or else a client's."""
    authority_key = ec.derive_private_key(int.from_bytes(seed[:_KEY_BYTES]), ec.SECP256R1())
    key = ec.generate_private_key(ec.SECP256R1())
    authority = _draft(_AUTHORITY, authority_key).add_extension(
        x509.BasicConstraints(ca=True, path_length=0), critical=True
    )
    certificate = _draft(_HOLDER, key)
    if host is not None:
        names = x509.SubjectAlternativeName([x509.DNSName(CERTIFICATE_NAME), _name_of(host)])
        certificate = certificate.add_extension(names, critical=False)
    pem = serialization.Encoding.PEM
    return Certificates(
        authority.sign(authority_key, hashes.SHA256()).public_bytes(pem),
        certificate.sign(authority_key, hashes.SHA256()).public_bytes(pem),
        key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()),
    )


def _draft(subject: x509.Name, key: ec.EllipticCurvePrivateKey) -> x509.CertificateBuilder:
    return x509.CertificateBuilder(
        issuer_name=_AUTHORITY,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=_VALID_FROM,
        not_valid_after=_VALID_UNTIL,
    )


def _name_of(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
