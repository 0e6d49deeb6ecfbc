"""Fine-tunes a pretrained language model. Needs `pip install 'cotune[lightning]' transformers`.

python examples/trainer_lightning.py README.md --devices 2
"""

import argparse
from pathlib import Path

import lightning
import torch
import transformers
from torch.utils.data import DataLoader

from cotune.lightning import Trainer  # The only change to a stock script.


class LanguageModel(lightning.LightningModule):
    def __init__(self, name):
        super().__init__()
        self.model = transformers.AutoModelForCausalLM.from_pretrained(name).train()

    def training_step(self, batch):
        return self.model(**batch).loss

    def validation_step(self, batch):
        loss, rows = self.model(**batch).loss, len(batch["labels"])
        self.log("held_out", loss, batch_size=rows, prog_bar=True, sync_dist=True)

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters(), lr=5e-5)
        steps = self.trainer.estimated_stepping_batches
        decay = torch.optim.lr_scheduler.LinearLR(optimizer, 1.0, 0.0, steps)
        return [optimizer], [{"scheduler": decay, "interval": "step"}]


parser = argparse.ArgumentParser()
parser.add_argument("text", type=Path, help="each line is one example")
parser.add_argument("--model", default="distilbert/distilgpt2", help="on the hub, or a folder")
parser.add_argument("--epochs", type=int, default=2)
parser.add_argument("--devices", type=int, default=1, help="workers on this machine")
parser.add_argument("--out", default="fine-tuned")
arguments = parser.parse_args()

lightning.seed_everything(0)
tokenizer = transformers.AutoTokenizer.from_pretrained(arguments.model)
tokenizer.pad_token = tokenizer.eos_token
lines = [line for line in arguments.text.read_text().splitlines() if len(line.split()) > 3]
examples = [tokenizer(line, truncation=True, max_length=128) for line in lines]
collate = transformers.DataCollatorForLanguageModeling(tokenizer, mlm=False)
training = [example for number, example in enumerate(examples) if number % 10]
loader = DataLoader(training, batch_size=4, shuffle=True, collate_fn=collate)
held_out = DataLoader(examples[::10], batch_size=4, collate_fn=collate)

model = LanguageModel(arguments.model)
trainer = Trainer(
    accelerator="cpu",
    devices=arguments.devices,
    max_epochs=arguments.epochs,
    gradient_clip_val=1.0,
    log_every_n_steps=5,
    default_root_dir=arguments.out,
)
trainer.validate(model, held_out)
trainer.fit(model, loader, held_out)
trainer.validate(model, held_out)
