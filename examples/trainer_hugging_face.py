"""Fine-tunes a pretrained language model with LoRA. Needs `cotune[transformers]` and `peft`.

torchrun --nproc-per-node 2 examples/trainer_hugging_face.py README.md
"""

import argparse
from pathlib import Path

import peft
import transformers

from cotune.transformers import Trainer  # The only change to a stock script.

parser = argparse.ArgumentParser()
parser.add_argument("text", type=Path, help="each line is one example")
parser.add_argument("--model", default="distilbert/distilgpt2", help="on the hub, or a folder")
parser.add_argument("--epochs", type=int, default=2)
parser.add_argument("--out", default="fine-tuned")
arguments = parser.parse_args()

transformers.set_seed(0)
tokenizer = transformers.AutoTokenizer.from_pretrained(arguments.model)
tokenizer.pad_token = tokenizer.eos_token
model = transformers.AutoModelForCausalLM.from_pretrained(arguments.model)
model = peft.get_peft_model(model, peft.LoraConfig(task_type="CAUSAL_LM"))
lines = [line for line in arguments.text.read_text().splitlines() if len(line.split()) > 3]
examples = [tokenizer(line, truncation=True, max_length=128) for line in lines]

trainer = Trainer(
    model=model,
    args=transformers.TrainingArguments(
        arguments.out,
        use_cpu=True,
        num_train_epochs=arguments.epochs,
        per_device_train_batch_size=4,
        learning_rate=1e-3,
        logging_steps=5,
        eval_strategy="epoch",
        eval_on_start=True,
    ),
    train_dataset=[example for number, example in enumerate(examples) if number % 10],
    eval_dataset=examples[::10],
    data_collator=transformers.DataCollatorForLanguageModeling(tokenizer, mlm=False),
)
trainer.train()
trainer.save_model()
