"""Certificates for etcd and browsers, which check a host's name and want a NIST curve."""

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from cotune.core.tickets import Credentials
from cotune.transport.certificates import authority_draft, holders_draft, in_pem, name_of, named

# Keeps the key below the order of the curve.
_KEY_BYTES = 31


def issue_for_hosts(seed: bytes, authority: str, hosts: list[str], only: list[str]) -> Credentials:
    """A new key and certificate: a server's at `hosts`, or else a client's.

    If `only` names any hosts, the authority can vouch for no other, so it is safe to install.
    """
    signer = ec.derive_private_key(int.from_bytes(seed[:_KEY_BYTES]), ec.SECP256R1())
    key = ec.generate_private_key(ec.SECP256R1())
    root = authority_draft(named(authority), signer)
    certificate = holders_draft(named("cotune node"), named(authority), key, signer, hosts)
    if only:
        # A kind of name that is not listed would be left open.
        allowed = [name_of(host, True) for host in (*dict.fromkeys(only), "invalid", "0.0.0.0")]
        root = root.add_extension(x509.NameConstraints(allowed, None), critical=True)
    return in_pem(
        root.sign(signer, hashes.SHA256()), certificate.sign(signer, hashes.SHA256()), key
    )
