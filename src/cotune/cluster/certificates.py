"""Certificates for etcd and browsers, which check a host's name and want a NIST curve."""

import ipaddress

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from cotune.core.tickets import Credentials
from cotune.transport.certificates import authority_draft, draft, in_pem, named

# Keeps the key below the order of the curve.
_KEY_BYTES = 31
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


def issue_for_hosts(seed: bytes, authority: str, hosts: list[str], only: list[str]) -> Credentials:
    """A new key and certificate: a server's at `hosts`, or else a client's.

    If `only` names any hosts, the authority can vouch for no other, so it is safe to install.
    """
    signer = ec.derive_private_key(int.from_bytes(seed[:_KEY_BYTES]), ec.SECP256R1())
    key = ec.generate_private_key(ec.SECP256R1())
    # RFC 5280 requires these three, and Python 3.13 checks them by default.
    signers_id = x509.SubjectKeyIdentifier.from_public_key(signer.public_key())
    root = authority_draft(named(authority), signer).add_extension(signers_id, critical=False)
    root = root.add_extension(_ONLY_SIGNS_CERTIFICATES, critical=True)
    certificate = draft(named("cotune node"), named(authority), key).add_extension(
        x509.AuthorityKeyIdentifier.from_issuer_subject_key_identifier(signers_id), critical=False
    )
    if hosts:
        names = x509.SubjectAlternativeName(map(_name_of, hosts))
        certificate = certificate.add_extension(names, critical=False)
    if only:
        # A kind of name that is not listed would be left open.
        allowed = [_name_of(host, True) for host in (*dict.fromkeys(only), "invalid", "0.0.0.0")]
        root = root.add_extension(x509.NameConstraints(allowed, None), critical=True)
    return in_pem(
        root.sign(signer, hashes.SHA256()), certificate.sign(signer, hashes.SHA256()), key
    )


def _name_of(host: str, as_range: bool = False) -> x509.GeneralName:
    try:
        return x509.IPAddress(
            ipaddress.ip_network(host) if as_range else ipaddress.ip_address(host)
        )
    except ValueError:
        return x509.DNSName(host)
