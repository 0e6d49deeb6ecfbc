"""The `seed` option, against a job's checkpoint."""

import pytest

from cotune.core.errors import InputError
from tests.pytorch.killing import on_cluster
from tests.pytorch.toys import line_job, line_updates


def over_seeds():
    steps = [len(line_updates([[1], [2]], {"seed": 1})) for _ in range(2)]
    with pytest.raises(InputError, match="a ticket under a new name for each seed"):
        line_job([[1], [2]], seed=2)
    return steps


def test_a_loop_over_seeds_needs_a_ticket_for_each(issue_ticket, tmp_path):
    assert on_cluster(issue_ticket, tmp_path, workers=1).run(over_seeds) == [[2, 0]]
