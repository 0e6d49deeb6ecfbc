"""Wherever a signal or an exit meets the script's thread, the job ends as an unbroken one does."""

from unittest.mock import patch

import pytest

from cotune.torch.boundary import StepBoundary
from cotune.worker.core.life import Custody
from rigs.explorer.scripts import explore
from tests.pytorch.killing import on_cluster


def test_seeded_faults_reach_every_state_of_the_scripts_table(issue_ticket, tmp_path):
    moves = set()
    for seed in 0, 4, 5, 17:
        moves |= on_cluster(issue_ticket, tmp_path, workers=1).run(explore, seed)[0]
    table = Custody().table
    met = {table[state][event] for name, state, event in moves if name == "Custody"}
    assert met == table.keys()


def saving_anywhere(seed):
    with patch.object(StepBoundary, "doubt", lambda _: ""):
        explore(seed)


def test_they_catch_a_build_that_saves_before_the_scheduler_has_stepped(issue_ticket, tmp_path):
    with pytest.raises(RuntimeError, match="not equal"):
        on_cluster(issue_ticket, tmp_path, workers=1).run(saving_anywhere, 83)
