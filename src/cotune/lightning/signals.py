"""SIGTERM on any rank ends `fit` on all of them, once the job is saved.

The stock handler broadcasts, for a loop that listens before every batch. Here the job passes it on.
"""

import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from threading import current_thread, main_thread
from typing import Any

from lightning.pytorch.trainer.connectors.signal_connector import _SignalConnector
from lightning.pytorch.utilities.exceptions import SIGTERMException

from cotune.torch.adapter import TrainerAdapter


def terminated(job: TrainerAdapter) -> SIGTERMException:
    """Lightning's exits with 0, for which a launcher would never start this rank again."""
    must_restart = "JOB_COMPLETION_INDEX" in os.environ or (job.peers and job.peers.has_lost_one)
    return SIGTERMException(128 + signal.SIGTERM) if must_restart else SIGTERMException()


class Signals(_SignalConnector):
    def _sigterm_notifier_fn(self, signum: Any, _: Any) -> None:
        if not self.received_sigterm and (launcher := self.trainer.strategy.launcher):
            launcher.kill(signum)
        self.received_sigterm = True

    @contextmanager
    def ending_all(self, job: TrainerAdapter) -> Iterator[None]:
        stock = signal.getsignal(signal.SIGTERM)
        if current_thread() is not main_thread() or not callable(stock):
            yield
            return

        def handle(number: int, frame: Any) -> None:
            if job.peers:  # Also if the job has not held it back.
                job.peers.tell(number)
                job.peers.close()
            stock(number, frame)
            # From there the script would go on to wait for workers that may be gone.
            if job.is_in_job:
                raise terminated(job)

        vars(handle)["ends_script"] = True
        signal.signal(signal.SIGTERM, handle)
        try:
            yield
        finally:
            if signal.getsignal(signal.SIGTERM) is handle:
                signal.signal(signal.SIGTERM, stock)
