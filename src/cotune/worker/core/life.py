"""A worker's life, from joining its job to leaving it, as tables of states and events.

Every worker has a `Standing`, a `Signal` and an `Exit`. The one that leads also has a `Course` and
a `Launch`, and one with a training script has a `Custody`. They are separate because they are
independent: a signal can come at any standing. Each begins in the first state of its table. An
event that a state does not list is a bug.
"""

from collections.abc import Mapping
from math import inf
from typing import Generic, Literal, TypeVar

from cotune.core.jobs import StartCause
from cotune.worker.core.round_messages import Finished, Stop

State = TypeVar("State", bound=str)
Event = TypeVar("Event", bound=str)
Table = Mapping[State, Mapping[Event, State]]


class IllegalTransition(AssertionError):
    pass


class Machine(Generic[State, Event]):
    def __init__(self, table: Table[State, Event]) -> None:
        self.table: Table[State, Event] = table
        self._state = next(iter(table))

    @property
    def state(self) -> State:
        return self._state

    def allows(self, event: Event) -> bool:
        return event in self.table[self._state]

    def on(self, event: Event) -> None:
        if not self.allows(event):
            name = type(self).__name__
            raise IllegalTransition(f"{name} has no event {event!r} in state {self._state!r}")
        self._state = self.table[self._state][event]


StandingState = Literal["seeking", "waiting", "participating", "recalled", "hung"]
StandingEvent = Literal["find lead", "lose lead", "roll call", "start", "hang", "recover"]
STANDING: Table[StandingState, StandingEvent] = {
    "seeking": {"find lead": "waiting"},
    # Its lead has it in no generation, so another lead's may be using the job's grant.
    "waiting": {"roll call": "waiting", "start": "participating", "lose lead": "seeking"},
    "participating": {"roll call": "recalled", "hang": "hung", "lose lead": "seeking"},
    "recalled": {"roll call": "recalled", "start": "participating", "lose lead": "seeking"},
    # Its script is stuck, so it neither follows nor leads.
    "hung": {"recover": "seeking"},
}


class Standing(Machine[StandingState, StandingEvent]):
    """Where a worker stands with the lead that it follows."""

    def __init__(self) -> None:
        super().__init__(STANDING)

    @property
    def is_led(self) -> bool:
        return self.state in ("participating", "recalled")


SignalState = Literal["none", "waiting", "released"]
SignalEvent = Literal["give", "release", "withdraw"]
SIGNAL: Table[SignalState, SignalEvent] = {
    "none": {"give": "waiting", "withdraw": "none"},
    "waiting": {"give": "waiting", "release": "released", "withdraw": "none"},
    "released": {"give": "waiting", "withdraw": "none"},
}


class Signal(Machine[SignalState, SignalEvent]):
    """Whether the worker's process is about to be ended, and may go."""

    def __init__(self) -> None:
        super().__init__(SIGNAL)


ExitState = Literal["staying", "asking", "asking again", "let go", "parting", "unsound"]
ExitEvent = Literal["leave", "ask again", "release", "stay", "part", "disown"]
_ENDS: Mapping[ExitEvent, ExitState] = {"part": "parting", "disown": "unsound"}
EXIT: Table[ExitState, ExitEvent] = {
    "staying": {"leave": "asking", **_ENDS},
    # It has asked its lead to save its last step. It asks again if an earlier one was saved.
    "asking": {"ask again": "asking again", "release": "let go", "stay": "staying", **_ENDS},
    "asking again": {"release": "let go", "stay": "staying", **_ENDS},
    # The lead has done what it can. The worker stashes the rest, and answers no roll call.
    "let go": {"leave": "asking", "release": "let go", "stay": "staying", **_ENDS},
    # The job is over for it, so nobody is to wait for its steps.
    "parting": {"release": "parting", **_ENDS},
    # Nor is anybody to use them.
    "unsound": {"release": "unsound", "part": "unsound"},
}


class Exit(Machine[ExitState, ExitEvent]):
    """What becomes of a worker's last step when it has to go."""

    def __init__(self) -> None:
        super().__init__(EXIT)

    @property
    def is_let_go(self) -> bool:
        return self.state == "let go" or self.is_final

    @property
    def is_final(self) -> bool:
        return self.state in ("parting", "unsound")


CustodyState = Literal["whole", "updating", "let go", "over", "closing", "closed"]
CustodyEvent = Literal["update", "updated", "let go", "go on", "end", "close"]
_LAPSES: Mapping[CustodyEvent, CustodyState] = {"end": "over", "close": "closed"}
CUSTODY: Table[CustodyState, CustodyEvent] = {
    "whole": {"update": "updating", "let go": "let go", "end": "over", "close": "closing"},
    # If the update fails halfway, there is nothing to save.
    "updating": {"updated": "whole", "let go": "over", **_LAPSES},
    # The signal is taking its course. Training goes on only if the script's handler returns.
    "let go": {"go on": "whole", "let go": "let go", "update": "updating", **_LAPSES},
    "over": {"let go": "over", "go on": "over", **_LAPSES},
    # The script has left its loop, and its last step is being saved.
    "closing": {"let go": "closed"},
    "closed": {"go on": "closed"},
}


