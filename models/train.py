#!/usr/bin/python3
"""Trains fledgling.gguf, a tiny mixture-of-experts model that writes English.

    apt-get install python3-torch python3-sentencepiece libopenblas0-pthread bible-kjv
    models/train.py models/fledgling.gguf

The text is the King James Bible, which is in the public domain. The model has
Qwen3-MoE's architecture, and learns to answer any message with a sentence of its own
making. It has many small experts and uses few at a time, as the huge models do.
"""

import argparse
import io
import math
import random
import re
import struct
import subprocess

import numpy as np
import sentencepiece
import torch
import torch.nn.functional as F

VOCABULARY, WIDTH, LAYERS, HEADS = 1536, 128, 4, 4
EXPERTS, EXPERTS_USED, EXPERT_WIDTH = 128, 2, 32
HEAD_WIDTH = WIDTH // HEADS
CONTEXT, SHORT_CONTEXT, BATCH_TOKENS = 2048, 128, 4096
ROPE_BASE, EPSILON = 1e5, 1e-6
START, END = "<|im_start|>", "<|im_end|>"
TEMPLATE = ("{% for m in messages %}" + START + "{{ m.role }}: {{ m.content }}" + END + "{% endfor %}"
            + START + "assistant:")


def read_verses():
    text = subprocess.check_output(["bible", "-l", "100000", "gen1:1-rev22:21"], text=True)
    return re.findall(r"^\s+\d+ (.+)$", text, re.MULTILINE)


def sentences(verses):
    """Returns short ones only. A model that has seen long ones repeats itself when it samples greedily."""
    parts = (part.strip() for part in re.split(r"(?<=[.?!:;]) ", " ".join(verses)))
    whole = (part[0].upper() + re.sub(r"[:;]$", ".", part[1:]) for part in parts if 6 <= len(part.split()) <= 24)
    return [sentence for sentence in whole if "(" not in sentence and ")" not in sentence]


def train_tokenizer(verses):
    model = io.BytesIO()
    sentencepiece.SentencePieceTrainer.train(
        sentence_iterator=iter(verses), model_writer=model, vocab_size=VOCABULARY, model_type="bpe",
        byte_fallback=True, control_symbols=[START, END], minloglevel=2)
    return sentencepiece.SentencePieceProcessor(model_proto=model.getvalue())


def conversation(tokenizer, verses):
    """Returns one long chat, in which each verse is the reply to a few words of another."""
    start, end = tokenizer.piece_to_id(START), tokenizer.piece_to_id(END)
    tokens = []
    for reply in random.sample(verses, len(verses)):
        message = " ".join(random.choice(verses).split()[:random.randint(1, 12)])
        tokens += [start, *tokenizer.encode("user: " + message), end]
        tokens += [start, *tokenizer.encode("assistant: " + reply), end]
    return torch.tensor(tokens)


def new_weights():
    """Returns the tensors, under the names that GGUF gives them."""
    shapes = {"token_embd": (VOCABULARY, WIDTH), "output_norm": (WIDTH,), "output": (VOCABULARY, WIDTH)}
    layer = {
        "attn_norm": (WIDTH,), "attn_q_norm": (HEAD_WIDTH,), "attn_k_norm": (HEAD_WIDTH,),
        **{"attn_" + name: (WIDTH, WIDTH) for name in ("q", "k", "v", "output")},
        "ffn_norm": (WIDTH,), "ffn_gate_inp": (EXPERTS, WIDTH),
        "ffn_gate_exps": (EXPERTS, EXPERT_WIDTH, WIDTH), "ffn_up_exps": (EXPERTS, EXPERT_WIDTH, WIDTH),
        "ffn_down_exps": (EXPERTS, WIDTH, EXPERT_WIDTH),
    }
    for n in range(LAYERS):
        shapes.update({f"blk.{n}.{name}": shape for name, shape in layer.items()})
    return {name: torch.nn.Parameter(torch.ones(shape) if len(shape) == 1 else 0.03 * torch.randn(shape))
            for name, shape in shapes.items()}


def norm(x, weight):
    return x * torch.rsqrt(x.pow(2).mean(-1, keepdim=True) + EPSILON) * weight


