"""An emulated cluster network: pods, their links to the spine, and hosts.

    host --spine0-- pod router ==up==> spine ==down==> pod router --spine0-- host
      \\_____eth0_______________________ hub _____________________eth0______/

Only `up` and `down` are limited. Traffic inside a pod, and to or from a host in no pod, goes
through the hub, so all that leaves a host by `spine0` crosses the spine.
"""

from collections import Counter
from ipaddress import IPv4Network
from typing import Literal, NamedTuple

from cotune.core.errors import InputError
from cotune.lab.testbed import distance
from cotune.lab.testbed.counters import QueueCounters
from cotune.lab.testbed.namespaces import Namespace, connect, route
from cotune.lab.testbed.shaping import LinkShape, counted, spine_link

Direction = Literal["up", "down"]
DIRECTIONS: tuple[Direction, ...] = ("up", "down")
# Whether a host's packets are lost on their way to it, or from it.
Side = Literal["to", "from"]

# An address is 10.ZONE.x.y. A pod's zone is its number; its tenants' far ends are 128 higher.
MOST_PODS = 120
FAR_ZONES = 128
NO_POD_ZONE = 127
_PODS, _FAR_ENDS = "10.0.0.0/9", f"10.{FAR_ZONES}.0.0/9"
_MACHINE_BITS = 6
MOST_MACHINES = 1 << _MACHINE_BITS
TENANT_DEVICE = "tenant"


class Host:
    """A machine: any number of processes with one address."""

    # The device that has `address`, for programs such as gloo that ask for one.
    device = "eth0"

    def __init__(self, namespace: Namespace, address: str, pod: int | None) -> None:
        self.namespace = namespace
        self.address = address
        self.pod = pod
        self._counters = QueueCounters(namespace)

    def command(self, *arguments: str) -> list[str]:
        """The command line that runs `arguments` on this host."""
        return [*self.namespace.command_prefix, *arguments]

    def spine_bytes(self) -> int:
        """All that it has sent towards the spine, with headers and retransmissions."""
        return self._counters.read()["spine0"].sent_bytes


class LinkCount(NamedTuple):
    """Running totals of what one direction of a link delivered and dropped."""

    total_bytes: int
    tenant_bytes: int
    fleet_bytes: int
    dropped_packets: int


class LinkTap:
    """Reads one pod's link. Another process can make one from the same namespaces' paths."""

    def __init__(self, pod: int, router: Namespace, spine: Namespace) -> None:
        self._pod = pod
        self._router = QueueCounters(router)
        self._spine = QueueCounters(spine)
        self._fleet_bytes = Counter[Direction]()

    def read(self) -> dict[Direction, LinkCount]:
        router, spine = self._router.read(), self._spine.read()
        counts: dict[Direction, LinkCount] = {}
        for direction in DIRECTIONS:
            link = router["uplink"] if direction == "up" else spine[f"downlink{self._pod}"]
            beyond = spine if direction == "up" else router
            tenant_bytes = sum(
                count.sent_bytes
                for device, count in beyond.items()
                if device.startswith(f"{TENANT_DEVICE}{self._pod}-")
            )
            # The two sides are read a moment apart, so their difference can dip.
            fleet_bytes = max(self._fleet_bytes[direction], link.sent_bytes - tenant_bytes)
            self._fleet_bytes[direction] = fleet_bytes
            counts[direction] = LinkCount(
                link.sent_bytes, tenant_bytes, fleet_bytes, link.dropped_packets
            )
        return counts


def block(zone: int, machine: int) -> IPv4Network:
    """The addresses that one machine gives out in one zone."""
    return IPv4Network(f"10.{zone}.{machine * 256 // MOST_MACHINES}.0/{16 + _MACHINE_BITS}")


class Edge:
    """One machine's hosts, and the hub and routers that they plug into.

    Make it after `sandbox.enter()`. It lasts as long as the calling process.
    """

    def __init__(self, pods: int, shape: LinkShape, machine: int = 0) -> None:
        self.shape = shape
        self.machine = machine
        self.hub = Namespace.create()
        self.routers = [Namespace.create() for _ in range(pods)]
        self._addresses_used = Counter[tuple[int, int]]()
        # The calling process, which reaches every host without the spine.
        self.here = self._attach(Namespace.current(), None)

    def add_host(self, pod: int | None = None) -> Host:
        return self._attach(Namespace.create(), pod)

    def new_address(self, zone: int, machine: int | None = None) -> str:
        """Machines that ask in the same order agree on each other's addresses."""
        where = zone, self.machine if machine is None else machine
        self._addresses_used[where] += 1
        addresses = block(*where)
        if self._addresses_used[where] >= addresses.num_addresses:
            raise InputError(f"a machine can run {addresses.num_addresses - 1} jobs a pod at most")
        return str(addresses[self._addresses_used[where]])

    def cut(self, host: Host, side: Side) -> None:
        """Lose, silently, every packet to or from a host."""
        self._set_rule("add", host, side)

    def mend(self, host: Host, side: Side) -> None:
        self._set_rule("del", host, side)

    def _set_rule(self, verb: str, host: Host, side: Side) -> None:
        routers = [self.hub] if host.pod is None else [self.hub, self.routers[host.pod]]
        for router in routers:
            router.ip(f"rule {verb} {side} {host.address} blackhole")

    def _attach(self, namespace: Namespace, pod: int | None) -> Host:
        address = self.new_address(NO_POD_ZONE if pod is None else pod)
        port = address.removeprefix("10.")
        connect(namespace, Host.device, self.hub, port)
        self.hub.ip(route(address, port))
        namespace.ip(f"address add {address}/32 dev {Host.device}")
        if pod is None:
            namespace.ip(route("10.0.0.0/8", Host.device))
            return Host(namespace, address, pod)
        connect(namespace, "spine0", self.routers[pod], port)
        self.routers[pod].ip(route(address, port))
        namespace.ip(
            f"link set spine0 gso_max_segs {self.shape.segments}",
            route(f"10.{pod}.0.0/16", Host.device),
            route(f"10.{NO_POD_ZONE}.0.0/16", Host.device),
            route("10.0.0.0/8", "spine0"),
        )
        namespace.tc(counted("spine0"))
        return Host(namespace, address, pod)


class Network(Edge):
    """An edge with the spine behind it: all that a run on one machine needs."""

    def __init__(self, pods: int, shape: LinkShape) -> None:
        super().__init__(pods, shape)
        self.spine = Namespace.create()
        self.taps = [self._link(pod, router) for pod, router in enumerate(self.routers)]
        if shape.round_trip_s:
            # Only the fleet's packets go from one pod to another.
            self._delay = distance.add_delay(self.spine, shape.round_trip_s / 2)
            self.spine.ip(
                f"route add default dev {distance.DEVICE} table 1",
                *(f"rule add iif downlink{pod} to {_PODS} table 1" for pod in range(pods)),
            )

    def _link(self, pod: int, router: Namespace) -> LinkTap:
        down = f"downlink{pod}"
        connect(router, "uplink", self.spine, down)
        router.ip(route("default", "uplink"))
        self.spine.ip(route(f"10.{pod}.0.0/16", down))
        router.tc(*spine_link("uplink", self.shape, f"dst {_FAR_ENDS}"))
        self.spine.tc(*spine_link(down, self.shape, f"src {_FAR_ENDS}"))
        return LinkTap(pod, router, self.spine)
