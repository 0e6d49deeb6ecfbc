"""A job's setting, bytes and waiting, as numbers for a training dashboard."""

from typing import NamedTuple, Protocol

from cotune.core.configuration import Setting
from cotune.core.measurements import Measurement


class ScalarWriter(Protocol):
    """Such as TensorBoard's `SummaryWriter`."""

    def add_scalar(self, tag: str, value: float, step: int, /) -> object: ...


class _Sums(NamedTuple):
    steps: float = 0.0
    step_s: float = 0.0
    waiting_s: float = 0.0
    spine_s: float = 0.0
    sent_bytes: float = 0.0


class Gauges:
    """One thread may `add` while another reads."""

    def __init__(self) -> None:
        self.setting: Setting | None = None
        self._sums = self._read_at = _Sums()
        self._means: dict[str, float] = {}
        # Of the last step, if it was coded or streamed.
        self._coding: dict[str, float] = {}

    def add(self, step: Measurement) -> None:
        assert step.parts
        waiting_s = step.step_s - step.parts.compute_s - step.parts.update_s
        sent = sum(transfer.sent_bytes for transfer in step.transfers)
        added = 1, step.step_s, max(waiting_s, 0.0), step.parts.spine_s, sent
        self._sums = _Sums(*map(sum, zip(self._sums, added, strict=True)))
        noise = {} if step.setting.kind.sums_in_pod else {"added_noise": step.codec_error or 0.0}
        bits = step.signals.sent_bits
        self._coding = {} if bits is None else {"sent_bits": bits, **noise}

    def read(self) -> dict[str, float]:
        """Means over the steps since the last reading, which stands if there have been none."""
        before, self._read_at = self._read_at, self._sums
        steps, *sums = (now - then for now, then in zip(self._read_at, before, strict=True))
        if steps:
            means = (each / steps for each in sums)
            self._means = dict(zip(_Sums._fields[1:], means, strict=True))
        if not (setting := self.setting):
            return {}
        knobs = {"bits": setting.step_bits, "accumulation": setting.accumulation}
        gauges = {**knobs, "streaming": setting.kind.sends_weights, **self._means, **self._coding}
        return {f"cotune/{name}": float(value) for name, value in gauges.items()}
