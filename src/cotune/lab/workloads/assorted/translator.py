"""An encoder-decoder transformer that translates between two made-up languages."""

from functools import partial

import torch
from torch import Tensor, nn

from cotune.lab.workloads import schedules
from cotune.lab.workloads.optimizers import adam
from cotune.lab.workloads.workload import Batch, Workload, tabled

SENTENCES, PHRASES, WORDS = 60_000, 5, 600
LENGTH, PAD, BEGIN = 2 * PHRASES, 0, 1
VOCABULARY = 2 + 4 * WORDS
WIDTH, SMOOTHING = 96, 0.1


def _sentences() -> tuple[Tensor, Tensor]:
    """Pairs of words change places, and the second takes a form that agrees with the first."""
    random = torch.Generator().manual_seed(0)
    commonness = 1 / torch.arange(3.0, WORDS + 3)
    words = torch.multinomial(commonness, SENTENCES * LENGTH, True, generator=random)
    words = words.view(SENTENCES, PHRASES, 2)
    genders = torch.randint(2, (WORDS,), generator=random)
    nouns, adjectives = words[..., 1], words[..., 0]
    forms = torch.stack([nouns + WORDS, adjectives + (2 + genders[nouns]) * WORDS], 2)
    lengths = torch.randint(3, PHRASES + 1, (SENTENCES, 1), generator=random)
    present = torch.arange(LENGTH) < 2 * lengths
    return (2 + words.flatten(1)) * present, (2 + forms.flatten(1)) * present


class Translator(nn.Module):
    """One table embeds both languages, and scores the output."""

    def __init__(self) -> None:
        super().__init__()
        self.words = nn.Embedding(VOCABULARY, WIDTH)
        nn.init.normal_(self.words.weight, std=WIDTH**-0.5)
        self.places = nn.Parameter(torch.randn(LENGTH, WIDTH))
        sizes = WIDTH, 4, 4 * WIDTH, 0.1
        encoding = nn.TransformerEncoderLayer(*sizes, batch_first=True, norm_first=True)
        decoding = nn.TransformerDecoderLayer(*sizes, batch_first=True, norm_first=True)
        self.encoder = nn.TransformerEncoder(encoding, 2, nn.LayerNorm(WIDTH), False)
        self.decoder = nn.TransformerDecoder(decoding, 2, nn.LayerNorm(WIDTH))

    def forward(self, source: Tensor, target: Tensor) -> Tensor:
        absent, so_far = source == PAD, nn.functional.pad(target[:, :-1], (1, 0), value=BEGIN)
        read, written = (self.words(each) * WIDTH**0.5 + self.places for each in (source, so_far))
        memory = self.encoder(read, src_key_padding_mask=absent)
        causal = nn.Transformer.generate_square_subsequent_mask(LENGTH)
        states = self.decoder(written, memory, causal, memory_key_padding_mask=absent)
        return nn.functional.linear(states, self.words.weight)


def _smoothed_loss(model: nn.Module, batch: Batch) -> tuple[Tensor, int]:
    source, target = batch
    logits, words = model(source, target).flatten(0, 1), target.flatten()
    loss = nn.functional.cross_entropy(
        logits, words, ignore_index=PAD, reduction="sum", label_smoothing=SMOOTHING
    )
    return loss, int((words != PAD).sum())


TRANSLATOR = Workload(
    name="translator",
    model=Translator,
    optimizer=partial(adam, betas=(0.9, 0.98)),
    loss=_smoothed_loss,
    batch_size=32,
    learning_rate=6e-3,
    warm_up_steps=80,
    budget=800,
    schedule=schedules.linear,
    target_loss=1.35,
    final_loss=1.221,
    **tabled(_sentences, samples=SENTENCES - 1024, held_out=1024),
)
