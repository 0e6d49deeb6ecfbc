"""A job starts from its owner's recipe, and runs nothing that can hurt it without a warrant.

Whether a model came out worse would take a second run, under plain DDP, to tell.
"""

from cotune.history.check.evidence import JobEvidence
from cotune.history.check.verdict import Verdict


def check_harm(job: JobEvidence, verdict: Verdict) -> None:
    for (generation, step), applied in job.rounds.items():
        if applied.empty or (recipe := job.recipes.get(generation)) is None:
            continue
        verdict.evidence["no-harm"] += 1
        is_opening = applied.stamp.version == generation == 1
        # Evidence can choose among a finite job's harmless settings, but can add none.
        has_evidence = applied.warrant == "evidence"
        has_evidence &= not recipe.finite or applied.setting in recipe.harmless
        if has_evidence or applied.warrant in ("pin", "rival") or applied.setting == recipe.default:
            continue
        if is_opening:
            fault = f"not at its owner's {recipe.default}, from which a job starts"
        elif applied.setting not in recipe.harmless:
            fault = "with neither evidence nor anyone's word for it"
        else:
            continue
        text = f"step {step} of generation {generation} ran at {applied.setting}, {fault}"
        verdict.breach("no-harm", applied.at, job.name, text)
        return
