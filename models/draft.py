#!/usr/bin/python3
"""Measures how well a model that lacks some experts can tell which it will need next.

    models/draft.py tokenize english.txt tokens.npz
    models/draft.py measure tokens.npz --seconds 200

The second command trains a model like fledgling, but of 640 million weights, so it wants a GPU. It then holds chats that
begin with no experts, stops them where an engine would wait, and compares each way of guessing with what they went on to pick.
journal/drafting-ahead.md has the results.
"""

import argparse
import collections
import contextlib
import io
import time

import numpy as np
import torch
import torch.nn.functional as F

import train

train.VOCABULARY, train.WIDTH, train.LAYERS, train.HEADS = 8192, 512, 24, 8
train.EXPERTS, train.EXPERTS_USED, train.EXPERT_WIDTH = 128, 8, 128
train.HEAD_WIDTH = train.WIDTH // train.HEADS
ROW_TOKENS, BATCH_ROWS, MAX_TOKENS = 256, 64, 22_000_000
CHATS, PROMPT_TOKENS, REPLY_TOKENS, DRAFT_TOKENS, TEMPERATURE = 32, 30, 100, 4, 0.7


def tokenize(text_path, tokens_path):
    """Writes shuffled rows of tokens."""
    import sentencepiece
    lines = [line for line in open(text_path, errors="ignore") if line.strip()]
    model = io.BytesIO()
    sentencepiece.SentencePieceTrainer.train(
        sentence_iterator=iter(lines[::10]), model_writer=model, vocab_size=train.VOCABULARY, model_type="bpe",
        byte_fallback=True, minloglevel=2)
    tokenizer = sentencepiece.SentencePieceProcessor(model_proto=model.getvalue())
    tokens = np.array([token for line in tokenizer.encode(lines) for token in line], "u2")
    rows = tokens[:len(tokens) - len(tokens) % (ROW_TOKENS + 1)].reshape(-1, ROW_TOKENS + 1)
    np.savez_compressed(tokens_path, rows=np.random.default_rng(1).permutation(rows)[:MAX_TOKENS // ROW_TOKENS])


def learn(weights, rows, seconds):
    """Trains for so long. It yields the number of steps after a fifth of the time, and at the end."""
    on_gpu = rows.is_cuda
    optimizer = torch.optim.AdamW(weights.values(), betas=(0.9, 0.95), weight_decay=0.05, **({"fused": True} if on_gpu else {}))
    spent = 0
    step = 0
    for pause in seconds / 5, seconds:
        while spent < pause:
            began = time.time()
            optimizer.param_groups[0]["lr"] = 2e-3 * min((step + 1) / 60, 1.02 - spent / seconds)
            batch = rows[(step * BATCH_ROWS + torch.arange(BATCH_ROWS)) % len(rows)]
            with torch.autocast("cuda", torch.bfloat16) if on_gpu else contextlib.nullcontext():
                logits, imbalance = train.forward(batch[:, :-1], weights)
                loss = F.cross_entropy(logits.view(-1, train.VOCABULARY), batch[:, 1:].flatten())
            optimizer.zero_grad()
            (loss + 0.004 * imbalance).backward()
            torch.nn.utils.clip_grad_norm_(weights.values(), 1)
            optimizer.step()
            if step % 100 == 0:
                print(f"step {step} at {spent:.0f} s: loss {loss.item():.2f}", flush=True)
            step += 1
            spent += time.time() - began
        yield step


def layer_weights(weights, n):
    prefix = f"blk.{n}."
    return {name.removeprefix(prefix): t for name, t in weights.items() if name.startswith(prefix)}


def router_scores(x, w):
    return train.norm(x, w["ffn_norm"]) @ w["ffn_gate_inp"].T


def best(scores):
    """Marks the experts that a router picks."""
    return scores >= scores.topk(train.EXPERTS_USED).values[..., -1:]


def forward(tokens, weights, present=None, exact_tokens=0, substitute=False):
    """Returns the last token's logits, the picks by (chat, token, layer, expert), and each router's input.

    After exact_tokens, only the experts marked in present, by (chat, layer, expert), are computed. One that is absent
    gives zeros, or with substitute yields its place to the next best that is present.
    """
    x = F.embedding(tokens, weights["token_embd"])
    picks = []
    states = []
    exact = (torch.arange(tokens.shape[1]) < exact_tokens)[None, :, None]
    for n in range(train.LAYERS):
        w = layer_weights(weights, n)
        x = x + train.attention(train.norm(x, w["attn_norm"]), w)
        states.append(x)
        scores = router_scores(x, w)
        picks.append(best(scores))
        usable = torch.ones_like(picks[n]) if present is None else present[:, None, n] | exact
        if substitute:
            scores = scores.masked_fill(~usable, -1e4)
        shares = scores.masked_fill(~best(scores), -1e9).softmax(-1) * usable
        gate, up = (torch.einsum("ctd,efd->ctef", train.norm(x, w["ffn_norm"]), w[f"ffn_{part}_exps"]) for part in ("gate", "up"))
        x = x + torch.einsum("ctef,edf->ctd", F.silu(gate) * up * shares[..., None], w["ffn_down_exps"])
    return train.norm(x[:, -1], weights["output_norm"]) @ weights["output"].T, torch.stack(picks, 2), states


class Chats:
    """Some chats that have been held, and a tally of the guesses about them."""

    def __init__(self, weights, prompts):
        self.weights = weights
        self.tokens = prompts
        # A draft samples with the same random numbers as the reply, so that it agrees as often as it can.
        self.noise = -torch.empty(PROMPT_TOKENS + REPLY_TOKENS, len(prompts), train.VOCABULARY).exponential_().log()
        for _ in range(REPLY_TOKENS):
            self.tokens = self.extend(self.tokens, forward(self.tokens, weights)[0])
        _, self.picks, self.states = forward(self.tokens, weights)
        self.used = self.picks.cumsum(1) > 0
        self.tally = collections.defaultdict(lambda: torch.zeros(4))

    def extend(self, tokens, logits):
        return torch.cat([tokens, (logits / TEMPERATURE + self.noise[tokens.shape[1]]).argmax(-1, keepdim=True)], 1)

    def count(self, name, needed, guessed, guessed_before=False):
        right = needed & (guessed | guessed_before)
        fresh = guessed & (guessed ^ guessed_before)
        self.tally[name] += torch.stack([needed.sum(), right.sum(), fresh.sum(), (fresh & self.used[:, -1]).sum()])

    def early_routers(self, x):
        """Returns what every layer's router would pick for states that are not its own, by (chat, layer, expert)."""
        return torch.stack([best(router_scores(x, layer_weights(self.weights, n))).any(1) for n in range(train.LAYERS)], 1)

    def stall_in_prompt(self, layer):
        layers = torch.arange(train.LAYERS)[None, :, None]
        prompt_used = self.used[:, PROMPT_TOKENS - 1]
        needed = prompt_used & (layers > layer)
        drafted = forward(self.tokens[:, :PROMPT_TOKENS], self.weights, prompt_used & (layers < layer))[1].any(1)
        self.count("prompt, draft", needed, drafted & (layers > layer))
        self.count("prompt, early routers", needed, self.early_routers(self.states[layer][:, :PROMPT_TOKENS]) & (layers > layer))
        self.count("prompt, every expert", needed, torch.ones_like(needed) & (layers > layer))

    def stall_in_reply(self, t):
        """Stops each chat at one of the layers in which token t needs a new expert, if there is any."""
        layers = torch.arange(train.LAYERS)[None, :, None]
        new = self.picks[:, t] & ~self.used[:, t - 1]
        stalled = new.any(2).any(1)[:, None, None]
        layer = (new.any(2) * torch.rand(new.shape[:2])).argmax(1)
        distance = layers - layer[:, None, None]
        present = self.used[:, t - 1] | new & (distance < 0)
        unknown = ~(present | new & (distance == 0)) & stalled
        spans = {"the next layer": distance == 1, "2 to 4 layers on": (distance > 1) & (distance < 5), "all later layers": distance > 0}

        def count_this_token(way, guessed):
            for span, within in spans.items():
                self.count(f"{span}, {way}", new & unknown & within, guessed & unknown & within)

        state = torch.stack([x[:, t] for x in self.states], 1)[torch.arange(len(layer)), layer]
        count_this_token("early routers", self.early_routers(state[:, None]))
        count_this_token("every expert", torch.ones_like(new))
        for way, held, substitute in ("draft", present, False), ("draft with substitutes", present, True), ("control", None, False):
            logits, picks, _ = forward(self.tokens[:, :t + 1], self.weights, held, t, substitute)
            count_this_token(way, picks[:, t])
            tokens = self.tokens[:, :t + 1]
            guessed = picks[:, t] & unknown
            for ahead in range(t + 1, t + DRAFT_TOKENS + 1):
                tokens = self.extend(tokens, logits)
                logits, picks, _ = forward(tokens, self.weights, held, t, substitute)
                needed = self.picks[:, ahead] & ~self.used[:, ahead - 1] & stalled
                self.count(f"token +{ahead - t}, {way}", needed, picks[:, ahead] & unknown, guessed)
                guessed |= picks[:, ahead] & unknown


@torch.no_grad()
def report(weights, held_out):
    loss = F.cross_entropy(train.forward(held_out[:, :-1], weights)[0].flatten(0, 1), held_out[:, 1:].flatten())
    chats = Chats(weights, held_out[:, :PROMPT_TOKENS])
    for layer in range(0, train.LAYERS - 1, 3):
        chats.stall_in_prompt(layer)
    for t in range(PROMPT_TOKENS, PROMPT_TOKENS + REPLY_TOKENS - DRAFT_TOKENS, 5):
        chats.stall_in_reply(t)
    used = chats.used.float().mean((0, 2, 3))
    repeats = (chats.picks[:, 1:] & chats.picks[:, :-1]).sum() / chats.picks[:, 1:].sum()
    print(f"held-out loss {loss:.2f}; a prompt uses {used[PROMPT_TOKENS - 1]:.0%} of the experts and a turn {used[-1]:.0%}; "
          f"{repeats:.0%} of picks repeat the last token's")
    print("needed | recall | guesses for each needed | guesses that the turn ever uses")
    for name, (needed, right, guessed, useful) in sorted(chats.tally.items()):
        print(f"{needed:6.0f} | {right / needed:4.0%} | {guessed / needed:5.2f} | {useful / guessed:4.0%} | {name}", flush=True)


def measure(tokens_path, seconds):
    if torch.cuda.is_available():
        torch.set_default_device("cuda")
        torch.backends.cuda.matmul.allow_tf32 = True
    torch.manual_seed(1)
    rows = torch.tensor(np.load(tokens_path)["rows"].astype("i8"))
    weights = train.new_weights()
    for steps in learn(weights, rows[CHATS:], seconds):
        print(f"\nafter {steps * BATCH_ROWS * ROW_TOKENS / 1e6:.1f} million tokens:")
        report(weights, rows[:CHATS])


def main():
    flags = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    flags.add_argument("verb", choices=["tokenize", "measure"])
    flags.add_argument("files", nargs="+")
    flags.add_argument("--seconds", type=float, default=200, help="how long to train")
    args = flags.parse_args()
    if args.verb == "tokenize":
        tokenize(*args.files)
    else:
        measure(*args.files, args.seconds)


if __name__ == "__main__":
    main()
