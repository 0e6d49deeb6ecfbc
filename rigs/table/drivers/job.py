from cotune.torch import Job
from rigs.table.drivers.session import follow_step, options


def train(recipe, launch):
    by_step, by_epoch = recipe.step_scheduler(recipe.steps), recipe.epoch_scheduler()
    given = options(recipe, launch, by_epoch=by_epoch)
    given |= {"scheduler": by_step, "max_grad_norm": recipe.clip}
    job = Job(recipe.model, recipe.optimizer, recipe.loader(splits=True), **given)
    recipe.probe.find_job = lambda: job
    for step in job.steps():
        for batch in step:
            step.backward(recipe.model(**batch)["loss"], count=1)
        follow_step(recipe, job, step.commit(), by_epoch)
