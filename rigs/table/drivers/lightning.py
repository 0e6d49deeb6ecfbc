import lightning.pytorch as pl

import cotune.lightning


def train(recipe, launch):
    class Module(pl.LightningModule):
        def __init__(self):
            super().__init__()
            self.model = recipe.model

        def configure_optimizers(self):
            made = {"step": recipe.step_scheduler(recipe.steps), "epoch": recipe.epoch_scheduler()}
            schedulers = [{"scheduler": it, "interval": by} for by, it in made.items() if it]
            return [recipe.optimizer], schedulers

        def training_step(self, batch):
            return self.model(**batch)

        def validation_step(self, batch):
            self.log("val_loss", self.model(**batch)["loss"], batch_size=2, sync_dist=True)

        def on_train_batch_end(self, outputs, batch, number):
            if (number + 1) % launch.size.accumulation == 0 or self.trainer.is_last_batch:
                recipe.end_step(self.global_step)

        def on_train_epoch_end(self):
            recipe.end_epoch(self.current_epoch)

    if recipe.has("before_update"):  # With this hook, the job would leave clipping to Lightning.
        Module.on_before_optimizer_step = lambda *_: recipe.prepare_update()
    saves = {"every_n_train_steps": recipe.saves_every, "save_top_k": -1}
    given = {
        "accelerator": "cpu",
        "devices": launch.size.workers,
        "strategy": "ddp" + "_find_unused_parameters_true" * recipe.leaves_parameters_unused,
        "accumulate_grad_batches": launch.size.accumulation,
        "max_epochs": launch.epochs or recipe.epochs,
        "max_steps": launch.steps or -1,
        "gradient_clip_val": recipe.clip,
        "callbacks": [pl.callbacks.ModelCheckpoint(recipe.folder, **saves)],
        "num_sanity_val_steps": 0,
        **dict.fromkeys(["logger", "enable_progress_bar", "enable_model_summary"], False),
    }
    if recipe.patience:
        stopping = pl.callbacks.EarlyStopping("val_loss", recipe.least_gain, recipe.patience)
        given["callbacks"].append(stopping)
    if launch.is_stock:
        trainer = pl.Trainer(**given)
    else:
        trainer = cotune.lightning.Trainer(**given, cotune=launch.options(recipe))
        recipe.probe.find_job = lambda: trainer.job
    trainer.fit(Module(), recipe.loader(), recipe.held_out())
