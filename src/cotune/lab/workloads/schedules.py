"""Shapes of a learning rate: its share of the peak, given the share of the budget that is spent."""

from math import cos, pi


def constant(_spent: float) -> float:
    return 1.0


def linear(spent: float) -> float:
    return 1 - spent


def cosine(spent: float) -> float:
    return (1 + cos(pi * spent)) / 2


def stable_then_decay(spent: float) -> float:
    return min(1.0, (1 - spent) / 0.2)


def one_cycle(spent: float) -> float:
    """The rate of PyTorch's `OneCycleLR` with its defaults. Momentum is not cycled."""
    rise, start = 0.3, 1 / 25
    if spent < rise:
        return 1 - (1 - start) * cosine(spent / rise)
    return cosine((spent - rise) / (1 - rise))


def two_drops(spent: float) -> float:
    """PyTorch's `MultiStepLR`, with a tenfold drop at 60% and at 85%."""
    return 0.1 ** ((spent >= 0.6) + (spent >= 0.85))


def cosine_to_a_tenth(spent: float) -> float:
    return 0.1 + 0.9 * cosine(spent)


def quadratic(spent: float) -> float:
    """PyTorch's `PolynomialLR`, with a power of 2."""
    return (1 - spent) ** 2


def hold_then_exponential(spent: float) -> float:
    """Flat for the first half, and then falling to a hundredth."""
    return float(0.01 ** max(0.0, 2 * spent - 1))
