"""What a lead whose request waits has found at the doors of the generation before."""

from collections.abc import Sequence

from cotune.core.tickets import Address


class Search:
    def __init__(self) -> None:
        self._generation = self._sighted = 0
        # Each is silent, or has a later step than this lead's group.
        self._left: list[Address] = []
        # How many there were, and whether one was given up for a refusal that proves nothing.
        self.doors, self.may_be_firewall = 0, False

    def of(self, generation: int, doors: Sequence[Address]) -> list[Address]:
        """The doors that may still hide a later step."""
        if generation > self._generation:
            self._generation, self._left = generation, list(doors)
            self.doors, self.may_be_firewall = len(doors), False
        return list(self._left) if generation == self._generation else []

    def note(self, generation: int, door: Address, has_later_step: bool, is_proof: bool) -> bool:
        """Returns whether that was the last door."""
        if generation != self._generation or door not in self._left:
            return False
        if has_later_step:
            self._sighted = generation
        else:
            self._left.remove(door)
            self.may_be_firewall |= not is_proof
        return not self._left

    @property
    def deserted(self) -> int:
        return 0 if self._left else self._generation

    def take_sighting(self) -> int:
        sighted, self._sighted = self._sighted, 0
        return sighted
