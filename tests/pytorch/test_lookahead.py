import pytest
import torch

from cotune.torch.lookahead import Lookahead

OPTIMIZERS = {
    "sgd": lambda weights: torch.optim.SGD([weights], lr=0.1, momentum=0.9),
    "adam": lambda weights: torch.optim.Adam([weights], lr=0.1),
    "no momentum": lambda weights: torch.optim.SGD([weights], lr=0.1),
}


def path(optimizer, rungs):
    """The weights after each step, given gradients that do not depend on them."""
    weights = torch.zeros(5, requires_grad=True)
    lookahead, visited = Lookahead(OPTIMIZERS[optimizer](weights)), []
    for step, bits in enumerate(rungs):
        weights.grad = torch.cos(torch.arange(5.0) + step)
        lookahead.step(bits)
        visited.append(weights.detach().clone())
    return visited


@pytest.mark.parametrize("optimizer", ["sgd", "adam"])
def test_error_feedback_leads_along_the_last_update_and_a_higher_rung_takes_the_lead_back(
    optimizer,
):
    plain, led = path(optimizer, [32] * 5), path(optimizer, [32, 0.5, 0.25, 2, 4])
    assert torch.equal(led[0], plain[0])
    torch.testing.assert_close(led[3], plain[3] + 2.25 * (plain[3] - plain[2]))
    torch.testing.assert_close(led[4], plain[4])


def test_without_momentum_there_is_no_lead():
    assert torch.equal(path("no momentum", [0.25] * 3)[-1], path("no momentum", [32] * 3)[-1])
