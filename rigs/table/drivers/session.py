from cotune.torch import Resumable, Session
from rigs.table.drivers.ddp import due_folder, evaluate_apart, update


def train(recipe, launch):
    by_step, by_epoch = recipe.step_scheduler(recipe.steps), recipe.epoch_scheduler()
    given = options(recipe, launch, by_step=by_step, by_epoch=by_epoch)
    data = Resumable(recipe.loader(splits=True))
    session = Session(recipe.model, recipe.optimizer, data, **given)
    recipe.probe.find_job = lambda: session
    for step in session.steps():
        for batch in step:
            (loss := recipe.model(**batch)["loss"]).backward()
            step.record(loss)
        with step.update() as has_gradients:
            if has_gradients:
                update(recipe)
        for _ in range(step.schedule_steps if by_step else 0):
            by_step.step()
        follow_step(recipe, session, step.result, by_epoch)


def options(recipe, launch, **schedulers):
    given = launch.options(recipe, **schedulers) | {"accumulation": launch.size.accumulation}
    return given | launch.budget(recipe)


def follow_step(recipe, job, result, by_epoch):
    if not result.applied:
        return
    recipe.end_step(job.progress.own_steps)
    if folder := due_folder(recipe, job.progress.own_steps):
        job.export(folder)
    if job.progress.epoch != result.epoch:
        if by_epoch:
            by_epoch.step()
        recipe.end_epoch(result.epoch)
        if recipe.stops:
            job.stop()
        job.step_done()
        evaluate_apart(recipe, recipe.model)
