"""A training job: the one class that a script with its own loop builds."""

from collections.abc import Iterator

from cotune.torch.data.batches import Batch
from cotune.torch.step import Step
from cotune.torch.stepper import Stepper


class Job(Stepper[Batch]):
    """Trains `model` on every worker of a launch. docs/pytorch.md describes each option.

    for step in job.steps():
        for inputs, labels in step:
            loss = cross_entropy(model(inputs), labels, reduction="sum")
            step.backward(loss, count=len(labels))
        result = step.commit()
    """

    _shows_updates = True

    def steps(self) -> Iterator[Step[Batch]]:
        """Each step until the job ends. After a restart they go on from the last checkpoint."""
        with self.running():
            yield from iter(self.next_step, None)
