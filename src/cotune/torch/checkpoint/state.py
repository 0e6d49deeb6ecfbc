"""All that a checkpoint holds."""

import logging
import math
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Literal

import msgspec
from torch import Tensor

from cotune.collective import cores
from cotune.core.drift import Drift
from cotune.core.errors import InputError
from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.average import Average
from cotune.torch.checkpoint.compiled import named_like
from cotune.torch.checkpoint.own_notes import own_notes, with_own_notes
from cotune.torch.checkpoint.own_state import (
    LATER_PARTS,
    OWN_EXTRA_BYTES,
    OwnState,
    before_hook,
    data_of_all,
    first_part,
    own_of,
    recipe_in,
)
from cotune.torch.checkpoint.own_state import Stateful as Stateful
from cotune.torch.checkpoint.own_state import refuse_differing_state as refuse_differing_state
from cotune.torch.checkpoint.parts import PassingBuffers, require_same_order
from cotune.torch.checkpoint.pod_shards import PodShards
from cotune.torch.checkpoint.pretrained import Description
from cotune.torch.checkpoint.recipe import Recipe
from cotune.torch.checkpoint.replicas import OWN_NAME
from cotune.torch.checkpoint.slices import Slices
from cotune.torch.checkpoint.spikes import SpikeDetector
from cotune.torch.checkpoint.stale_copies import refusing_stale_copies
from cotune.torch.checkpoint.trees import with_factories
from cotune.torch.tensors.hashes import Hashed, Spread
from cotune.torch.update.risen_loss import RisenLoss
from cotune.torch.update.second_pass import SecondPass
from cotune.torch.update.several import members
from cotune.worker.core.outliers import Baseline
from cotune.worker.trainer import Blob

RESERVED = {"model", "optimizer", "scheduler", "scaler"}
# A trainer's books. Asking for them runs the script's hooks, and they are always of a whole step.
TRAINERS = "shared trainer"

Word = Literal["", "stopped", "ended", "reached", "reached by latest"]

_log = logging.getLogger(__name__)


