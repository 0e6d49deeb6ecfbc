"""train_ddp.py on a Session. Run with: torchrun --nproc-per-node 2 SCRIPT"""

import torch
from tiny_text import ByteModel, text_dataset
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, DistributedSampler

from cotune.torch import Resumable, Session

torch.distributed.init_process_group("gloo")
torch.manual_seed(0)
dataset = text_dataset()
loader = DataLoader(dataset, batch_size=16, sampler=DistributedSampler(dataset))
model = ByteModel()
optimizer = torch.optim.AdamW(model.parameters(), lr=2e-3)
scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, 0.1, total_iters=20)
session = Session(model, optimizer, Resumable(loader), epochs=2, shared={"scheduler": scheduler})

for step in session.steps():
    for inputs, labels in step:
        loss = cross_entropy(model(inputs), labels)
        loss.backward()
        step.record(loss)
    with step.update():
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
    for _ in range(step.schedule_steps):
        scheduler.step()

with torch.no_grad():
    inputs, labels = dataset[:256]
    print(f"loss {cross_entropy(model(inputs), labels):.4f}")
torch.distributed.destroy_process_group()
