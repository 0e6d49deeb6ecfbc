"""What a mirrored step's replicas would have added to their own ranks' sums.

The lead's pod may commit steps that a rank of another never ends. These make up for that rank.
"""

from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from typing import Any

from lightning.pytorch.trainer.connectors.logger_connector.result import _ResultCollection
from torch import Tensor
from torchmetrics import Metric

from cotune.lightning.rank_sums import COUNT, Sums, copy_of, sums_of
from cotune.torch.tools import swapped


class ReplicaSums:
    def __init__(self, results: _ResultCollection) -> None:
        self._results = results
        # By rank, for the step under way.
        self._logged: dict[int, _ResultCollection] = {}
        self._metrics: dict[int, dict[str, Sums]] = {}

    def clear(self) -> None:
        for rank in self._metrics:
            self._logged[rank].reset()
        self._metrics = {}

    @contextmanager
    def counting(self, rank: int, batch: Any, metrics: Mapping[str, Metric]) -> Iterator[None]:
        """Inside a replica's pass, as the job takes back what that assigns to a module."""
        logged = self._logged.setdefault(rank, _ResultCollection(training=True))
        logged.batch, logged.batch_size = batch, None
        before = self._metrics.get(rank, {})

        def log(hook: str, name: str, value: Any, **options: Any) -> None:
            if isinstance(value, Tensor) and options["on_epoch"]:  # A step's would meet the others.
                logged.log(hook, name, value, **options | {"on_step": False})

        with ExitStack() as stack:
            stack.enter_context(swapped(self._results, log=log))
            for name, metric in metrics.items():
                empty = {key: copy_of(it) for key, it in metric._defaults.items()} | {COUNT: 0}
                stack.enter_context(swapped(metric, **before.get(name, empty), _computed=None))
            yield
            self._metrics[rank] = {n: sums_of(it) for n, it in metrics.items() if it._update_count}

    def now(self) -> dict[int, Sums]:
        return {
            rank: {"metrics": metrics, "logged": self._logged_by(rank)}
            for rank, metrics in self._metrics.items()
        }

    def _logged_by(self, rank: int) -> dict[str, Sums]:
        return {key: sums_of(it) for key, it in self._logged[rank].items() if not it.has_reset}
