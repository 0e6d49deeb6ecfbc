"""A loop for Accelerate that resumes. Run with: torchrun --nproc-per-node 2 SCRIPT"""

import torch
from tiny_text import ByteModel, text_dataset
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader

from cotune.accelerate import Accelerator

accelerator = Accelerator(cpu=True, gradient_accumulation_steps=2)
torch.manual_seed(0)
dataset, model = text_dataset(), ByteModel()
optimizer = torch.optim.AdamW(model.parameters(), lr=2e-3)
loader = DataLoader(dataset, batch_size=8, shuffle=True)
model, optimizer, loader = accelerator.prepare(model, optimizer, loader)

place = accelerator.resume()
for epoch in range(place.epoch, 2):
    for inputs, labels in accelerator.skip_first_batches(loader, place.first_batch(epoch)):
        with accelerator.accumulate(model):
            accelerator.backward(cross_entropy(model(inputs), labels))
            if accelerator.sync_gradients:
                accelerator.clip_grad_norm_(model.parameters(), 1.0)
            optimizer.step()
            optimizer.zero_grad()
accelerator.end_training()

with torch.no_grad():
    inputs, labels = dataset[:256]
    print(f"loss {cross_entropy(model(inputs), labels):.4f}")
