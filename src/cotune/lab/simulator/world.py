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


@dataclass
class World:
    scenario: Scenario
    record: Callable[[Event], None]

    def __post_init__(self) -> None:
        self.clock = Clock()
        self.spine = Spine(self.scenario, self.clock)
        self.store = Nodes(STORE_NODES)
        self.monitors = Nodes(self.scenario.network.pods)
