import pytest

from cotune.core.configuration import Setting
from cotune.core.jobs import JobSpec
from cotune.core.measurements import Parts
from cotune.worker.core.pod_choice import PodChoice

LOW = Setting(0.25, 1)


def orders(coding_s, plain_pod_s, setting=LOW, pods=(0, 0, 1), size=10**9):
    spec = JobSpec(name="job", offered=(setting,), default=setting, gradient_bytes=size)
    choice, ran = PodChoice(spec, list(pods)), [False]
    for _ in range(19):
        pod_s, its_coding_s = (plain_pod_s, 0) if ran[-1] else (0, coding_s)
        ran.append(choice.order(setting))
        choice.observe(setting, Parts(10, 0, pod_s, its_coding_s, 0, 1))
    return "".join("cp"[plain] for plain in ran)


def test_a_plain_pod_is_tried_where_coding_holds_a_step_up_and_kept_only_if_faster():
    assert orders(coding_s=4, plain_pod_s=1) == 5 * "c" + 15 * "p"
    assert orders(coding_s=4, plain_pod_s=3.9) == 5 * "c" + 5 * "p" + 10 * "c"
    assert orders(coding_s=0.1, plain_pod_s=0) == 20 * "c"


@pytest.mark.parametrize(
    "job",
    [
        {"pods": (3, 3)},
        {"pods": (0, 1)},
        {"size": 10**6},
        {"setting": Setting(32, 1)},
        {"setting": Setting(4, 1, 8)},
    ],
)
def test_jobs_that_it_cannot_help_never_try_it(job):
    assert orders(coding_s=4, plain_pod_s=1, **job) == 20 * "c"
