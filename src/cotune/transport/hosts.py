"""What a host's name means on this machine, which may not be what it means to the others."""

import asyncio
import socket
from collections.abc import Collection
from ipaddress import ip_address

import psutil

from cotune.core.tickets import Address

# To listen on: all of this machine's addresses. To connect to: this machine.
EVERYWHERE = "0.0.0.0"


def listening_address(host: str) -> str:
    """Where to listen for those who call `host`.

    Debian resolves a machine's own name to 127.0.1.1. Its own processes call that address and other
    machines call another, so only listening everywhere serves both.
    """
    if _is_numeric(host):
        return host
    address = _address_of(host)
    return EVERYWHERE if host != "localhost" and ip_address(address).is_loopback else address


def address_towards(peer: Address) -> str:
    """The address from which this machine reaches `peer`. No packet is sent."""
    address = _address_of(peer.host)
    with socket.socket(family_of(address), socket.SOCK_DGRAM) as route:
        route.connect((address, peer.port))
        return str(route.getsockname()[0])


def addresses_on(interface: str) -> list[str]:
    """IPv4 first. No peer could call a link-local IPv6 one, which holds this machine's scope."""
    found = psutil.net_if_addrs().get(interface, ())
    families = socket.AF_INET, socket.AF_INET6
    return [it.address for it in found if it.family in families and "%" not in it.address]


def is_among(host: str, addresses: Collection[str]) -> bool:
    """Any address on loopback stands for all of them."""
    try:
        own = ip_address(_address_of(host))
    except OSError:
        return False
    return any(
        own == it or (own.is_loopback and it.is_loopback) for it in map(ip_address, addresses)
    )


async def resolve(host: str) -> str:
    return host if _is_numeric(host) else await asyncio.to_thread(_address_of, host)


def family_of(address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def is_loopback(host: str) -> bool:
    return host == "localhost" or host.startswith("127.")


def is_local(host: str) -> bool:
    try:
        with socket.socket() as probe:
            probe.bind((host, 0))
    except OSError:
        return False
    return True


def own_names() -> tuple[str, str]:
    """In lower case, as the cluster file's are."""
    return (host := socket.gethostname().lower()), host.partition(".")[0]


def is_own_name(host: str) -> bool:
    """As `is_local`, but with no look-up, so that it may be asked of thousands."""
    return is_local(host) if _is_numeric(host) else host in own_names()


def _address_of(host: str) -> str:
    """IPv4 if there is one, so that those who listen and those who call make the same choice."""
    found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    return str(min(found, key=lambda each: each[0] != socket.AF_INET)[-1][0])


def _is_numeric(host: str) -> bool:
    try:
        ip_address(host)
    except ValueError:
        return False
    return True
