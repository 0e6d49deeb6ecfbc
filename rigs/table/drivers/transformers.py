import math
from unittest.mock import patch

import transformers

import cotune.transformers
from rigs.table.drivers.ddp import due_folder


def train(recipe, launch):
    by_step, by_epoch = recipe.step_scheduler(recipe.steps), recipe.epoch_scheduler()
    library = transformers if launch.is_stock else cotune.transformers

    class Trainer(library.Trainer):
        def _get_train_sampler(self, *given):
            return recipe.sampler() or super()._get_train_sampler(*given)

    class Hooks(transformers.TrainerCallback):
        def on_pre_optimizer_step(self, *_, **__):
            recipe.prepare_update()

        def on_step_end(self, args, state, control, **_):
            recipe.end_step(state.global_step)
            # Or a shorter run would leave one more checkpoint, at its end.
            control.should_save &= bool(due_folder(recipe, state.global_step))

        def on_epoch_end(self, args, state, control, **_):
            if by_epoch:
                by_epoch.step()
            recipe.end_epoch(math.ceil(state.epoch) - 1)

    arguments = transformers.TrainingArguments(
        recipe.folder,
        per_device_train_batch_size=launch.size.batch,
        gradient_accumulation_steps=launch.size.accumulation,
        num_train_epochs=launch.epochs or recipe.epochs,
        max_steps=launch.steps or -1,
        max_grad_norm=recipe.clip or 0,
        lr_scheduler_type="constant",
        eval_strategy="epoch",
        save_strategy="steps" if recipe.saves_every else "no",
        save_steps=recipe.saves_every,
        ddp_find_unused_parameters=recipe.leaves_parameters_unused,
        metric_for_best_model="loss" if recipe.patience else None,
        data_seed=0,
        use_cpu=True,
        report_to=[],
        disable_tqdm=True,
        **{f"dataloader_{name}": value for name, value in recipe.loader_options().items()},
    )
    given = {"train_dataset": recipe.dataset(), "eval_dataset": recipe.held_out().dataset}
    given |= {"optimizers": (recipe.optimizer, by_step), "callbacks": [Hooks()]}
    if not launch.is_stock:
        given["cotune"] = launch.options(recipe, by_epoch=by_epoch)
        recipe.probe.find_job = lambda: trainer.job
    with patch("transformers.trainer.set_seed"):  # As if the recipe had seeded after this.
        trainer = Trainer(recipe.model, arguments, **given)
    if recipe.patience:
        trainer.add_callback(transformers.EarlyStoppingCallback(recipe.patience, recipe.least_gain))
    trainer.train()
