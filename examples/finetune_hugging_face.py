"""Fine-tunes a pretrained language model on a text file. Needs `pip install transformers`.

torchrun --nproc-per-node 2 examples/finetune_hugging_face.py README.md
"""

import argparse
from pathlib import Path

import torch
import transformers
from torch.utils.data import DataLoader

from cotune.torch import Job

parser = argparse.ArgumentParser()
parser.add_argument("text", type=Path, help="each line is one example")
parser.add_argument(
    "--model", default="distilbert/distilgpt2", help="a name on the hub, or a folder"
)
parser.add_argument("--epochs", type=int, default=2)
arguments = parser.parse_args()

tokenizer = transformers.AutoTokenizer.from_pretrained(arguments.model)
tokenizer.pad_token = tokenizer.eos_token
model = transformers.AutoModelForCausalLM.from_pretrained(arguments.model)
lines = [line for line in arguments.text.read_text().splitlines() if len(line.split()) > 3]
held_out, training = lines[::10], [line for i, line in enumerate(lines) if i % 10]


def collate(texts):
    batch = tokenizer(texts, padding=True, truncation=True, max_length=128, return_tensors="pt")
    return {**batch, "labels": batch["input_ids"].masked_fill(batch["attention_mask"] == 0, -100)}


@torch.no_grad()
def report(when):
    model.eval()
    if job.rank == 0:
        print(f"held-out loss {when}: {model(**collate(held_out[:32])).loss:.3f}")
    model.train()


loader = DataLoader(training, batch_size=4, shuffle=True, collate_fn=collate)
optimizer = torch.optim.AdamW(model.parameters(), lr=5e-5)
job = Job(model, optimizer, loader, epochs=arguments.epochs, max_grad_norm=1.0)

report("before")
for step in job.steps():
    for batch in step:
        # The model gives a mean over the tokens that it predicts; the job wants their sum.
        tokens = (batch["labels"][:, 1:] != -100).sum()
        step.backward(model(**batch).loss * tokens, count=tokens)
    result = step.commit()
    if job.rank == 0 and result.step % 10 == 0:
        print(f"step {result.step}: loss {result.loss:.3f} at {result.setting}")
report("after")
