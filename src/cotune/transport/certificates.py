"""Certificates for TLS. Their keys are derived, so whoever has the seed issues the same ones."""

import contextlib
import errno
import ipaddress
import os
import ssl
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime
from functools import lru_cache
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.types import CertificateIssuerPrivateKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from cotune.core.errors import InputError
from cotune.core.tickets import Credentials, derive_key

# Fixed, so that a wrong clock cannot cut anybody off. Changing the secret ends them all.
_VALID_FROM = datetime(2000, 1, 1, tzinfo=UTC)
_VALID_UNTIL = datetime(2200, 1, 1, tzinfo=UTC)
_AUTHORITY = "cotune authority"
# Holds an identity, which may be longer than a common name.
_IDENTITY = NameOID.PSEUDONYM
_ONLY_SIGNS_CERTIFICATES = x509.KeyUsage(
    digital_signature=False,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    key_cert_sign=True,
    crl_sign=False,
    encipher_only=False,
    decipher_only=False,
)

# A cluster's certificate for one identity, or a key that both ends hold, as a job's workers do.
Key = Credentials | bytes


@lru_cache(maxsize=1024)
def issue(seed: bytes, identity: str | None, hosts: tuple[str, ...] = ()) -> Credentials:
    """A caller's, which cannot pose as a listener; or with no identity, a listener's at `hosts`."""
    signer, key = _key(seed, "authority"), _key(seed, f"holder:{identity or ''}")
    use = ExtendedKeyUsageOID.CLIENT_AUTH if identity else ExtendedKeyUsageOID.SERVER_AUTH
    holder = named("cotune caller" if identity else "cotune node", identity)
    certificate = holders_draft(holder, named(_AUTHORITY), key, signer, hosts).add_extension(
        x509.ExtendedKeyUsage([use]), critical=True
    )
    authority = authority_draft(named(_AUTHORITY), signer)
    return in_pem(authority.sign(signer, None), certificate.sign(signer, None), key)


def identity_in(peer: Any) -> str | None:
    """Of a certificate as `getpeercert` gives it. One that comes of a shared key has none."""
    fields: dict[str, str] = dict(field for part in peer["subject"] for field in part)
    return fields.get("pseudonym")


@lru_cache(maxsize=64)
def context(key: Key, listening: bool) -> ssl.SSLContext:
    """TLS 1.3, in which each end must show a certificate from the authority of `key`."""
    credentials = _shared(key) if isinstance(key, bytes) else key
    try:
        made = showing(credentials, listening)
        made.load_verify_locations(cadata=credentials.authority)
    except (ValueError, TypeError, OSError) as error:
        # OpenSSL rewinds a key that it cannot read, which a pipe refuses.
        if type(error) is OSError and error.errno != errno.ESPIPE:
            raise
        raise InputError(
            "the ticket's credentials are damaged, perhaps by a non-breaking space from an editor"
            " or a chat; copy the file again as it is, or run `cotune ticket`"
        ) from None
    # Only a node has a listener's certificate, and any node is trusted at any address.
    made.check_hostname = False
    made.verify_mode = ssl.CERT_REQUIRED
    # With X25519, a handshake took four times as long on Debian's OpenSSL 3.0.
    made.set_ecdh_curve("prime256v1")
    return made


def showing(credentials: Credentials, listening: bool) -> ssl.SSLContext:
    made = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if listening else ssl.PROTOCOL_TLS_CLIENT)
    made.minimum_version = ssl.TLSVersion.TLSv1_3
    if listening:
        made.num_tickets = 0
    with _as_file(credentials.certificate) as shown, _as_file(credentials.private_key) as key:
        made.load_cert_chain(shown, key)
    return made


def named(name: str, identity: str | None = None) -> x509.Name:
    more = [x509.NameAttribute(_IDENTITY, identity)] if identity else []
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name), *more])


def _draft(
    holder: x509.Name, issuer: x509.Name, key: CertificateIssuerPrivateKeyTypes
) -> x509.CertificateBuilder:
    public = key.public_key()
    serial = int.from_bytes(x509.SubjectKeyIdentifier.from_public_key(public).digest[:16])
    return x509.CertificateBuilder(issuer, holder, public, serial, _VALID_FROM, _VALID_UNTIL)


def authority_draft(
    name: x509.Name, key: CertificateIssuerPrivateKeyTypes
) -> x509.CertificateBuilder:
    """RFC 5280 requires its usage and the key's identifiers, and Python 3.13 checks them."""
    return (
        _draft(name, name, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(_ONLY_SIGNS_CERTIFICATES, critical=True)
    )


def holders_draft(
    holder: x509.Name,
    issuer: x509.Name,
    key: CertificateIssuerPrivateKeyTypes,
    signer: CertificateIssuerPrivateKeyTypes,
    hosts: Sequence[str],
) -> x509.CertificateBuilder:
    signers_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key())
    made = _draft(holder, issuer, key).add_extension(signers_id, critical=False)
    if not hosts:
        return made
    return made.add_extension(x509.SubjectAlternativeName(map(name_of, hosts)), critical=False)


def name_of(host: str, as_range: bool = False) -> x509.GeneralName:
    try:
        return x509.IPAddress(
            ipaddress.ip_network(host) if as_range else ipaddress.ip_address(host)
        )
    except ValueError:
        return x509.DNSName(host)


def in_pem(
    authority: x509.Certificate,
    certificate: x509.Certificate,
    key: CertificateIssuerPrivateKeyTypes,
) -> Credentials:
    pem, plain = serialization.Encoding.PEM, serialization.NoEncryption()
    return Credentials(
        authority.public_bytes(pem).decode(),
        certificate.public_bytes(pem).decode(),
        key.private_bytes(pem, serialization.PrivateFormat.PKCS8, plain).decode(),
    )


def _shared(seed: bytes) -> Credentials:
    key, name = _key(seed, "shared"), named("cotune job")
    certificate = _draft(name, name, key).sign(key, None)
    return in_pem(certificate, certificate, key)


def _key(seed: bytes, purpose: str) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(derive_key(seed, purpose))


@contextlib.contextmanager
def _as_file(text: str) -> Iterator[str]:
    """`ssl` loads keys only from files, and a pipe keeps them off the disk."""
    reading, writing = os.pipe()
    try:
        with open(writing, "w", encoding="ascii") as pipe:
            pipe.write(text)
        yield f"/dev/fd/{reading}"
    finally:
        os.close(reading)