class Progress(msgspec.Struct):
    """The same on every worker."""

    step: int = 0
    epoch: int = 0
    # How much of this epoch's order is done, as `Batches` counts it.
    position: int = 0
    # These count applied steps only: samples, the sum of the counts, and the schedule's batches.
    samples: int = 0
    samples_seen: int = 0
    batches_seen: float = 0.0
    # The batch for which the schedule was written, as in `Schedule.own_batch`. 0: the present one.
    schedule_batch: int = 0
    # The workers that it was written for, likewise.
    schedule_workers: int = 0
    # A trainer's count goes on in the first launch's batches: `batches_seen` times this, plus that.
    first_scale: float = 1.0
    first_offset: float = 0.0
    # A moving sum of the loss, and of the weights in it.
    loss_sum: float = 0.0
    loss_weight: float = 0.0
    # In units of the global batch at accumulation 1.
    noise_scale: float | None = None
    finished: bool = False
    # A script has said that the target is reached.
    target_claimed: bool = False
    # Which target that was: infinity if the job had none. Releases up to 0.3.0 did not note it.
    claimed_loss: float | None = None
    # Only 0.2.0 set this, under local steps: what its script kept may differ by pod.
    parted: bool = False
    # Only just after a load: the script had called `stop`, and no step had carried that yet;
    # or one had ended the job, but the script had yet to come out of its loop.
    stopping: Word = ""
    # The script's `evaluate` has yet to be called for the last step.
    owes_evaluation: bool = False
    # As in `Signals`.
    rate_has_fallen: bool = False
    counts_steps: bool = False
    # Each group's in the last update, as in `Rates.used`.
    last_rates: tuple[float, ...] = ()
    # The part of `samples_seen` that made up for harm, which the schedule does not count.
    extra_seen: int = 0
    # Spans of this epoch's order, past `position`, whose gradients the weights hold already: a
    # streaming pod had updated for a step that was then aborted. Only 0.3.0 set them.
    spent: tuple[tuple[int, int], ...] = ()
    # The optimizer's step writes its own rate, which is therefore not scaled for another batch.
    writes_own_rate: bool = False
    # How often a streaming pod's progress that had not landed could not be kept.
    dropped_distances: int = 0
    # Up to 0.3.0 a loss scale was for a micro-batch's sum.
    scales_means: bool = False
    # As in `Course.with_cuts`.
    rate_cuts: tuple[float, ...] = ()
    # The accumulation that the last applied step's rate was set for; 0 before any.
    rate_batch: float = 0.0
    # Those of the first applied step; or of the first since a checkpoint of 0.4.0 or before.
    first_loss: float | None = None
    first_norm: float = 0.0
    # A moving mean of the gradient's norm.
    norm: float = 0.0
    # As in `update.churn`, of the summed steps that a coder could have served.
    churn: float = 0.0
    # Checkpoints hold it under this name.
    spikes: SpikeDetector = msgspec.field(default_factory=SpikeDetector, name="calm")
    gradient_baseline: Baseline = msgspec.field(default_factory=Baseline)
    drift: Drift = msgspec.field(default_factory=Drift)
    risen_loss: RisenLoss = msgspec.field(default_factory=RisenLoss)
    second_pass: SecondPass = msgspec.field(default_factory=SecondPass)
    # Of mirrored micro-batches. It follows from how the first lead's script had seeded PyTorch.
    seed: int = 0

    @property
    def own_steps(self) -> int:
        """The updates that the owner's own loop would have made on the same data."""
        return int(round(self.batches_seen, 4))

    @property
    def first_batches(self) -> float:
        """No `recount` moves this."""
        return self.in_first_batches(self.batches_seen)

    def in_first_batches(self, batches: float) -> float:
        return round(batches * self.first_scale + self.first_offset, 4)

    def recount(self, batch: int, is_in_samples: bool) -> None:
        """From now on the schedule counts such batches."""
        counted = self.first_batches
        if self.schedule_batch not in (0, batch):
            self.first_scale *= batch / self.schedule_batch
            self.batches_seen *= self.schedule_batch / batch
            if is_in_samples:  # An epoch's short last batch was counted as whole.
                self.batches_seen = self.samples / batch
            self.first_offset = counted - self.batches_seen * self.first_scale
        self.schedule_batch = batch

    def pass_data(self, span: int, epoch_ends: bool) -> None:
        if epoch_ends:
            self.epoch, self.position = self.epoch + 1, 0
        else:
            self.position += span
        self.spent = () if epoch_ends else tuple(it for it in self.spent if it[1] > self.position)


