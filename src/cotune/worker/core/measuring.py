"""Turns the vote of all workers into the step's measurement."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from cotune.codecs.interface import Usage
from cotune.core.configuration import Setting
from cotune.core.measurements import Measurement, Parts, Signals, Transfer
from cotune.worker.core.round_messages import Present, Ready

# A shorter wait for the slowest worker, as a share of the step, is not worth its report's bytes.
_NOTABLE_WAIT = 0.05


def measure(
    job: str, vote: Ready, setting: Setting, step_s: float, parts: Parts, signals: Signals
) -> Measurement:
    stamp = vote.stamp
    return Measurement(
        job,
        stamp.generation,
        stamp.step,
        stamp.version,
        setting,
        step_s,
        vote.compute_s,
        vote.codec_s,
        _by_pod(vote.transfers),
        with_usage(signals, setting, vote.usage),
        skipped=bool(vote.non_finite_ranks) or not vote.result_finite,
        attempts=stamp.attempt + 1,
        parts=parts,
    )


def with_slowest(step: Measurement, vote: Ready, ranks: Mapping[int, Present]) -> Measurement:
    is_notable = step.parts and step.parts.stragglers_s > _NOTABLE_WAIT * step.step_s
    if not is_notable or vote.slowest is None or vote.slowest not in ranks:
        return step
    return replace(step, slowest=(vote.slowest, ranks[vote.slowest].ports.host))


def with_usage(signals: Signals, setting: Setting, usage: Usage) -> Signals:
    """Adds what the coders sent in all pods, and the noise that they measured."""
    if setting.kind.sums_in_pod or not usage.values:
        return signals
    errors = ((setting.bits, usage.noise / usage.sampled),) if usage.sampled else ()
    return replace(signals, sent_bits=8 * usage.sent_bytes / usage.values, codec_errors=errors)


def _by_pod(transfers: Iterable[Transfer]) -> tuple[Transfer, ...]:
    """A pod's gateways send side by side."""
    pods: dict[int, Transfer] = {}
    for transfer in transfers:
        other = pods.get(transfer.pod, Transfer(transfer.pod, 0, 0.0))
        pods[transfer.pod] = Transfer(
            transfer.pod,
            transfer.sent_bytes + other.sent_bytes,
            max(transfer.busy_s, other.busy_s),
            max(transfer.capped_s, other.capped_s),
            max(transfer.round_trip_s, other.round_trip_s),
        )
    return tuple(pods[pod] for pod in sorted(pods))
