"""Puts a snapshot's manifest together from what the ranks say they have uploaded."""

from collections import defaultdict

from cotune.core.entries import Manifest
from cotune.worker.core.round_messages import Uploaded


class Uploads:
    """Follows one snapshot of one generation at a time. Its reports may come ahead of `expect`."""

    def __init__(self, generation: int, shards: int, since: int = 0) -> None:
        self._generation, self._shards, self._since = generation, shards, since
        self.awaited: int | None = None
        self._reports: dict[int, dict[int, Uploaded]] = defaultdict(dict)

    def expect(self, step: int) -> None:
        self.awaited = step
        for earlier in [other for other in self._reports if other < step]:
            del self._reports[earlier]

    def add(self, report: Uploaded) -> None:
        if report.generation == self._generation:
            self._reports[report.step][report.index] = report

    def conclude(self) -> Manifest | Uploaded | None:
        """Once: the awaited snapshot if the store holds it all, or else a shard that it refused."""
        if (step := self.awaited) is None:
            return None
        reports = [report for _, report in sorted(self._reports[step].items())]
        shards = tuple(report.shard for report in reports if report.shard)
        refused = next((report for report in reports if not report.shard), None)
        if not refused and len(shards) < self._shards:
            return None
        self.awaited = None
        if not refused and len({report.layout for report in reports} - {""}) > 1:
            why = "the ranks' models or optimizers hold different tensors, so its shards do not fit"
            refused = Uploaded(self._generation, step, 0, None, why)
        return refused or Manifest(
            self._generation, step, shards, self._since, reports[-1].own_step
        )