class TrainingState:
    """`parts` are the same on all ranks. `extra`, the script's `state`, may differ by rank."""

    def __init__(
        self,
        parts: Mapping[str, Stateful],
        extra: Mapping[str, Stateful],
        weights: Sequence[Tensor],
        rank: int,
        recipe: Recipe,
        buffers: PassingBuffers,
        keep: Collection[str],
        slices: Slices | None,
        description: Description,
    ) -> None:
        if clash := extra.keys() & RESERVED:
            raise InputError(
                f"state cannot use the name {min(clash)!r}, which the job saves already"
            )
        self.progress, self.pod_shards = Progress(), PodShards(weights)
        self.average = Average(weights, self.digest)
        # What each rank saves for itself. If that is absent they get the lowest rank's, or None.
        self.own: dict[str, Stateful] = {"built": buffers.built}
        # Of those, some make their state of all ranks', given a function of the rank for these.
        self.of_all: dict[str, Callable[[Any, Callable[[int], Any], int, Progress], Any]] = {}
        self._parts, self._weights, self._rank = parts, Hashed(weights), rank
        self.extra = OwnState(extra, rank, recipe.workers)
        self._callbacks_states = getattr(parts.get(TRAINERS), "callbacks_states", dict)
        self._weights_used = getattr(parts.get(TRAINERS), "weights_used", dict)
        # The script may have objects to update between a commit and the next step.
        self.has_scripts_objects = bool(self.scripts_objects())
        # It is still in a commit, so a peer's objects of the same step would count it twice.
        self.awaits_script = False
        # Large objects differ. It is raised between two steps, so that the last one is saved.
        self.refusal: InputError | None = None
        # A fault cut a settling short here, so the script saw other weights than some ranks' did.
        self.saw_unsettled = False
        # This launch has loaded a checkpoint of another batch; and a function may count either's.
        self._is_resized = self._has_unknown_function = False
        names = {name.removeprefix("shared "): name for name in (*parts, *extra)}
        # These need no stage, and name no part.
        self.keeps = {"buffers", "generators", "step"}.intersection(keep) - names.keys()
        keep = [name for name in keep if name not in self.keeps]
        if unknown := set(keep) - {name for name, it in names.items() if it != "scheduler"}:
            raise InputError(
                f"keep names {min(unknown)!r}, but takes only 'optimizer', 'scaler', 'buffers', "
                "'generators', 'step' and the names in `state` and `shared`"
            )
        # What a new stage takes from the last one's checkpoint. All else goes back to `origin`.
        self._kept = [names[name] for name in ("model", *keep)]
        self.resize_data: Callable[[Any, Iterable[Any]], Any] = lambda own, _: own
        # The hook from before which the next load takes a stash of 0.5.1's, or 0.
        self.stashed_moment = 0
        # Of the weights that the last load found, if a landing or an evaluation has followed.
        self.loaded_digest = 0
        self.revise_data: Callable[[Any], Any] = lambda own: own
        self.finish_data: Callable[[Any, Any], Any] = lambda own, _: own
        # The shared parts that a checkpoint may lack, and those that one did.
        self.optional, self.lacked = {f"shared {name}" for name in LATER_PARTS}, set[str]()
        # The loss at which this launch aims.
        self.target = math.inf
        self.origin: snapshots.Spilled | None = None
        self.stage = recipe.stages[-1] if recipe.stages else None
        # The script has loaded a checkpoint of this stage, so it takes over from no earlier one.
        self.is_within_stage = False
        # The last load has begun the stage, with other weights than the script had.
        self.has_new_weights = False
        self.slices = slices or Slices(())
        self._description = description
        self._buffers: Stateful = buffers
        self._recipe, self._parameters = recipe, weights
        self._admit_buffers, self.confirm_recipe = buffers.admit, recipe.confirm
        self._shapes = sorted(tuple(each.shape) for each in weights)
        snapshots.check_storable(self._tree())

    def scripts_objects(self) -> dict[str, Stateful]:
        shared = (name for name in self._parts if name.startswith("shared ") and name != TRAINERS)
        return {name: self._parts[name] for name in shared} | dict(self.extra.objects)

    def optimizer_state(self) -> tuple[int, Mapping[str, Any]]:
        """As a save would hold it, with its step."""
        return self.progress.step, self._parts["optimizer"].state_dict()

    def wrap_parts(self, wrap: Callable[[str, Stateful], Stateful]) -> None:
        """Each part that hooks can change is then saved and loaded through what `wrap` gives."""
        self._parts = {name: wrap(name, part) for name, part in self._parts.items()}
        objects = self.extra.objects.items()
        self.extra.objects = {name: wrap(f"state {name}", part) for name, part in objects}
        self._buffers = wrap("buffers", self._buffers)
        self.own["data"] = wrap("data", self.own["data"])

    def check_storable(self) -> None:
        parts = {**self._parts, **self.extra.objects}
        snapshots.check_storable(
            {f"parts.{name}": it.state_dict() for name, it in parts.items() if name != TRAINERS}
        )

    def shared_shard(self, shard: int = 0, shards: int = 1, apart: bool = False) -> bytes:
        """If pods are `apart`, it is whole only with each other pod's `pod_shard`."""
        return b"".join(self.lend([shard], shards, None, apart)[shard])

    def pod_shard(self) -> bytes:
        return b"".join(self.lend_pod_shard())

    def lend_pod_shard(self) -> list[Blob]:
        return self.pod_shards.pack(self.progress.step, self._parts["optimizer"].state_dict())

    def lend_slice(self) -> list[Blob]:
        return self.slices.pack(self._tree())

    def lend(
        self, wanted: Sequence[int], shards: int, stream: object, apart: bool = False
    ) -> dict[int, list[Blob]]:
        """`stream` is for a worker that joins a streaming pod, and `load` gives it back."""
        return snapshots.parts(self.shared_tree(stream, apart, 0 in wanted), wanted, shards)

    def shared_tree(
        self, stream: object = None, apart: bool = False, with_header: bool = True
    ) -> dict[str, Any]:
        tree = self._tree() | self.average.tree() | ({"stream": stream} if stream else {})
        tree |= (self.pod_shards.header(tree) if apart else {}) | self.slices.header(tree)
        if with_header:
            tree |= {"digests": self.extra.digests(), **self._description.tree(self.progress.step)}
        return tree

    def too_large(self) -> dict[str, int]:
        return {} if self.progress.parted else self.extra.too_large()

    def own_part(
        self, word: Word = "", room: float = OWN_EXTRA_BYTES, is_unfinished: bool = False
    ) -> bytes:
        """A script that `is_unfinished` with the step may hold any state in its optimizer."""
        parts = (it for it in self.own.items() if not (is_unfinished and it[0] == OWN_NAME))
        own = {name: part.state_dict() for name, part in parts}
        own["recipe"] = self._recipe.state_dict()
        own["notes"] = self._own_notes(is_unfinished)
        own["data"] = self.revise_data(own["data"]) if is_unfinished else own["data"]
        facts = {"own": own, "word": word, "unsettled": self.saw_unsettled or self.awaits_script}
        notes = {"unfinished": is_unfinished, "target": self.target}
        return snapshots.pack(facts | notes | self.extra.saved(0 if self.awaits_script else room))

    def _own_notes(self, is_unfinished: bool = False) -> dict[str, Any]:
        is_whole = not (is_unfinished or self.awaits_script)
        return own_notes(self._buffers.state_dict(), (self.progress.step, self._rank), is_whole)

    def pack(self, apart: bool = False) -> list[bytes]:
        return [*map(b"".join, self.lend_all(apart))]

    def lend_all(self, apart: bool = False) -> list[list[Blob]]:
        """A checkpoint with this rank's own part alone, and any slice of its own."""
        own = snapshots.bundle(self.progress.step, {self._rank: self.own_part(room=math.inf)})
        sliced = [self.lend_slice()] if self.slices.count else []
        return [self.lend([0], 1, None, apart)[0], [own], *sliced]

    def export(self, folder: Path) -> None:
        of_pods = {pods.first: self.pod_shard()} if (pods := self.pod_shards.pods()) else {}
        shared, own, *sliced = self.pack(apart=True)
        of_pods |= {self.slices.place: sliced[0]} if sliced else {}
        snapshots.write_folder(folder, shared, own, self.progress.step, self._rank, of_pods)

    def recipe(self) -> bytes:
        """From any thread: what `vet` needs, of a checkpoint that has yet to be made."""
        told = {"names": [*self._parts, *self.extra.objects], "shapes": self._shapes}
        rest = {"recipe": self._recipe.as_last_saved(), "batch": self.progress.schedule_batch}
        return snapshots.pack(told | rest | {"workers": self.progress.schedule_workers})

    def vet(self, recipe: bytes) -> None:
        """From any thread. Refuses only what `load` would."""
        told = snapshots.unpack([recipe])[0]
        if self._recipe.begins_stage(told["recipe"]):
            return
        self._require_parts(
            [*told["names"], *(f"shared {name}" for name in told["names"]), *self.optional]
        )
        if told["shapes"] != self._shapes:
            raise InputError("the checkpoint does not fit the model: its weights have other shapes")
        workers = told.get("workers") or told["recipe"]["place"][1]
        other_batch = self._is_other_batch(told["batch"], workers)
        self._recipe.vet(told["recipe"], other_batch, self._recipe.schedule.scripts.named)

    def _require_parts(self, saved: Iterable[str]) -> None:
        if missing := {*self._parts, *self.extra.objects}.difference(saved):
            raise InputError(f"the checkpoint has no {', '.join(sorted(missing))}")

    def _is_other_batch(self, batch: int, workers: int) -> bool:
        """Than the one that a step of the checkpoint's schedule stands for."""
        schedule = self._recipe.schedule
        is_other_pace = bool(schedule.by_worker) and workers not in (0, self._recipe.workers)
        return is_other_pace or batch not in (0, schedule.own_batch)

    def _admit(
        self, recipe: Any, other_batch: bool, progress: Progress, saved: Mapping[str, Any]
    ) -> bool:
        """True if the schedulers must run again, as the script has fitted them to another batch."""
        own, schedule = self._recipe, self._recipe.schedule
        scripts, has_own = schedule.scripts, schedule.scheduler is not None
        states = {name: saved[f"shared {name}"] for name in scripts.named}
        moving = scripts.counts(progress, states)
        by_turns = not (has_own or schedule.steps_as_at_first) and scripts.take_turns(
            progress, states
        )
        # Otherwise the script's get their saved lengths back, and go on counting the old batches.
        if refits_scripts := not (has_own or schedule.steps_as_at_first or by_turns):
            counting = [*moving, *scripts.unstarted(states)]
            is_changed = own.admit(recipe, other_batch, counting)
        else:
            counting = [*states] if by_turns else [name for name in moving if moving[name]]
            whole = filter(
                own.is_saved_whole, states if schedule.steps_as_at_first or by_turns else ()
            )
            is_changed = own.admit(recipe, other_batch, (), whole)
        if not other_batch:
            return False
        in_scripts = any(own.has_unknown_function(recipe, name) for name in counting)
        self._is_resized = True
        self._has_unknown_function = in_scripts or own.has_unknown_function(recipe)
        is_asked = self._has_unknown_function or schedule.count_was_read
        can_refit = refits_scripts or (has_own and not in_scripts)
        if is_asked and schedule.is_fitted and not can_refit:
            raise InputError(
                "these schedulers must go on counting the old batches, so fitted_schedule=True "
                "cannot hold: give them the lengths that they had, and pass False"
            )
        if is_asked and is_changed and schedule.is_fitted is False:
            raise InputError("fitted_schedule is False, but a scheduler has other lengths now")
        return is_changed or (can_refit and bool(schedule.is_fitted))

    def require_known_count(self) -> None:
        """A length of 30 steps and one of `len(loader)` look alike, until the batch changes."""
        schedule = self._recipe.schedule
        is_unsaid = self._is_resized and schedule.is_fitted is None and not self.progress.finished
        if is_unsaid and (self._has_unknown_function or schedule.count_was_read):
            who = "a scheduler's function" if self._has_unknown_function else "own_steps or every"
            raise InputError(
                f"the batch has changed, so the job must know which steps {who} counts. Pass "
                "fitted_schedule=True if your lengths in steps follow the batch, as "
                "`len(loader)` does, or fitted_schedule=False if they are the same numbers"
            )

    def _refit(self, progress: Progress) -> None:
        schedule, workers = self._recipe.schedule, self._recipe.workers
        counts, steps, had = (
            schedule.follow(progress),
            progress.own_steps,
            progress.schedule_workers,
        )
        progress.recount(schedule.own_batch, schedule.batch_is_in_samples)
        if not counts:  # The rates stay as they were saved.
            late = [schedule.scripts.named[name] for name in schedule.scripts.unstarted()]
            schedule.course.restart(late)
            progress.schedule_workers = workers if {*schedule.by_worker} <= {*late} else had
            return
        for at, scheduler in enumerate(schedule.course.moving):
            ratio = progress.own_steps / (steps or 1)
            if scheduler in schedule.by_worker:
                ratio, progress.schedule_workers = ratio * workers / (had or workers), workers
            counts[at] = round(counts[at] * ratio)
        progress.rate_cuts = schedule.course.replay(counts, progress.rate_cuts)
        progress.last_rates = ()

    def load(self, shards: Sequence[Blob]) -> Any:
        tree, own_parts = self.slices.unpack(shards)
        moment, self.stashed_moment, self.loaded_digest = self.stashed_moment, 0, 0
        if moment and (mine := (tree["progress"]["step"], self._rank)) in own_parts:
            own_parts[mine], earlier = before_hook(own_parts[mine], moment)
            tree["parts"] |= earlier
        if tree.keys() & {"pods", "latest", "average"}:
            require_same_order(tree["parts"]["model"], self._parts["model"].state_dict())
        unlanded = self.pod_shards.take(tree)
        progress = msgspec.convert(tree["progress"], Progress)
        # The remedy for large `state` that differs by rank is to pass it in `shared`.
        tree["parts"] = {f"shared {name}": its for name, its in tree["parts"].items()} | tree[
            "parts"
        ]
        for name in (self._parts.keys() & self.optional) - tree["parts"].keys():
            tree["parts"][name] = self._parts[name].state_dict()
            self.lacked.add(name)
        recipe = recipe_in(own_parts, progress.step)
        if self._recipe.begins_stage(recipe):
            return self._begin_stage(tree, own_parts, recipe, unlanded)
        self.slices.require_fit(self._parts)
        self._require_parts(tree["parts"])
        schedule = self._recipe.schedule
        if recipe and progress.schedule_batch:  # Up to 0.5.0 they were not noted.
            progress.schedule_workers = progress.schedule_workers or recipe["place"][1]
        other_batch = self._is_other_batch(progress.schedule_batch, progress.schedule_workers)
        extra, own_part = self.extra.choose(tree, own_parts)
        own, saved = own_part["own"], tree["parts"] | extra
        if recipe:
            own.setdefault("recipe", recipe)
        if own_part.get("unfinished"):
            finished = first_part(own_parts, progress.step)["own"]
            own["data"] = self.finish_data(own["data"], finished["data"])
        progress.stopping = progress.stopping or own_part.get("word", "")
        # Up to 0.5.0 a word did not say which target was reached.
        if progress.stopping != "stopped" and own_part.get("target", math.inf) > self.target:
            progress.stopping = ""
        if tree.get("interrupted") or own_part.get("interrupted"):  # Up to 0.4.0.
            _log.warning(
                "the script was interrupted after step %d, so on rank %d what it does after that "
                "step, such as an update of `state`, may be left undone",
                *(progress.own_steps, self._rank),
            )
        parts = {**self._parts, **{name: self.extra.objects[name] for name in extra}}
        is_own = "recipe" in own and own["recipe"]["place"][0] == self._rank
        if is_own and "buffers" not in self.keeps:
            self._admit_buffers(own.get("built"), tree.get("buffers", {}))
        # A rank that takes another's state of the same step, as when pods unite, keeps its notes.
        notes = own.get("notes"), progress.step and self._own_notes()
        buffers = with_own_notes(tree.get("buffers", {}), (progress.step, self._rank), *notes)
        self.load_part("model", parts.pop("model"), saved)
        self.loaded_digest = self.digest() if any(unlanded) else 0
        self.average.before_landing(tree, unlanded)
        self.pod_shards.land(unlanded, tree.get("latest"))
        self.average.load(tree)
        refitted = "recipe" in own and self._admit(own["recipe"], other_batch, progress, saved)
        for name, part in parts.items():
            is_counting = self.awaits_script and progress.step == self.progress.step
            if not (is_counting and name in self.scripts_objects()):
                self.load_part(name, part, saved)
        self._buffers.load_state_dict(buffers)
        if "samples" not in tree["progress"]:  # Format 1, whose counts may be of tokens.
            in_batches = round(progress.batches_seen * schedule.own_batch)
            is_sized = schedule.batch_is_in_samples
            progress.samples = min(progress.samples_seen, in_batches if is_sized else 2**63)
        if refitted:
            self._refit(progress)
        if recipe and (workers := recipe["place"][1]) != self._recipe.workers:
            own["data"] = self.resize_data(
                own["data"], data_of_all(own_parts, progress.step, workers)
            )
        had = recipe["place"][1] if recipe else self._recipe.workers
        for name, share in self.of_all.items():
            of_rank = partial(own_of, own_parts, progress.step, name)
            own[name] = share(own.get(name), of_rank, had, progress)
        if self.awaits_script and progress.step == self.progress.step:  # It has kept its objects.
            progress.owes_evaluation = self.progress.owes_evaluation
        self.progress = progress
        self._description.load(tree)
        self.has_new_weights = False
        for name, part in self.own.items():
            part.load_state_dict(own.get(name))
        return tree.get("stream")

    def _begin_stage(self, tree: Any, own_parts: Any, recipe: Any, unlanded: Any) -> None:
        if self.origin:
            self.load(self.origin.read())
            if self.progress.step:  # The launch began further on in this stage, as from a stash.
                return
        if not self.is_within_stage:
            before = self.digest()
            self._take_over(tree, own_parts, recipe, unlanded)
            self.has_new_weights = self.digest() != before
        if "buffers" in self.keeps:
            self._buffers.load_state_dict(tree.get("buffers", {}))
        self.average.load({})
        self._recipe.stages = [*recipe.get("stages", ()), self._recipe.stages[-1]]

    def _take_over(self, tree: Any, own_parts: Any, recipe: Any, unlanded: Any) -> None:
        parts, saved = {**self._parts, **self.extra.objects}, tree["parts"]
        if missing := set(self._kept) - saved.keys():
            raise InputError(f"the checkpoint has no {', '.join(sorted(missing))} to keep")
        self.slices.require_fit(self._kept)
        by_rank = {name: it for name, it in self.extra.objects.items() if name in self._kept}
        saved |= OwnState(by_rank, self._rank, self._recipe.workers).choose(tree, own_parts)[0]
        if "optimizer" in self._kept:
            if recipe:
                self._recipe.require_same_optimizer(recipe)
            saved["optimizer"] = _with_options(saved["optimizer"], parts["optimizer"].state_dict())
        with refusing_stale_copies(self._parameters, self._not_kept, self._weights_used()):
            for name in self._kept:
                self.load_part(name, parts[name], saved)
        self.pod_shards.land(unlanded, tree.get("latest"))

    def _not_kept(self) -> dict[str, object]:
        """What holds tensors, and stays as a new stage's script has built it."""
        found: dict[str, object] = {n: it.state_dict() for n, it in self.scripts_objects().items()}
        found |= {} if TRAINERS in self._kept else self._callbacks_states()
        attributes = map(vars, members(self._recipe.schedule.optimizer))
        found["optimizer"] = self._parts["optimizer"].state_dict(), *attributes
        return {name: it for name, it in found.items() if name not in self._kept}

    def load_part(self, name: str, part: Stateful, saved: Mapping[str, Any]) -> None:
        state = saved[name]
        if name in self.scripts_objects():
            present = part.state_dict()
            state = with_factories(named_like(state, present), present)
        try:
            if self.slices.count and name == "optimizer":
                state = self.slices.cut_moments(state)
            elif self.slices.count and name != TRAINERS:
                state = self.slices.cut_like(state, part.state_dict())
            part.load_state_dict(state)
        except (RuntimeError, ValueError, KeyError) as error:
            raise InputError(f"the checkpoint does not fit the {name}: {error}") from None

    def digest(self, spread: Spread = cores.each) -> int:
        return self._weights.digest(spread)

    def _tree(self) -> dict[str, Any]:
        stateful = {**self._parts, **self.extra.objects}
        parts = {name: part.state_dict() for name, part in stateful.items()}
        progress = msgspec.to_builtins(self.progress)
        return {"progress": progress, "parts": parts, "buffers": self._buffers.state_dict()}


def _with_options(saved: Mapping[str, Any], present: Mapping[str, Any]) -> dict[str, Any]:
    """An optimizer's moments, with the rates and other options that this launch has set."""

    def groups(state: Mapping[str, Any]) -> list[object]:
        each = state.get("members", [state])
        return [[group["params"] for group in it.get("param_groups", ())] for it in each]

    if groups(saved) != groups(present):
        raise InputError("the optimizer cannot be kept, as its parameter groups have changed")
    return {**saved, **{key: present[key] for key in present.keys() & {"param_groups", "members"}}}