def rotate(x):
    angles = torch.arange(x.shape[-2])[:, None] * ROPE_BASE ** (-torch.arange(0, HEAD_WIDTH, 2) / HEAD_WIDTH)
    a, b = x.chunk(2, -1)
    return torch.cat([a * angles.cos() - b * angles.sin(), a * angles.sin() + b * angles.cos()], -1)


def attention(x, w):
    rows, length, _ = x.shape
    q, k, v = ((x @ w["attn_" + name].T).view(rows, length, HEADS, HEAD_WIDTH).transpose(1, 2) for name in "qkv")
    q, k = rotate(norm(q, w["attn_q_norm"])), rotate(norm(k, w["attn_k_norm"]))
    future = torch.full((length, length), -math.inf).triu(1)
    shares = (q / math.sqrt(HEAD_WIDTH) @ k.transpose(2, 3) + future).softmax(-1)
    return (shares @ v).transpose(1, 2).reshape(x.shape) @ w["attn_output"].T


def experts(x, w):
    """Returns the experts' output, and a loss that grows as they are picked less evenly."""
    scores = (x @ w["ffn_gate_inp"].T).softmax(-1)
    shares, picks = scores.topk(EXPERTS_USED)
    shares, picks = (shares / shares.sum(-1, keepdim=True)).flatten(), picks.flatten()
    counts = torch.bincount(picks, minlength=EXPERTS)
    imbalance = EXPERTS * (counts / len(picks) * scores.mean(0)).sum()

    # All experts are computed in one product, so each has the same number of seats.
    # A pick that finds no seat is dropped.
    seats = 3 * len(picks) // EXPERTS
    order = picks.argsort()
    rank = torch.arange(len(picks)) - (counts.cumsum(0) - counts)[picks[order]]
    seated = order[rank < seats]
    seat, token = picks[seated] * seats + rank[rank < seats], seated.div(EXPERTS_USED, rounding_mode="floor")
    y = x.new_zeros(EXPERTS * seats, WIDTH).index_copy(0, seat, x.index_select(0, token)).view(EXPERTS, seats, WIDTH)
    y = (F.silu(y @ w["ffn_gate_exps"].mT) * (y @ w["ffn_up_exps"].mT)) @ w["ffn_down_exps"].mT
    y = y.view(-1, WIDTH).index_select(0, seat) * shares[seated, None]
    return torch.zeros_like(x).index_add(0, token, y), imbalance


def forward(tokens, weights):
    x, imbalance = F.embedding(tokens, weights["token_embd"]), 0
    for n in range(LAYERS):
        prefix = f"blk.{n}."
        w = {name.removeprefix(prefix): t for name, t in weights.items() if name.startswith(prefix)}
        x = x + attention(norm(x, w["attn_norm"]), w)
        y, uneven = experts(norm(x, w["ffn_norm"]).view(-1, WIDTH), w)
        x, imbalance = x + y.view(x.shape), imbalance + uneven
    return norm(x, weights["output_norm"]) @ weights["output"].T, imbalance


