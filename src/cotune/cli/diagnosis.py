"""What holds a job back and what would help, in plain words."""

from collections.abc import Iterator
from operator import itemgetter

from cotune.cli.output import printable
from cotune.controller.core.status import ENDED, Explanation, JobStatus
from cotune.core.accounts import Suggestion
from cotune.history.report.formats import count, duration, rate, worker_time
from cotune.history.report.savings import at_least

# Each part of an account that is not the script's own work, and what to do about it.
_HINDRANCES = {
    "spine": ("waiting for gradients to cross the spine", ""),
    "stragglers": ("waiting for its slowest worker", "No one rank is to blame."),
    "pod": ("exchanging gradients inside its pods", "A larger batch for each worker would help."),
    "coding": ("compressing gradients", "More cores or a larger batch for each worker would help."),
    "faults": ("standstills, restarts and steps done again", "The entries below show each start."),
    "setbacks": ("switching settings, or undoing ones that failed", "A pin would keep it at one."),
}
_WORTH_SAYING, _WORTH_SAYING_S = 0.1, 1.0


def lines(explanation: Explanation) -> Iterator[str]:
    job, lately = explanation.job, explanation.lately
    if still := job.standstill:
        yield f"What holds it back: {printable(still.why)}."
    elif explanation.overdue_s:
        yield f"What holds it back: it has reported no step for {duration(explanation.overdue_s)}."
    if not lately.seconds:
        return
    has_ended = job.state in ENDED
    shares = {name: seconds / lately.seconds for name, seconds in lately.parts.items()}
    # A fault is rare, so it is weighed over the whole run.
    for name in ("faults", "setbacks"):
        shares[name] = job.totals.parts[name] / max(job.totals.seconds, lately.seconds)
    heading = "What held it back" if has_ended else "What holds it back"
    heading = "Until then" if explanation.overdue_s or still else heading
    if (share := shares[worst := max(_HINDRANCES, key=shares.__getitem__)]) < _WORTH_SAYING:
        own = shares["compute"] + shares["update"]
        yield f"{heading}: nothing much. Its own computing takes {own:.0%} of its time."
    else:
        what, remedy = _HINDRANCES[worst]
        remedy = remedy or _why_the_spine_is_slow(explanation)
        if worst == "stragglers" and (slow := explanation.straggler):
            remedy = f"That is rank {slow.rank}, on {printable(slow.host) or 'an unnamed host'}."
        least = at_least(job.totals) * (worst == "faults")
        yield f"{heading}: {what}, for {least}{share:.0%} of its time. {remedy}".strip()
    if job.totals.faults_s >= _WORTH_SAYING_S:
        yield f"Faults have cost it {at_least(job.totals)}{duration(job.totals.faults_s)} in all."
    yield from _beside_one_pod(job)
    if job.pinned and not has_ended:
        yield f"It is pinned at {job.pinned}; `cotune unpin` lets the tuner choose."
    elif explanation.frozen and not has_ended:
        yield "Tuning is frozen; `cotune unfreeze` lets the tuner choose."
    if explanation.terms:
        yield f"Its terms: {explanation.terms}."
    if explanation.advice:
        yield f"What may be quicker{' next time' * has_ended}, though only a run can tell:"
        yield from map(_advice_line, explanation.advice)
        if not has_ended:
            yield "`cotune terms` sets tolerance, min_bits, max_accumulation or mirror at once."


def _beside_one_pod(job: JobStatus) -> Iterator[str]:
    if not (profile := job.profile) or len(profile.pod_sizes) < 2 or not job.totals.batches:
        return
    steps, (compute_s, rest_s) = job.totals.batches / profile.accumulation, profile.work
    pod, size = max(profile.pod_sizes.items(), key=itemgetter(1))
    runs = {
        "as it ran": (job.workers, job.totals.trained_s),
        "with all its workers in one pod": (job.workers, steps * (compute_s + rest_s)),
        f"on its {count(size, 'worker')} in pod {pod} alone": (
            size,
            steps * (compute_s * job.workers / size + rest_s),
        ),
    }
    yield "The same batches take, by estimate:"
    for how, (workers, seconds) in runs.items():
        yield f"  {duration(seconds, 2)} and {worker_time(workers * seconds, 2)} {how}"
    if profile.may_rest and profile.pod_sizes.get(profile.first_pod or 0, size) < size:
        yield f"Rank 0's pod computes while the others rest, so launch rank 0 in pod {pod}."


def _why_the_spine_is_slow(explanation: Explanation) -> str:
    if not (current := explanation.job.current) or explanation.capped is None:
        return ""
    if explanation.capped > 0.5:
        return f"Its ceiling of {rate(current.grant.ceiling)}, from the operator, sets the pace."
    return "The link is too slow, or too full of other traffic."


def _advice_line(advice: Suggestion) -> str:
    risk = " It could raise the final loss." * advice.can_hurt
    return f"  {advice.option}: it could then run at {advice.setting}.{risk}"
