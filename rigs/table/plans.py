"""The launches of a cell, and where each is struck. All follows from the cell's name."""

import random
from collections import Counter
from dataclasses import dataclass, replace
from functools import partial
from itertools import groupby, product
from operator import attrgetter
from typing import NamedTuple

from rigs.table.recipe import EPOCHS, ROWS
from rigs.table.recipes import RECIPES

INTERFACES = "session", "job", "accelerate", "transformers", "lightning"
KINDS = "signal", "interrupt", "abort", "extend", "resize", "rebatch", "mixed"
WAYS = "mirror", "twin"


class Size(NamedTuple):
    workers: int = 2
    batch: int = 2
    accumulation: int = 2

    @property
    def rows(self):
        return self.workers * self.batch * self.accumulation


USUAL = Size()
# A busy machine must not pass for a slow link, or for a lost worker.
_EXACT = {"min_bits": 32, "quorum": 1.0}
STEPS = EPOCHS * ROWS // USUAL.rows
_SAME_BATCH = Size(1, 2, 4), Size(4, 2, 1), Size(2, 4, 1), Size(1, 4, 2)
_OTHER_BATCH = Size(1, 2, 2), Size(4, 2, 2), Size(2, 2, 1), Size(2, 2, 4), Size(2, 4, 2)


class Fault(NamedTuple):
    # "signal"; "interrupt", a signal after which the script stays where it is; or "abort".
    kind: str
    place: str
    # It strikes as the launch comes to that place for this time, counted from 1 without repeats.
    visit: int
    # The only one that gets a signal.
    rank: int | None = None


@dataclass(frozen=True)
class Launch:
    faults: tuple[Fault, ...] = ()
    size: Size = USUAL
    # Where it ends, if not with the recipe's epochs.
    epochs: int = 0
    steps: int = 0
    is_stock: bool = False
    # The seed of the steps that it mirrors, if any; and whether it does so by twins.
    mirrors: int | None = None
    way: str = "mirror"

    @property
    def is_signalled(self):
        return any(fault.kind != "abort" for fault in self.faults)

    def budget(self, recipe):
        return {"max_steps": self.steps} if self.steps else {"epochs": self.epochs or recipe.epochs}

    def options(self, recipe, **schedulers):
        shared = recipe.shared | {name: it for name, it in schedulers.items() if it}
        pin = {} if self.mirrors is None else {"pin": (32, self.size.accumulation, self.way)}
        return _EXACT | pin | {"shared": shared, "state": recipe.state, **recipe.options}


