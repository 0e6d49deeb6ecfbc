"""What a job and the network tell the controller about themselves."""

from typing import Literal

from msgspec import Struct

from cotune.core.configuration import Setting

Mode = Literal["observe", "rate-only", "full"]

# Why a generation began.
StartCause = Literal["first", "lost-worker", "diverged"]


class JobSpec(Struct, frozen=True, kw_only=True):
    """A job as its owner submits it."""

    name: str
    # Every setting that the job can run, already within its owner's limits.
    offered: tuple[Setting, ...]
    # The owner's own setting: used with no controller, and kept in observe and rate-only modes.
    default: Setting
    gradient_bytes: int
    # Workers in each pod. The lead fills this in once it has gathered every rank.
    pod_sizes: dict[int, int] = {}
    # (rung, bits a value that it really sends), where the model's shapes make the two differ.
    wire_bits: tuple[tuple[float, float], ...] = ()
    # The rungs are cotune's own ladder. A recording's may be any codecs.
    own_codecs: bool = False
    target_loss: float | None = None
    family: str | None = None
    weight: float = 1.0
    mode: Mode = "full"

    @property
    def workers(self) -> int:
        return sum(self.pod_sizes.values())


class LinkSpec(Struct, frozen=True):
    """A pod's link to the spine; each direction has this capacity."""

    pod: int
    capacity: float
    min_share: float = 0.05
    # The operator's hard limit on the sum of all jobs' ceilings.
    fleet_cap: float | None = None
    monitored: bool = True


class FleetSpec(Struct, frozen=True):
    """What the operator tells the controller."""

    links: tuple[LinkSpec, ...]
    control_interval: float = 1.0
    policy: str = "joint"
    seed: int = 0
    # The one pod that has the checkpoint store. None: every pod reaches it without the spine.
    store_pod: int | None = None
    # Older ended jobs are forgotten, and their checkpoints deleted. None keeps them all.
    ended_jobs_kept: int | None = None
