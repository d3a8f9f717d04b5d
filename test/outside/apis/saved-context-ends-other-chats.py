"""A conversation is resumed from a saved context of 300 MB, while other clients count the tokens of a history of 300 short messages. No request may fail.
--control has no --saved-contexts."""
import concurrent.futures
from kits.apis import NORMAL, Operator, assistant, real_template, sentencepiece, tiny, user, write_gguf
from lib import CONTROL, ROOT, SetUp, main, say

HEADS, LAYERS, ROUNDS = 64, 20, 6


def wide_model():
    """Its context takes 320 KiB for each token."""
    keys, tensors = tiny(sentencepiece(("ok", NORMAL)), {None: [262]}, template=real_template("gemma-4-26B-A4B-it-UD-Q8_K_XL"))
    keys |= {"qwen3moe.block_count": LAYERS, "qwen3moe.attention.head_count": HEADS, "qwen3moe.attention.head_count_kv": HEADS}
    zeros = bytes(4 * 64 * 64 * HEADS)
    tensors |= {f"blk.0.attn_{part}.weight": ((64, 64 * HEADS), 0, zeros) for part in "qkv"} | {"blk.0.attn_output.weight": ((64 * HEADS, 64), 0, zeros)}
    tensors |= {name.replace("blk.0.", f"blk.{layer}."): t for layer in range(1, LAYERS) for name, t in tensors.items() if name.startswith("blk.0.")}
    return write_gguf(f"{ROOT}/m.gguf", keys, tensors)


def scenario():
    node = Operator(m=wide_model()).host().member().serve("--context", "2048", *([] if CONTROL else ["--saved-contexts", "1GB"]))
    def chat():
        return node.ask("m", [user("a" * 900), assistant("ok"), user("Go on.")], max_tokens=1)
    history = dict(model="m", messages=[user("b"), assistant("c")] * 150 + [user("d")])
    def count():
        return node.post("/v1/messages/count_tokens", history)
    if (first := chat())[0] != 200:
        raise SetUp(first)
    for n in range(1, ROUNDS + 1):
        node.do("stop", "m")
        if (alone := count())[0] != 200:
            raise SetUp(alone)
        with concurrent.futures.ThreadPoolExecutor(5) as pool:
            failures = [answer for answer in pool.map(lambda request: request(), [count, chat, count, count, count]) if answer[0] != 200]
        say("round", n, failures)
        if failures:
            return True, f"in round {n}, {len(failures)} of 5 requests failed: {failures[0]}"
    return False, f"no request failed in {ROUNDS} rounds"


main(scenario)