class Custody(Machine[CustodyState, CustodyEvent]):
    """Whether the script's objects hold a step that the job has yet to save."""

    def __init__(self) -> None:
        super().__init__(CUSTODY)

    @property
    def has_step(self) -> bool:
        return self.state in ("whole", "closing")


CourseState = Literal[
    "gathering", "saving", "training", "regrouping", "stopping", "stopped", "trained", "storing"
]
CourseEvent = Literal["save", "train", "regroup", "stop", "finish", "confirm", "roll call"]
COURSE: Table[CourseState, CourseEvent] = {
    "gathering": {
        "save": "saving",
        "train": "training",
        "finish": "trained",
        "roll call": "gathering",
    },
    # The generation takes no step.
    "saving": {"roll call": "gathering"},
    "training": {"regroup": "regrouping", "finish": "trained", "roll call": "gathering"},
    # It is to end at a commit.
    "regrouping": {"stop": "stopping", "finish": "trained", "roll call": "gathering"},
    # That commit has gone out.
    "stopping": {"finish": "stopped", "roll call": "gathering"},
    # It was also the job's last, which the next generation will store.
    "stopped": {"roll call": "gathering"},
    # The lead has applied the job's last step.
    "trained": {"confirm": "storing", "roll call": "gathering"},
    # So has every worker.
    "storing": {"roll call": "gathering"},
}


class Course(Machine[CourseState, CourseEvent]):
    """How far the lead's generation has come."""

    def __init__(self) -> None:
        super().__init__(COURSE)
        # Why the generation is to end early.
        self.reason: tuple[StartCause, str] | None = None

    @property
    def is_stopping(self) -> bool:
        return self.state in ("stopping", "stopped")

    @property
    def is_trained(self) -> bool:
        return self.state in ("stopped", "trained", "storing")

    def regroup(self, cause: StartCause, why: str) -> None:
        """The first reason stands, unless a later one sends the job back."""
        if not self.reason or cause == "undone":
            self.reason = cause, why
        if self.allows("regroup"):
            self.on("regroup")

    def end(self) -> None:
        self.on("roll call")
        self.reason = None


LaunchState = Literal[
    "going", "saving", "failing", "yielding", "standing by", "closed", "finished", "stopped"
]
LaunchEvent = Literal[
    "save", "fail", "yield", "release", "stand by", "outlive", "close", "finish", "stop"
]
_OVER: Mapping[LaunchEvent, LaunchState] = {"finish": "finished", "stop": "stopped"}
_WINDS_UP: Mapping[LaunchEvent, LaunchState] = {"fail": "failing", "yield": "yielding"}
LAUNCH: Table[LaunchState, LaunchEvent] = {
    "going": {
        "save": "saving",
        "release": "going",
        "stand by": "standing by",
        "close": "closed",
        **_WINDS_UP,
        **_OVER,
    },
    # In the next three it saves its last step: for another group of its own workers, before it
    # fails, and for another launch.
    "saving": {"release": "going", "close": "closed", **_WINDS_UP, **_OVER},
    "failing": {"close": "closed", **_OVER},
    "yielding": {"release": "standing by", "close": "closed", **_OVER},
    # It waits to see whether the other launch trains.
    "standing by": {"outlive": "going", **_OVER},
    # Training is over and its state is stored, so a lost worker no longer matters.
    "closed": {"release": "closed", **_OVER},
    "finished": {},
    "stopped": {},
}


class Launch(Machine[LaunchState, LaunchEvent]):
    """Whether the lead's workers go on, and how they end."""

    def __init__(self) -> None:
        super().__init__(LAUNCH)
        # How it is to end once it has saved, and how it did end.
        self.parting: Stop | None = None
        self.ending: Finished | Stop | None = None
        self._asked_at = inf

    @property
    def must_save(self) -> bool:
        return self.state in ("saving", "failing", "yielding")

    @property
    def must_save_since(self) -> float:
        return self._asked_at if self.must_save else inf

    @property
    def is_closed(self) -> bool:
        return self.state in ("closed", "finished")

    @property
    def is_ending(self) -> bool:
        """It will neither train nor save."""
        return not (self.state == "going" or self.must_save)

    @property
    def fence(self) -> Stop | None:
        """What it tells a process that may belong to the launch that takes over."""
        return self.parting if self.parting and self.parting.is_fenced else None

    def save(self, now: float, then: Stop | None = None) -> None:
        self._asked_at = min(now, self.must_save_since)
        self.on("save" if then is None else "yield" if then.is_fenced else "fail")
        self.parting = then

    def stand_by(self, fence: Stop) -> None:
        """As it did under the lead before."""
        self.on("stand by")
        self.parting = fence

    def outlive(self) -> None:
        self.on("outlive")
        self.parting = None

    def end(self, ending: Finished | Stop) -> None:
        self.on("finish" if isinstance(ending, Finished) else "stop")
        self.ending = ending
