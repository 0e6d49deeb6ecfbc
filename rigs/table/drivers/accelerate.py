import accelerate

import cotune.accelerate
from rigs.table.drivers.ddp import due_folder


def train(recipe, launch):
    size = launch.size
    # The other shuffle draws its seed elsewhere if there is only one worker.
    loading = accelerate.DataLoaderConfiguration(use_seedable_sampler=not recipe.depends_on_size)
    given = {"cpu": True, "gradient_accumulation_steps": size.accumulation}
    given |= {"dataloader_config": loading}
    if recipe.leaves_parameters_unused:
        handler = accelerate.DistributedDataParallelKwargs(find_unused_parameters=True)
        given["kwargs_handlers"] = [handler]
    if launch.is_stock:
        accelerator = accelerate.Accelerator(**given)
    else:
        budget = launch.budget(recipe) if recipe.has_budget or launch.steps else {}
        options = launch.options(recipe) | budget | {"shared": {}}
        accelerator = cotune.accelerate.Accelerator(**given, cotune=options)
        recipe.probe.find_job = lambda: accelerator.job
    by_step, by_epoch = recipe.step_scheduler(recipe.steps * size.workers), recipe.epoch_scheduler()
    parts = recipe.model, recipe.optimizer, recipe.loader(), by_step
    model, optimizer, loader, by_step = accelerator.prepare(*parts)
    accelerator.register_for_checkpointing(*recipe.shared.values(), *filter(None, [by_epoch]))
    resumes = recipe.resumes and not launch.is_stock
    place = accelerator.resume() if resumes else cotune.accelerate.Place()
    step = accelerator.job.global_step if resumes and accelerator.job else 0
    for epoch in range(place.epoch, launch.epochs or recipe.epochs):
        first = place.first_batch(epoch)
        for batch in accelerator.skip_first_batches(loader, first) if first else loader:
            with accelerator.accumulate(model):
                accelerator.backward(model(**batch)["loss"])
                if accelerator.sync_gradients:
                    recipe.prepare_update()
                    if recipe.clip:
                        accelerator.clip_grad_norm_(model.parameters(), recipe.clip)
                optimizer.step()
                if by_step:
                    by_step.step()
                optimizer.zero_grad()
            if accelerator.sync_gradients:
                step += 1
                recipe.end_step(step)
                if folder := due_folder(recipe, step):
                    accelerator.save_model(model, folder)
        if by_epoch:
            by_epoch.step()
        recipe.evaluate(model)
        recipe.end_epoch(epoch)
        if recipe.stops:
            break
    # Stock runs have hung as this returned, where DDP frees the destroyed process group.
    recipe.wrapped = model
    accelerator.end_training()
