"""Checks on what a job says, so that a faulty one cannot harm the controller or other jobs."""

from collections.abc import Container
from math import inf

from msgspec import ValidationError, convert
from msgspec.structs import astuple

from cotune.core.configuration import Setting
from cotune.core.jobs import MAX_WEIGHT, JobSpec
from cotune.core.measurements import Measurement
from cotune.core.messages import MAX_DOORS, MAX_HOLDERS, MAX_TEXT, MEASUREMENTS_PER_REPORT, Report
from cotune.core.terms import Limits

MAX_LIVE_JOBS = 4096
MAX_OFFERED = 1024
MAX_SHARDS = 1024
MAX_ACCUMULATION = 4096
MAX_WORKERS = 65_536
MAX_GRADIENT_BYTES = 10**13
_LEAST_BITS = 1e-4
_MAX_PODS = 1024
_MAX_COUNT = 2**53
_MAX_RUNGS = 64
_MAX_REASON = 4 * MAX_TEXT


def spec_fault(job: str, spec: JobSpec, pods: Container[int]) -> str | None:
    """Why a job cannot be admitted as it describes itself."""
    if spec.name != job:
        return f"the key of job {job!r} cannot start job {spec.name[:MAX_TEXT]!r}"
    if any(setting.accumulation > MAX_ACCUMULATION for setting in (spec.default, *spec.offered)):
        return f"accumulation and max_accumulation are at most {MAX_ACCUMULATION:,}"
    if not 0 < len(spec.offered) <= MAX_OFFERED or len(spec.wire_bits) > _MAX_RUNGS:
        return f"a job offers 1 to {MAX_OFFERED} settings, on at most {_MAX_RUNGS} rungs"
    if len(spec.harmless) > len(spec.offered) or not 0 < (spec.length or 1) < _MAX_COUNT:
        return "a job's harmless settings, or its schedule's length, are out of range"
    for setting in (spec.default, *spec.offered):
        if not _is_setting(setting):
            return f"{setting} is not a setting"
    if not spec.pod_sizes or min(spec.pod_sizes.values()) < 1:
        return "a job needs at least one worker in each of its pods"
    if spec.workers > MAX_WORKERS:
        return f"a job has at most {MAX_WORKERS:,} workers"
    if unknown := sorted(pod for pod in spec.pod_sizes if pod not in pods):
        return f"the cluster file has no link for pod {unknown[0]}"
    sizes = (spec.gradient_bytes, spec.weight, *(bits for _, bits in spec.wire_bits))
    if not all(0 < size < inf for size in sizes):
        return "a job's gradient size, weight and bits must be above zero"
    costs = [spec.cores - 1, *(amount for cost in spec.costs for amount in astuple(cost))]
    if len(spec.costs) > _MAX_RUNGS or not all(0 <= amount < _MAX_COUNT for amount in costs):
        return "a job's cores, or the costs of its rungs, are out of range"
    if fault := weight_fault(spec.weight):
        return fault
    if spec.gradient_bytes > MAX_GRADIENT_BYTES:
        return f"a job's gradient has at most {MAX_GRADIENT_BYTES:,} bytes"
    if spec.target_loss is not None and not -inf < spec.target_loss < inf:
        return "a job's target loss must be a finite number"
    if not (0 <= spec.tolerance <= 1 and 0 <= spec.extra_training <= 1):
        return "a job's tolerance and extra training are shares, from 0 to 1"
    if max(len(spec.family or ""), len(spec.owner)) > MAX_TEXT:
        return f"the name of a family or an owner has at most {MAX_TEXT} characters"
    try:
        limits = convert(spec.limits or {}, Limits)
    except ValidationError:
        return "its limits cannot be made out"
    if not all(0 <= (it or 0) <= 1 for it in (limits.tolerance, limits.extra_training)):
        return "its limits are out of range"
    return None


def weight_fault(weight: float) -> str | None:
    is_within = 1 / MAX_WEIGHT <= weight <= MAX_WEIGHT
    return None if is_within else f"a job's weight is from {1 / MAX_WEIGHT:g} to {MAX_WEIGHT:g}"


