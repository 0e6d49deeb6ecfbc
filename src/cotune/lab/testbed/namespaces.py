"""Network namespaces that last while a file descriptor holds them, and cables between them."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from cotune.lab.testbed.sandbox import NEW_NETWORK, NoNamespaces, system_call

# Every cable has the same two hardware addresses, and each end knows the other for good. Nothing
# then asks ARP, whose table has one small limit for the whole machine.
_NEAR_END, _FAR_END = "02:00:00:00:00:01", "02:00:00:00:00:02"
_OTHER_END = "169.254.0.1"

_SETTINGS = {
    "ipv4/ip_forward": "1",
    "ipv4/conf/all/rp_filter": "0",
    "ipv4/conf/default/rp_filter": "0",
}


def _open_current() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextmanager
def _coming_back() -> Iterator[None]:
    home = _open_current()
    try:
        yield
    finally:
        system_call("setns", home, NEW_NETWORK)
        os.close(home)


class Namespace:
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        # Other processes of the run can open it by this name.
        self.path = f"/proc/{os.getpid()}/fd/{descriptor}"

    @classmethod
    def at(cls, path: str) -> "Namespace":
        return cls(os.open(path, os.O_RDONLY))

    @classmethod
    def current(cls) -> "Namespace":
        """The sandbox's own namespace, made ready for cables."""
        for name, value in _SETTINGS.items():
            Path("/proc/sys/net", name).write_text(value)
        with suppress(FileNotFoundError):
            Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
        namespace = cls(_open_current())
        namespace.ip("link set lo up")
        return namespace

    @classmethod
    def create(cls) -> "Namespace":
        with _coming_back():
            system_call("unshare", NEW_NETWORK)
            return cls.current()

    @property
    def command_prefix(self) -> list[str]:
        """Put before a command to run it in here."""
        return ["nsenter", f"--net={self.path}"]

    def move_in(self) -> None:
        """Move the calling thread here for good."""
        system_call("setns", self._descriptor, NEW_NETWORK)

    @contextmanager
    def entered(self) -> Iterator[None]:
        """Sockets and processes that the calling thread makes meanwhile belong here."""
        with _coming_back():
            self.move_in()
            yield

    def ip(self, *commands: str) -> None:
        self._batch("ip", commands)

    def tc(self, *commands: str) -> None:
        self._batch("tc", commands)

    def _batch(self, tool: str, commands: tuple[str, ...]) -> None:
        with self.entered():
            done = subprocess.run(
                [tool, "-batch", "-"], input="\n".join(commands), capture_output=True, text=True
            )
        if done.returncode != 0:
            raise NoNamespaces(f"`{tool}` failed at {commands}: {' '.join(done.stderr.split())}")


def connect(near: Namespace, near_device: str, far: Namespace, far_device: str) -> None:
    near.ip(
        f"link add {near_device} type veth peer name {far_device} netns {far.path}",
        *bring_up(near_device, is_near=True),
    )
    far.ip(*bring_up(far_device, is_near=False))


def bring_up(device: str, is_near: bool) -> list[str]:
    """The `ip` commands that make one end of a cable ready."""
    own, other = (_NEAR_END, _FAR_END) if is_near else (_FAR_END, _NEAR_END)
    return [
        f"link set {device} address {own} up",
        f"neighbour add {_OTHER_END} lladdr {other} dev {device} nud permanent",
    ]


def route(destination: str, device: str) -> str:
    """The `ip` command that sends `destination` down a cable."""
    return f"route add {destination} via {_OTHER_END} dev {device} onlink"
