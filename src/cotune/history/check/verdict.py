"""What a check found, and how much evidence it had."""

from typing import Literal

from msgspec import Struct, field

Promise = Literal[
    "one-version", "saved-first", "never-guessed", "checkpoints", "send-rate", "no-harm"
]

# Each promise, and the unit in which its evidence is counted.
PROMISES: dict[Promise, tuple[str, str]] = {
    "one-version": ("A round runs under one version on every worker", "rounds compared"),
    "saved-first": ("Configurations are saved first, never reverted or skipped", "ledger entries"),
    "never-guessed": ("Changes are delayed, never guessed", "rounds matched to the ledger"),
    "checkpoints": (
        "No restart goes behind an acknowledged checkpoint",
        "checkpoints and restores",
    ),
    "send-rate": ("No job exceeds its grant for longer than one interval", "byte counts"),
    "no-harm": ("No setting that can hurt runs without a warrant", "rounds matched to a recipe"),
}


class Violation(Struct, frozen=True):
    promise: Promise
    at: float
    job: str
    text: str

    def __str__(self) -> str:
        return f"{self.promise}: job {self.job}: {self.text}"


class Verdict(Struct):
    violations: list[Violation] = []
    # A promise with no evidence was not checked.
    evidence: dict[Promise, int] = field(default_factory=lambda: dict.fromkeys(PROMISES, 0))
    # Byte counts in which a job sent something, and those in which it nearly used up its grant.
    counts_sending: int = 0
    counts_bound: int = 0

    def breach(self, promise: Promise, at: float, job: str, text: str) -> None:
        self.violations.append(Violation(promise, at, job, text))
