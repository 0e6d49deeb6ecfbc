"""Each round runs under exactly one version on every worker, and leaves all with equal weights.

While pods stream those are the agreed weights, and the workers of a pod also share their own.
A twin's prediction must be the very gradient of its rank.
"""

from cotune.core.configuration import Stamp
from cotune.history.check.evidence import JobEvidence
from cotune.history.check.verdict import Verdict
from cotune.history.events import RoundApplied


def check_rounds(job: JobEvidence, verdict: Verdict) -> None:
    restored = {(event.generation, event.rank): event.after_step for event in job.entered}
    began_with = {(event.generation, event.rank): event.digest for event in job.entered}
    pod_witnesses: dict[tuple[int, int, int], RoundApplied] = {}
    gradients: dict[tuple[Stamp, int], int] = {}
    for (generation, rank), log in job.applied.items():
        last_step = restored.get((generation, rank), log[0].stamp.step - 1)
        for event in log:
            witness = job.rounds[generation, event.stamp.step]
            verdict.evidence["one-version"] += witness is not event
            fault = _fault(event, witness, last_step)
            if event.local and not fault:
                key = generation, event.stamp.step, event.local.pod
                fault = _local_fault(event, pod_witnesses.setdefault(key, event))
            for whose, digest in event.gradients:
                if gradients.setdefault((event.stamp, whose), digest) != digest:
                    fault = fault or f"another worker added another gradient for rank {whose}"
            if event.empty and event.digest != began_with.get((generation, rank)):
                fault = fault or "an empty round left other weights than its generation began with"
            if fault:
                where = f"rank {rank}, step {event.stamp.step} of generation {generation}"
                verdict.breach("one-version", event.at, job.name, f"{where}: {fault}")
                break  # All that this worker did later follows from it.
            last_step = event.stamp.step


def _fault(event: RoundApplied, witness: RoundApplied, last_step: int) -> str | None:
    if event.foreign_stamps:
        return f"merged data stamped {event.foreign_stamps[0]} into {event.stamp}"
    if event.stamp.step != last_step + 1:
        return f"applied straight after step {last_step}"
    if event.stamp != witness.stamp:
        return f"applied {event.stamp}, but rank {witness.rank} applied {witness.stamp}"
    if event.setting != witness.setting:
        return f"ran at {event.setting}, but rank {witness.rank} ran at {witness.setting}"
    if event.skipped != witness.skipped:
        return f"only one of it and rank {witness.rank} skipped the update"
    if event.digest != witness.digest:
        return f"its weights differ from those of rank {witness.rank}"
    if (event.local is None) != (witness.local is None):
        return f"only one of it and rank {witness.rank} streamed it"
    return None


def _local_fault(event: RoundApplied, in_its_pod: RoundApplied) -> str | None:
    assert event.local
    if event.local.updates > (event.setting.local_steps if event.setting.kind.pods_differ else 0):
        return f"its pod made {event.local.updates} updates by itself at {event.setting}"
    if event.local != in_its_pod.local:
        return f"its own weights differ from those of rank {in_its_pod.rank}, in the same pod"
    return None