def train(text, steps):
    weights = new_weights()
    optimizer = torch.optim.AdamW(weights.values(), betas=(0.9, 0.95), weight_decay=0.05)
    for step in range(steps):
        optimizer.param_groups[0]["lr"] = 4e-3 * min((step + 1) / 40, 1.02 - step / steps)
        # Long rows are slow, and a few are enough for it to keep its head in a long chat.
        length = CONTEXT if step % 12 == 11 else SHORT_CONTEXT
        starts = torch.randint(len(text) - length - 1, (BATCH_TOKENS // length, 1))
        rows = text[starts + torch.arange(length + 1)]
        logits, imbalance = forward(rows[:, :-1], weights)
        loss = F.cross_entropy(logits.view(-1, VOCABULARY), rows[:, 1:].flatten())
        optimizer.zero_grad()
        (loss + 0.02 * imbalance).backward()
        torch.nn.utils.clip_grad_norm_(weights.values(), 1)
        optimizer.step()
        if step % 50 == 0 or step == steps - 1:
            print(f"step {step}: loss {loss.item():.2f}", flush=True)
    return {name + ".weight": t.detach().numpy() for name, t in weights.items()}


def metadata(tokenizer):
    def token_type(i):
        return 2 if tokenizer.is_unknown(i) else 3 if tokenizer.is_control(i) else 6 if tokenizer.is_byte(i) else 1

    shape = {
        "block_count": LAYERS, "context_length": CONTEXT, "embedding_length": WIDTH,
        "feed_forward_length": EXPERT_WIDTH, "expert_feed_forward_length": EXPERT_WIDTH,
        "expert_count": EXPERTS, "expert_used_count": EXPERTS_USED,
        "attention.head_count": HEADS, "attention.head_count_kv": HEADS,
        "attention.key_length": HEAD_WIDTH, "attention.value_length": HEAD_WIDTH,
        "attention.layer_norm_rms_epsilon": EPSILON, "rope.freq_base": ROPE_BASE,
    }
    return {
        "general.architecture": "qwen3moe", "general.name": "fledgling", "general.license": "cc0-1.0",
        "general.sampling.temp": 0.6, "general.sampling.top_k": 20,
        **{"qwen3moe." + key: value for key, value in shape.items()},
        "tokenizer.ggml.model": "llama", "tokenizer.ggml.add_bos_token": False, "tokenizer.chat_template": TEMPLATE,
        "tokenizer.ggml.tokens": [tokenizer.id_to_piece(i) for i in range(VOCABULARY)],
        "tokenizer.ggml.scores": [tokenizer.get_score(i) for i in range(VOCABULARY)],
        "tokenizer.ggml.token_type": [token_type(i) for i in range(VOCABULARY)],
    }


def encode_value(value):
    """Returns the GGUF type and the bytes of a value in the metadata."""
    if isinstance(value, list):
        kind = 5 if isinstance(value[0], int) else encode_value(value[0])[0]  # lists are of signed integers
        return 9, struct.pack("<IQ", kind, len(value)) + b"".join(encode_value(v)[1] for v in value)
    if isinstance(value, str):
        return 8, struct.pack("<Q", len(value.encode())) + value.encode()
    kind, layout = {bool: (7, "<?"), int: (4, "<I"), float: (6, "<f")}[type(value)]
    return kind, struct.pack(layout, value)


def encode_tensor(name, tensor):
    """Returns the GGUF type and the bytes of a tensor: Q8_0 for experts, else F16 or F32."""
    if name.endswith("_exps.weight"):
        blocks = tensor.reshape(-1, 32)
        scales = np.abs(blocks).max(1, keepdims=True) / 127
        steps = np.round(blocks / scales).astype("i1")
        return 8, np.hstack([scales.astype("<f2").view("i1"), steps]).tobytes()
    if tensor.ndim == 1 or "ffn_gate_inp" in name:
        return 0, tensor.astype("<f4").tobytes()
    return 1, tensor.astype("<f2").tobytes()


def write_gguf(path, values, tensors):
    def aligned(data):
        return data + bytes(-len(data) % 32)

    header, body = b"GGUF" + struct.pack("<IQQ", 3, len(tensors), len(values)), b""
    for key, value in values.items():
        kind, data = encode_value(value)
        header += encode_value(key)[1] + struct.pack("<I", kind) + data
    for name, tensor in tensors.items():
        kind, data = encode_tensor(name, tensor)
        header += encode_value(name)[1] + struct.pack(f"<I{tensor.ndim}Q", tensor.ndim, *tensor.shape[::-1])
        header += struct.pack("<IQ", kind, len(body))
        body += aligned(data)
    with open(path, "wb") as f:
        f.write(aligned(header) + body)


def main():
    flags = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    flags.add_argument("file")
    flags.add_argument("--steps", type=int, default=1500)
    args = flags.parse_args()
    random.seed(1)
    torch.manual_seed(1)
    verses = sentences(read_verses())
    tokenizer = train_tokenizer(verses)
    write_gguf(args.file, metadata(tokenizer), train(conversation(tokenizer, verses), args.steps))


if __name__ == "__main__":
    main()
