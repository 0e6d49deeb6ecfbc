import pytest

from cotune.cluster.calls import NodeReport
from cotune.cluster.model import Node
from cotune.cluster.status import can_go_on_without
from cotune.storage.rejoin import Phase, Position, Standing


@pytest.mark.parametrize(("full", "may"), [(1, True), (2, False)])
def test_full_replicas_are_overridden_only_if_a_majority_of_copies_remains(full, may):
    standings = (Standing(Phase.STOPPED, 1, Position(1, 5), number < full) for number in range(3))
    reports = {
        Node("controller", number): NodeReport(state="waiting", ledger=standing)
        for number, standing in enumerate(standings)
    }
    assert can_go_on_without(Node("controller", 0), reports) == may