def report_fault(job: str, report: Report) -> str | None:
    """Why a report from the network must not reach the controller."""
    counts = [report.witnessed, report.generation, report.announced, report.committed]
    counts += (report.left, report.taken, report.request.after if report.request else 0)
    if request := report.request:
        held = [position for position in (request.live, request.copy) if position]
        if any(generation > request.after for generation, _ in held):
            return "its workers hold a state of a generation that none was in"
        counts += (count for position in (*held, request.stashed or ()) for count in position)
        counts += (*(request.holds or ()), *(request.upload or ()))
    counts += report.holds or ()
    own, holders = (request.doors, request.holders) if request else ((), ())
    for doors, most in (report.doors, MAX_DOORS), (own, MAX_DOORS), (holders, MAX_HOLDERS):
        is_sound = (len(host) <= MAX_TEXT and 0 <= port < 2**16 for host, port in doors)
        if len(doors) > most or not all(is_sound):
            return "its workers' addresses are out of range"
    texts = [report.ending.why] if report.ending else []
    manifests = [report.checkpoint] if report.checkpoint else []
    if entry := report.entry:
        saved = entry.configuration
        if saved.job != job:
            return "it holds an entry of another job"
        texts += (saved.reason.code, saved.reason.text, entry.ending.why if entry.ending else "")
        counts += (saved.generation, saved.version, saved.effective_step)
        manifests += [entry.checkpoint] if entry.checkpoint else []
    counts += (manifest.step for manifest in manifests)
    clocks = [abs(report.clock), abs(report.epoch), report.waited_s, report.cut_off_s]
    if standstill := report.standstill:
        texts += standstill.cause, standstill.why
        clocks.append(standstill.seconds)
    if not all(0 <= count < _MAX_COUNT for count in (*counts, *clocks)):
        return "a count is out of range"
    if any(len(text) > _MAX_REASON for text in texts):
        return f"it has a text of over {_MAX_REASON} characters"
    if report.ending and report.ending.outcome == "cancelled":
        return "only an operator can cancel a job"
    if len(report.joining) > _MAX_PODS:
        return f"it names over {_MAX_PODS} pods"
    if len(report.measurements) > MEASUREMENTS_PER_REPORT:
        return f"it has over {MEASUREMENTS_PER_REPORT} measurements"
    for manifest in manifests:
        if len(manifest.shards) > MAX_SHARDS:
            return f"its checkpoint has over {MAX_SHARDS} shards"
        if any(len(s.key) + len(s.digest) > 2 * MAX_TEXT for s in manifest.shards):
            return "a shard's name is too long"
    newest = max(report.generation, report.left)
    for measurement in report.measurements:
        if measurement.job != job:
            return "it holds a measurement of another job"
        if not _is_plausible(measurement) or measurement.generation > newest:
            return f"the measurement of step {measurement.step} is out of range"
    return None


def _is_setting(setting: Setting) -> bool:
    counts = setting.accumulation, setting.local_steps
    return _LEAST_BITS <= setting.bits <= 32 and 0 < min(counts) <= max(counts) <= MAX_ACCUMULATION


def _is_plausible(m: Measurement) -> bool:
    amounts = [m.generation, m.step, m.version, m.attempts, m.step_s, m.compute_s, m.codec_s]
    amounts += abs(m.clock or 0.0), abs(m.since_s or 0.0), m.paused_s, m.signals.queued_s
    amounts += m.signals.sent_bits or 0.0, m.signals.bought_bits, m.signals.needed_bits
    amounts += astuple(m.parts) if m.parts else ()
    for transfer in m.transfers:
        amounts += astuple(transfer)[1:]
    return (
        all(0 <= amount < _MAX_COUNT for amount in amounts)
        and _is_setting(m.setting)
        and len(m.slowest[1] if m.slowest else "") <= MAX_TEXT
        and len(m.transfers) <= _MAX_PODS
        and len(m.signals.codec_errors) <= _MAX_RUNGS
    )
