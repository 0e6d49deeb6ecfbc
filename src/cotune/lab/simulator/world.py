"""What every actor of a simulation shares."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from cotune.history.events import Event
from cotune.lab.scenario.faults import STORE_NODES
from cotune.lab.scenario.model import Scenario
from cotune.lab.simulator.clock import Clock
from cotune.lab.simulator.spine import Spine


class Nodes:
    """Nodes of one kind, and which of them faults have taken out. Faults may overlap."""

    def __init__(self, count: int) -> None:
        self.count = count
        self._faults: Counter[int] = Counter()

    def fail(self, node: int) -> None:
        self._faults[node] += 1

    def heal(self, node: int) -> None:
        self._faults[node] -= 1

    def is_up(self, node: int) -> bool:
        return not self._faults.get(node)

    @property
    def majority_up(self) -> bool:
        return 2 * sum(map(self.is_up, range(self.count))) > self.count


class Store(Nodes):
    """A node that has lost data has it back as soon as it is up beside one that has not."""

    def __init__(self, count: int) -> None:
        super().__init__(count)
        # By node, the time from which it lacks what was stored; and spans that all have lacked.
        self._lacks: dict[int, float] = {}
        self._lost: list[tuple[float, float]] = []

    def lose(self, node: int, since: float, now: float) -> None:
        self._lacks[node] = min(since, self._lacks.get(node, since))
        if len(self._lacks) == self.count:
            self._lost.append((max(self._lacks.values()), now))
            self._lacks.clear()

    def heal(self, node: int) -> None:
        super().heal(node)
        up = set(filter(self.is_up, range(self.count)))
        if up - self._lacks.keys():
            self._lacks = {each: since for each, since in self._lacks.items() if each not in up}

    def has_lost(self, stored_at: float) -> bool:
        return any(since <= stored_at <= until for since, until in self._lost)


@dataclass
class World:
    scenario: Scenario
    record: Callable[[Event], None]

    def __post_init__(self) -> None:
        self.clock = Clock()
        self.spine = Spine(self.scenario, self.clock)
        self.store = Store(STORE_NODES)
        self.monitors = Nodes(self.scenario.network.pods)
