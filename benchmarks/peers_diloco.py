"""Streaming DiLoCo (Douillard et al., 2025), with one worker in each pod.

Every `period` steps, and in turn, each fragment's change since the shared weights is sent in 4
bits. Training goes on for `flight` steps, and then an outer Nesterov step moves the shared weights.
Beyond the paper, rounding errors are carried forward, and `merge = "keep"` loses none of the
progress made in flight.
"""

from collections import deque

import torch
import torch.distributed as dist
from torch.nn.functional import pad

BLOCK = 256
TOP_LEVEL = 7
# The paper's share of a replica's own weights, when the shared ones arrive.
MIX = 0.5


def encode(values):
    """Two values a byte, then each block's scale."""
    blocks = pad(values, (0, -len(values) % BLOCK)).view(-1, BLOCK)
    scales = (blocks.abs().amax(1, keepdim=True) / TOP_LEVEL).clamp_(min=1e-30).bfloat16()
    levels = (blocks / scales.float()).round_().add_(TOP_LEVEL).to(torch.uint8)
    low, high = levels.view(2, -1)
    return torch.cat([low + 16 * high, scales.view(torch.uint8).flatten()])


def decode(payload, length):
    blocks = len(payload) // (BLOCK // 2 + 2)
    packed, scales = payload.split([blocks * BLOCK // 2, 2 * blocks])
    levels = torch.cat([packed & 15, packed >> 4]).view(-1, BLOCK).float().sub_(TOP_LEVEL)
    return levels.mul_(scales.view(torch.bfloat16).float()[:, None]).flatten()[:length]


def lay_over(flat, weights):
    for weight, part in zip(weights, flat.split([w.numel() for w in weights]), strict=True):
        weight.data = part.view_as(weight)


class Fragment:
    def __init__(self, own, shared, options):
        self._own, self._shared, self._options = own, shared, options
        self._velocity, self._error = torch.zeros_like(own), torch.zeros_like(own)

    def send(self):
        self._when_sent = self._own.clone()
        payload = self._shared - self._own
        if self._options["bits"] == 4:
            self._error += payload
            payload = encode(self._error)
        self._payloads = [torch.empty_like(payload) for _ in range(dist.get_world_size())]
        self._transfer = dist.all_gather(self._payloads, payload, async_op=True)

    def receive(self):
        self._transfer.wait()
        changes = self._payloads
        if self._options["bits"] == 4:
            changes = [decode(payload, len(self._own)) for payload in changes]
            self._error -= changes[dist.get_rank()]
        change, momentum = sum(changes) / len(changes), self._options["momentum"]
        self._velocity.mul_(momentum).add_(change)
        change.add_(self._velocity, alpha=momentum)
        self._shared.sub_(change, alpha=self._options["outer_rate"])
        if self._options["merge"] == "keep":
            self._own.sub_(self._when_sent).add_(self._shared)
        else:
            self._own.lerp_(self._shared, 1 - MIX)


class Streams:
    def __init__(self, weights, options):
        own = torch.nn.utils.parameters_to_vector(weights).detach()
        lay_over(own, weights)
        self.shared = own.clone()
        self._period, self._flight = options["period"], flight_steps(options)
        pieces = zip(
            *(each.chunk(options["fragments"]) for each in (own, self.shared)), strict=True
        )
        self._fragments = [Fragment(*piece, options) for piece in pieces]
        self._in_flight = deque()

    def after(self, step):
        self._receive(step)
        for number in due(step, self._period, len(self._fragments)):
            self._fragments[number].send()
            self._in_flight.append((step + self._flight, self._fragments[number]))
        self._receive(step)

    def _receive(self, step):
        while self._in_flight and self._in_flight[0][0] <= step:
            self._in_flight.popleft()[1].receive()


def flight_steps(options):
    return round(options["flight"] * options["period"])


def due(step, period, fragments):
    return [n for n in range(fragments) if (step - (n + 1) * period // fragments) % period == 0]
