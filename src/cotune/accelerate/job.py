"""The job that holds all that an accelerator has prepared."""

from collections.abc import Mapping
from typing import Any

from accelerate.utils import gather_object
from torch import nn
from torch.optim.lr_scheduler import LRScheduler

from cotune.accelerate.copies import StateCopy
from cotune.accelerate.data import shuffles, unprepare
from cotune.accelerate.epochs import Epochs
from cotune.accelerate.modes import Modes
from cotune.accelerate.openings import Openings
from cotune.accelerate.other_loaders import OtherLoaders
from cotune.accelerate.place import Marker, OldPart
from cotune.accelerate.ranks_objects import RanksObjects
from cotune.core.errors import InputError
from cotune.torch.adapter import TrainerAdapter, refuse
from cotune.torch.checkpoint.own_state import PREPARED_LATE
from cotune.torch.generators import helpers_of
from cotune.torch.update.rates import Rates


class AcceleratorJob(TrainerAdapter):
    script_steps = counts_own_steps = True
    host_gates_zero_grad = True

    def __init__(
        self, accelerator: Any, prepared: Any, others: OtherLoaders, options: Mapping[str, Any]
    ) -> None:
        models, (self.loader, self.has_own_part) = accelerator._models, unprepare(prepared)
        model = models[0] if len(models) == 1 else nn.ModuleList(models)
        self.optimizers = [each.optimizer for each in accelerator._optimizers]
        schedulers = [each.scheduler for each in accelerator._schedulers]
        # Stock steps these once for each worker.
        self._prepared = schedulers if accelerator.step_scheduler_with_optimizer else []
        saved = enumerate((*schedulers, *accelerator._custom_objects))
        self.registered = {f"object {number}": each for number, each in saved}
        self._keys = [{*it.state_dict()} for it in self.registered.values()]
        given, ids = options.get("shared", {}), {*map(id, self.registered.values())}
        # A checkpoint may lack these. They are loaded first, and then as the registered ones.
        self._also_shared = {name: it for name, it in given.items() if id(it) in ids}
        shared = self._also_shared | self.registered | given
        named = (shared | options.get("state", {})).items()
        self.objects = {name: it for name, it in named if hasattr(it, "state_dict")}
        self.marker, self.epochs, self.modes, self.others = Marker(), Epochs(), Modes(model), others
        self.marker.job, self.old_parts = self, (OldPart(), OldPart())
        own: dict[str, Any] = {"place": self.marker, "epochs": self.epochs, "modes": self.modes}
        own |= {"other loaders": others, "variables": self.old_parts[0]}
        said = {*map(id, (*schedulers, *given.values(), *options.get("state", {}).values()))}
        unsaid = {name: it for name, it in self.registered.items() if id(it) not in said}
        watched = [name for name, it in unsaid.items() if not isinstance(it, LRScheduler)]
        own["registered"] = self._ranks_objects = RanksObjects(self, self.registered, watched)
        own["openings"] = self.openings = Openings()
        self.asks_to_mirror = bool(options.get("mirror"))
        # Or else a mirrored step is by an operator's term, and the script may not bear it.
        self.vouches_for_steps = self.asks_to_mirror or bool(options.get("pin"))
        given = {"iid_data": shuffles(prepared), **options}
        super().__init__(
            model,
            self.optimizers,
            self.loader,
            own=own,
            accumulation=accelerator.gradient_accumulation_steps,
            sharded=self.has_own_part,
            **given | {"shared": shared | {PREPARED_LATE: self.old_parts[1]}},
        )

    def _defer_to_host(self) -> None:
        super()._defer_to_host()
        self._learner.ends_together = True
        # A script that learns to resume must be able to register what it had not.
        names = self.registered | self._also_shared
        self._learner.state.optional |= {f"shared {name}" for name in names}

    @property
    def new_objects(self) -> dict[str, Any]:
        """Registered, but not in the checkpoint."""
        lacked = self._learner.state.lacked
        return {name: it for name, it in self.registered.items() if f"shared {name}" in lacked}

    def require_same_order(self) -> None:
        """A new object must not have got the state of another."""
        is_shifted = self._keys != [{*it.state_dict()} for it in self.registered.values()]
        why = "they are known by their order. Pass it to register_for_checkpointing, last"
        refuse("a new object before the checkpoint's", self.new_objects and is_shifted, why)

    def require_own_objects(self) -> None:
        """Call it on all ranks."""
        if names := gather_object([*self._ranks_objects.foreign]):
            raise InputError(
                f"the registered {type(self.registered[min(names)]).__name__} differed by rank, "
                "and the checkpoint lacks some rank's own. If another rank's will do, name it in "
                "cotune={'shared': {...}} too. To keep each rank's in future, name it in 'state' "
                "from a job's start"
            )

    @property
    def has_unsaved_scheduler(self) -> bool:
        """Any scheduler leaves `initial_lr`."""
        held = (it for each in self.objects.values() for it in helpers_of(each, "saved").values())
        known = [it.optimizer.param_groups for it in held if isinstance(it, LRScheduler)]
        return any(
            "initial_lr" in each.param_groups[0]
            and all(each.param_groups is not it for it in known)
            for each in self.optimizers
        )

    def copy_state(self, without: Mapping[str, object] = {}) -> StateCopy:
        objects = [it for name, it in self.objects.items() if name not in without]
        return StateCopy(self.model, self.optimizers, objects)

    def note(self) -> None:
        """A checkpoint may be of this place in the script, and not of where a signal finds it."""
        self.modes.note()
        self.others.note()
        self._ranks_objects.back_up(self.marker.word)

    def step_done(self) -> None:
        self.others.note()
        super().step_done()

    def make_rates(self, *parts: Any) -> Rates:
        rates = Rates(*parts)
        rates.by_worker = self._prepared
        return rates

    def unpaced_schedulers(self) -> list[Any]:
        """The script steps these once for each update, which now stands for another batch."""
        counts = zip(self.rates.follow(self.progress), self.rates.course.moving, strict=False)
        own = {it: n for n, it in counts if self._batch_ratio != 1 and it not in self._prepared}
        refuse(
            "another global batch with a scheduler that was not prepared, and counts micro-batches",
            any(count > self.progress.own_steps + 1 for count in own.values()),
            "fit its length to the new number of steps, or keep the batch",
        )
        return [*own]