class Cell(NamedTuple):
    row: str
    interface: str
    kind: str
    seed: int

    def __str__(self):
        return "-".join(map(str, self))

    @property
    def recipe(self):
        return RECIPES[self.row]

    @property
    def why_not(self):
        """Empty if it can be run and judged."""
        recipe = self.recipe
        if why := recipe.inexpressible.get(self.interface):
            return f"{self.interface} cannot express it, as {why}"
        if self.kind in ("resize", "rebatch") and recipe.depends_on_size:
            return f"it has no twin at another size, as {recipe.depends_on_size}"
        if self.kind == "mirror" and (why := recipe.unlike_if_mirrored):
            return f"no stock run is a mirrored one's twin, as {why}"
        if self.kind in WAYS and self.interface == "lightning" and recipe.has("sampler"):
            return "it may not mirror, as Lightning splits a script's own sampler"
        if self.kind == "rebatch" and (recipe.has("after_step") or recipe.saves_every):
            return "it has no twin at another batch, as it acts once for each step"
        if self.kind == "rebatch" and recipe.patience and not self._is_hosted:
            return "it has no twin at another batch, as `job.stop()` takes one more step"
        return ""

    @property
    def _is_hosted(self):
        return self.interface not in ("session", "job")

    def launches(self):
        drawn = self._draw(random.Random(str(self)))
        return [replace(it, faults=tuple(map(self._fitted, it.faults))) for it in drawn]

    def _fitted(self, fault):
        """To epochs whose last step is short."""
        if fault.place != "pass":
            return fault
        rows = USUAL.workers * USUAL.batch
        passes, (epoch, done) = -(-self.recipe.rows // rows), divmod(fault.visit - 1, ROWS // rows)
        return fault._replace(visit=epoch * passes + min(done + 1, passes))

    def _draw(self, draw):
        match self.kind:
            case "signal" | "interrupt":
                return [Launch((self._signal(draw, self.kind),)), Launch()]
            case "abort":
                return [Launch(_aborts(draw, STEPS, 2))]
            case "extend" if draw.random() < 0.5 and not self._minds_a_cut:
                return [Launch(steps=draw.randrange(1, STEPS)), Launch(steps=STEPS)]
            case "extend":
                return [Launch(epochs=draw.randrange(1, EPOCHS)), Launch()]
            case "resize":
                return [Launch((self._signal(draw),)), Launch(size=draw.choice(_SAME_BATCH))]
            case "rebatch":
                # Inside a step, so that the place is exact; and after an even number of them, so
                # that twice the batch fills the rest of the epoch.
                visit = draw.randrange(2, STEPS - 2, 2) * USUAL.accumulation + 1
                first = Launch((Fault("signal", "pass", visit),))
                return [first, Launch(size=draw.choice(_OTHER_BATCH))]
            case "mirror" | "twin":
                sizes = [USUAL] * (self.recipe.shares_update is False)
                size = draw.choice(sizes + [Size(4, 1, 2)] * (not self.recipe.depends_on_size))
                faults = (
                    (self._signal(draw, epochs=EPOCHS - 1),),
                    _aborts(draw, STEPS // EPOCHS - 1, 1),
                )
                launch = partial(Launch, size=size, way=self.kind)
                return [launch(it, mirrors=draw.getrandbits(16)) for it in faults]
            case "mixed":
                first = Launch(_aborts(draw, STEPS // EPOCHS, 1), epochs=1)
                last = self._signal(draw, draw.choice(["signal", "interrupt"]), EPOCHS - 1)
                if last.place == "pass":  # Not in the step that is aborted.
                    last = last._replace(visit=max(last.visit, USUAL.accumulation + 1))
                soon = Fault("abort", "pass", 1), last
                size = USUAL if self.recipe.depends_on_size else draw.choice(_SAME_BATCH)
                return [first, Launch(soon), Launch(size=size)]

    @property
    def _minds_a_cut(self):
        """At `max_steps`, stock trainers end the epoch too, and their evaluation draws a seed."""
        recipe = self.recipe
        return recipe.has("after_epoch") or recipe.has("epoch_scheduler") or recipe.draws

    def _signal(self, draw, kind="signal", epochs=EPOCHS):
        visits, is_hosted = {"evaluation": epochs}, self._is_hosted
        if is_hosted or kind == "signal":  # Elsewhere the manual lets an interruption cost steps.
            visits["epoch"] = epochs
        if kind == "signal":
            steps = STEPS // EPOCHS * epochs
            visits |= {"pass": steps * USUAL.accumulation, "step": steps}
            visits |= {"update": steps} if self.recipe.has("before_update") else {}
        place = draw.choices([*visits], [min(count, 6) for count in visits.values()])[0]
        # The other ranks of a script's own loop would train on.
        rank = draw.choice([None, 0, 1]) if is_hosted else None
        return Fault(kind, place, draw.randint(1, visits[place]), rank)


def _aborts(draw, steps, count):
    """Steps apart, as a step's further passes may still run once it is aborted."""
    own = USUAL.accumulation
    chosen = sorted(draw.sample(range(steps), count))
    visits = (own * step + draw.randint(1, own) for step in chosen)
    return tuple(Fault("abort", "pass", visit) for visit in visits)


def cells(seed, kinds=KINDS):
    return [Cell(*each, seed) for each in product(RECIPES, INTERFACES, kinds)]


def sample(seed, each):
    """So many interfaces of each row. It takes the pairs of interface and kind in turn."""
    draw, uses, chosen = random.Random(seed), Counter(), []
    for _, row in groupby(cells(seed), attrgetter("row")):
        draw.shuffle(left := [cell for cell in row if not cell.why_not])
        for _ in range(each):
            if cell := min(left, key=lambda it: uses[it.interface, it.kind], default=None):
                uses[cell.interface, cell.kind] += 1
                chosen.append(cell)
                left = [it for it in left if it.interface != cell.interface]
    return chosen
