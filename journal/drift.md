# Drift

## The problem

[Rehearsals](rehearsals.md) could not see the coder's harm. Under `tolerance=0.02` a small language model at a high rate ended 5.1% above exact training, tables 3.8% and a narrow student 3.5%.
They also kept half of the headline's jobs from streaming at all.

## Method

Figures are percent above exact training's held-out loss at paired seeds, with the product's step on emulated pods. Two pods stream at 0.35 bits and four at 1.

The constants are fitted on these, at seeds 1 to 20:

- from the study of [one moment](one-moment.md): `high-rate`, `flat-rate`, `sgd-stiff`, `nadam`, its narrow `student`, `lm-hot`, `transformer`, `tables`, `mlp-adam` and `unfinished`;
- from `benchmarks/streaming_recipes.py`: `wide-head-adam`, `headed-ratings`, `penalised-ratings`, `short-memory-tables` and `tied-groups`;
- from the corpus: `translator`, `deliveries`, `two-towers`, `conv-lm`, `vit`, `lstm-lm`, `gru-waves`, `ratings` and `clicks`.

The **judges** are fixed here, before any has run with a drift: the study's other eight recipes, the other twenty of `streaming_recipes.py`, the six unseen models, and distilgpt2. Their seeds begin at 1000.
