# Streaming under an optimizer that is written from scratch

## The problem

A step that clamps or masks does so to its pod's own weights. The agreed weights are a coded mean of several pods', so the bound held
only roughly for the model that the script saw and saved. A post-hook, or a subclass of one of PyTorch's optimizers, shows in the
class, and such jobs never streamed. An optimizer from scratch shows nothing, and Lion and Muon are usually written that way.

## Options

| option | verdict |
| --- | --- |
| let none of them stream | right, but Lion and Muon lose all of the gain. Not built |
| step a copy on made-up weights | a mask in a closure writes to the real model. Not built |
| look for ties or zeros in the weights | blind to a norm, and to a clamp that does not bind yet. Not built |
| watch each step's operations | 0.2 ms a tensor for Lion, 0.8 for Muon and 1 for Hugging Face's Adafactor, on a busy core |
| watch the first ten steps, and every 17th | chosen: a seventeenth of that |

A dispatch mode sees every operation with its schema, so it knows what is written, also through `.data` and views. A function mode cost
about half as much, but knows only names. The list is of what is harmless: adding, and scaling by one number. A step that overwrites the
weights with `copy_` may be harmless too, and only loses speed.

Under a mode, `torch.compile(fullgraph=True)` raised, so a watched step runs eagerly. Its bits may then differ from a compiled step's,
so all workers watch the same steps.

## What it misses

A write through numpy or a raw pointer; a bound that is enforced by adding the difference; and one that begins in a job's last 17 steps.
