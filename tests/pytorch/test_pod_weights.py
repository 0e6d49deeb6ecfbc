"""A script may view and move its tensors as it likes, whichever weights the model holds."""

import pytest
import torch
from torch.nn.functional import cross_entropy

from cotune.core.configuration import Setting
from cotune.worker.trainer import Assignment
from tests.pytorch.emulating import STREAMED, SUMMED, Script, emulated, trained
from tests.pytorch.toys import classifier, points, weights


def loss_of(model, batch):
    return cross_entropy(model(batch[0]), batch[1], reduction="sum"), len(batch[1])


class Descent(torch.optim.Optimizer):
    def __init__(self, parameters, keeps_views=False):
        super().__init__(parameters, {"lr": 0.1})
        self._keeps_views, self._views = keeps_views, None

    def step(self):
        parameters = self.param_groups[0]["params"]
        if not (self._keeps_views and self._views):
            self._views = [each.data for each in parameters]
        torch._foreach_sub_(self._views, [each.grad for each in parameters], alpha=0.1)


def job_of(setting=STREAMED, **options):
    def script(_):
        model = classifier()
        return Script(model, Descent(model.parameters(), **options), points(400), loss_of)

    return emulated(script, setting)


@pytest.mark.parametrize("setting", [STREAMED, SUMMED])
def test_moving_weights_and_gradients_to_shared_memory_changes_nothing(setting):
    def share(result):
        for pod in job.pods * (result.step == 3):
            pod.script.model.share_memory()

    job = job_of(setting)
    assert (weights(trained(job, 8, share)) == weights(trained(job_of(setting), 8))).all()


def test_a_view_that_is_first_taken_in_a_streamed_step_outlasts_streaming():
    def ends(**options):
        trained(job := job_of(**options), 3)
        job.setting = SUMMED
        return weights(trained(job, 5))

    assert (ends(keeps_views=True) == ends()).all()


def test_a_view_from_before_the_job_shows_what_its_parameter_does_in_a_step():
    def script(_):
        model = classifier()
        view = model[0].weight.data.t()

        def checked(model, batch):
            are_alike.append(torch.equal(view.t(), model[0].weight))
            return loss_of(model, batch)

        return Script(model, Descent(model.parameters()), points(), checked)

    are_alike = []
    trained(emulated(script), 4)
    assert are_alike == [True] * 8


def test_a_small_tensor_comes_to_rest_once_its_rate_is_zero():
    def script(rank):
        model, random = torch.nn.ParameterList([torch.ones(96), torch.ones(96)]), torch.Generator()
        batches = [*torch.randn(200, 96, generator=random.manual_seed(rank))]
        optimizer = torch.optim.SGD([{"params": each} for each in model])
        return Script(model, optimizer, batches, lambda it, x: (sum(it) @ x, 1), sharded=True)

    def path(job):
        for step in range(30):
            for pod in job.pods:
                pod.script.optimizer.param_groups[0]["lr"] = 1e-3 * (step < 10)
            job.step()
            yield job.model[0].detach().clone()

    streamed = [*path(emulated(script, Setting(1, 1, landing="split")))]
    assert streamed[-1].equal(streamed[12])
    *_, summed = path(emulated(script, SUMMED))
    torch.testing.assert_close(streamed[-1], summed, rtol=0, atol=1e-6)


@pytest.mark.parametrize("ends_epoch", [False, True])
def test_a_bad_gradient_in_the_first_pod_leaves_the_buffers_to_the_next(ends_epoch):
    def script(rank):
        model = torch.nn.BatchNorm1d(1)
        batches = [torch.tensor([[1.0], [3.0 if rank else torch.nan]])] * (2 - ends_epoch)
        optimizer = torch.optim.SGD(model.parameters())
        return Script(model, optimizer, batches, lambda it, x: (it(x).sum(), 2), sharded=True)

    job, adopted = emulated(script), []
    for rank, pod in enumerate(job.pods):
        pod.learner.batches.offer = lambda rank=rank: {"torch": bytes([rank])}
        pod.learner.batches.adopt = adopted.append
    assert trained(job, 1).running_mean.item() == pytest.approx(0.2, rel=0.15)
    assert adopted == [{"torch": b"\0"} if ends_epoch else {}] * 2


@pytest.mark.parametrize(
    ("quotas", "cut"), [((12, 0, 0, 4), [9, 0, 0, 3]), ((4, 4, 0, 8), [3, 3, 0, 6])], ids=str
)
def test_each_pod_keeps_its_share_of_a_last_step_that_is_cut_short(quotas, cut):
    def script(_):
        model = classifier()
        return Script(model, torch.optim.SGD(model.parameters()), points(), loss_of)

    learners = [pod.learner for pod in emulated(script, pods=4).pods]
    for each in learners:
        each.assignment = Assignment((0, 1, 2, 3), quotas, (0, 0, 0, 1))
    assert [each.begin(Setting(2, 3, landing="split"), False, False) for each in learners] == cut
