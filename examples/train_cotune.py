"""Run with: torchrun --nproc-per-node 2 SCRIPT"""

import torch
from tiny_text import ByteModel, text_dataset
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader

from cotune.torch import Job

torch.manual_seed(0)
dataset = text_dataset()
loader = DataLoader(dataset, batch_size=16, shuffle=True)
model = ByteModel()
optimizer = torch.optim.AdamW(model.parameters(), lr=2e-3)
scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, 0.1, total_iters=20)
job = Job(model, optimizer, loader, epochs=2, scheduler=scheduler, max_grad_norm=1.0)

for step in job.steps():
    for inputs, labels in step:
        loss = cross_entropy(model(inputs), labels, reduction="sum")
        step.backward(loss, count=labels.numel())
    step.commit()

with torch.no_grad():
    inputs, labels = dataset[:256]
    print(f"loss {cross_entropy(model(inputs), labels):.4f}")
