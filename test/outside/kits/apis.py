# ruff: noqa: B023
# Each function that is made in a loop is called before the loop goes on.
"""For scripts about the APIs: GGUF files made to order, a one-machine swarm that serves them, an HTTP client and a terminal."""
import json
import os
import random
import re
import struct
import subprocess
import time
import urllib.error
import urllib.request
import lib
from lib import ENV, KESTREL, ROOT, Node

ENV["KESTREL_LLAMA_DIR"] = os.environ.get("KESTREL_LLAMA_DIR", "")
NORMAL, UNKNOWN, CONTROL_TOKEN, USER_DEFINED, BYTE = 1, 2, 3, 4, 6
CHATML = "{% for m in messages %}<|im_start|>{{ m.role }}\n{{ m.content }}<|im_end|>\n{% endfor %}{% if add_generation_prompt %}<|im_start|>assistant\n{% endif %}"


class Raw(bytes):
    """A value of metadata that is already encoded, with its type."""


def _string(text):
    raw = text.encode(errors="surrogateescape")
    return struct.pack("<Q", len(raw)) + raw


def _value(v):
    if isinstance(v, Raw):
        return v
    if isinstance(v, list):
        kind, pack = {str: (8, _string), int: (5, struct.Struct("<i").pack), float: (6, struct.Struct("<f").pack)}[type(v[0])]
        return struct.pack("<IIQ", 9, kind, len(v)) + b"".join(map(pack, v))
    if isinstance(v, str):
        return struct.pack("<I", 8) + _string(v)
    return struct.pack("<I?", 7, v) if isinstance(v, bool) else struct.pack("<If", 6, v) if isinstance(v, float) else struct.pack("<II", 4, v)


def write_gguf(path, keys, tensors):
    """tensors maps each name to its dimensions, its type and its bytes."""
    table, data, alignment = [], bytearray(), keys.get("general.alignment", 32)
    for name, (dims, kind, raw) in tensors.items():
        table.append(_string(name) + struct.pack(f"<I{len(dims)}QIQ", len(dims), *dims, kind, len(data)))
        data += raw + bytes(-len(raw) % alignment)
    head = b"GGUF" + struct.pack("<IQQ", 3, len(tensors), len(keys)) + b"".join(_string(k) + _value(v) for k, v in keys.items()) + b"".join(table)
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as f:
        f.write(head + bytes(-len(head) % alignment) + data)
    return path


def floats(dims, numbers):
    return dims, 0, struct.pack(f"<{len(numbers)}f", *numbers)


def noise(dims, rng, spread=None):
    count = 1
    for d in dims:
        count *= d
    return floats(dims, [rng.gauss(0, spread or dims[0] ** -0.5) for _ in range(count)])


def sentencepiece(*more):
    """A vocabulary with a token for each byte. more has pairs of a text and a type, which get the numbers from 262."""
    pairs = [("<unk>", UNKNOWN), ("<s>", CONTROL_TOKEN), ("</s>", CONTROL_TOKEN), *((f"<0x{b:02X}>", BYTE) for b in range(256)),
             ("▁", NORMAL), ("<|im_start|>", CONTROL_TOKEN), ("<|im_end|>", CONTROL_TOKEN), *((text.replace(" ", "▁"), kind) for text, kind in more)]
    return {"tokenizer.ggml.model": "llama", "tokenizer.ggml.tokens": [p[0] for p in pairs], "tokenizer.ggml.token_type": [p[1] for p in pairs]}


def tiny(vocabulary, wishes=None, seed=0, template=CHATML, context=32768, layers=1, experts=4):
    """Returns the keys and the tensors of a tiny qwen3moe. Its weights are random, unless it has wishes.

    Those map a token to the ones that the model would most like to write after it, the best first. None stands for every other token."""
    width, size, rng = 64, len(vocabulary["tokenizer.ggml.tokens"]), random.Random(seed)
    shape = {"block_count": layers, "context_length": context, "embedding_length": width, "feed_forward_length": 32, "expert_feed_forward_length": 32, "expert_count": experts,
             "expert_used_count": 2, "attention.head_count": 1, "attention.head_count_kv": 1, "attention.key_length": 64, "attention.value_length": 64, "attention.layer_norm_rms_epsilon": 1e-6}
    keys = {"general.architecture": "qwen3moe", **{f"qwen3moe.{k}": v for k, v in shape.items()}, **vocabulary, "tokenizer.chat_template": template}
    ones = floats((width,), [1.0] * width)
    if wishes:
        states = [None, *(t for t in wishes if t is not None)]
        embedding, output = bytearray(struct.pack(f"<{width}f", 1, *[0] * (width - 1)) * size), bytearray(4 * width * size)
        for n, state in enumerate(states):
            if n:
                struct.pack_into(f"<{width}f", embedding, 4 * width * state, *(float(i == n) for i in range(width)))
            for rank, t in enumerate(wishes[state]):
                struct.pack_into("<f", output, 4 * (width * t + n), 10 - 3 * rank)
        embedding, output = ((width, size), 0, bytes(embedding)), ((width, size), 0, bytes(output))
    else:
        embedding, output = noise((width, size), rng, 1), noise((width, size), rng)
    tensors = {"token_embd.weight": embedding, "output_norm.weight": ones, "output.weight": output}
    for layer in range(layers):
        parts = {name: ones for name in ("attn_norm", "attn_q_norm", "attn_k_norm", "ffn_norm")}
        parts |= {name: noise((width, 64), rng) for name in ("attn_q", "attn_k", "attn_v", "attn_output")}
        parts |= {"ffn_gate_inp": noise((width, experts), rng), "ffn_gate_exps": noise((width, 32, experts), rng), "ffn_up_exps": noise((width, 32, experts), rng), "ffn_down_exps": noise((32, width, experts), rng)}
        if wishes:
            parts |= {name: (parts[name][0], 0, bytes(len(parts[name][2]))) for name in ("attn_output", "ffn_down_exps")}
        tensors |= {f"blk.{layer}.{name}.weight": t for name, t in parts.items()}
    return keys, tensors


class Member(Node):
    def serve(self, *flags):
        return self.start("serve", "--threads", "1", *self.listen, *flags)

    def open(self, path, body=None, timeout=120):
        data = None if body is None else json.dumps(body).encode()
        return urllib.request.urlopen(urllib.request.Request(f"http://{self.ip}:{self.port + 2}{path}", data, {"Content-Type": "application/json"}), timeout=timeout)

    def post(self, path, body=None, **more):
        """Returns the status and the JSON of an answer that is not streamed."""
        try:
            with self.open(path, body, **more) as r:
                return r.status, json.load(r)
        except urllib.error.HTTPError as e:
            return e.code, json.load(e)

    def ask(self, model, messages="Hello", **fields):
        """Returns the status of a chat completion, and its content or its error."""
        messages = [dict(role="user", content=messages)] if isinstance(messages, str) else messages
        status, answer = self.post("/v1/chat/completions", {"model": model, "messages": messages, "temperature": 0, **fields})
        return status, answer["choices"][0]["message"]["content"] if status == 200 else answer["error"]["message"]


class Operator(Node):
    def __init__(self, name="host", **models):
        super().__init__(name)
        self.invite = self.do("init", f"{self.ip}:{self.port}").stdout.strip()
        for name, path in models.items():
            self.publish(name, path)

    def publish(self, name, path, **how):
        return self.do("publish", path, "--name", name, "--no-profile", **how)

    def host(self):
        return self.start("host", *self.listen)

    def member(self, name="member"):
        return Member(name, self.invite)


def run_file(path, prompt, *flags, timeout=120):
    return subprocess.run([KESTREL, "--data", f"{ROOT}/alone", "run", "--file", path, prompt, "--threads", "1", *flags],
                          capture_output=True, text=True, errors="replace", stdin=subprocess.DEVNULL, env=ENV, timeout=timeout)


def real_template(name):
    """A real model's chat template, from where internal/engine/llama/llamatest takes it."""
    folder = subprocess.check_output(["go", "list", "-m", "-f", "{{.Dir}}", "github.com/ardanlabs/jinja"], cwd=os.environ["KESTREL_SRC"], text=True).strip()
    return open(f"{folder}/testdata/templates/{name}.jinja").read()


def user(text):
    return dict(role="user", content=text)


def assistant(text, **more):
    return dict(role="assistant", content=text, **more)


class Terminal:
    """A command on a pseudo-terminal."""

    def __init__(self, command):
        import fcntl
        import pty
        import termios
        self.fd, other = pty.openpty()
        fcntl.ioctl(other, termios.TIOCSWINSZ, struct.pack("HHHH", 50, 200, 0, 0))
        self.process = subprocess.Popen(command, stdin=other, stdout=other, stderr=other, env={**ENV, "TERM": "xterm"}, start_new_session=True,
                                        preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0))
        lib._children.append(self.process)
        os.close(other)

    def type(self, text):
        os.write(self.fd, text.encode())

    def read(self, pattern, seconds=60):
        """Returns what is printed, without escape sequences, until it has pattern."""
        import select
        raw, end = b"", time.time() + seconds
        while not re.search(pattern, text := re.sub(r"\x1b\[[0-9;? ]*[a-zA-Z]|\r", "", raw.decode(errors="replace")), re.S):
            assert time.time() < end, f"timed out waiting for {pattern}: {text[-300:]!r}"
            if select.select([self.fd], [], [], 0.1)[0]:
                raw += os.read(self.fd, 1 << 16)
        return text


def reciter(name, says, template=CHATML, loop=0):
    """A model that gives the same reply to every prompt. Its tokens, which must all differ, are separated by ¦, or are listed as texts and bytes.

    Unless loop is 0, the reply never ends, but goes back to the token of that number."""
    says = says.split("¦") if isinstance(says, str) else says
    words = [w for w in says if isinstance(w, str)]
    def kind(w):
        return CONTROL_TOKEN if re.fullmatch(r"<\|[^<>]*>|\[[A-Z_]+\]", w) else USER_DEFINED if re.fullmatch(r"<[^<>]*>", w) else NORMAL
    ids = [262 + words.index(w) if isinstance(w, str) else 3 + w for w in says]
    wishes = {before: [after] for before, after in zip([None, *ids], [*ids, ids[loop] if loop else 2], strict=False)}
    return write_gguf(f"{ROOT}/{name}.gguf", *tiny(sentencepiece(*((w, kind(w)) for w in words)), wishes, template=template))


def tool(name, *parameters):
    return dict(type="function", function=dict(name=name, description="A tool.", parameters=dict(type="object", properties={p: dict(type="string") for p in parameters})))


def has_prompt(node, model, prompt, **request):
    """Whether a chat has the given prompt, by the hashes of logits that the node logs. Also returns both lengths in tokens."""
    seen = []
    for path, fields in ("/v1/chat/completions", request), ("/v1/completions", dict(prompt=prompt)):
        before = len(node.log())
        status, answer = node.post(path, dict(model=model, temperature=0, max_tokens=1, **fields))
        if status != 200:
            raise lib.SetUp(f"{model}: {answer}")
        seen.append((lib.need(lambda: re.search(r"logits=(\w+)", node.log()[before:]), 10, "a hash of logits")[1], answer["usage"]["prompt_tokens"]))
    return seen[0] == seen[1], seen[0][1], seen[1][1]


def outcome(node, model, **fields):
    """Returns the status of a chat completion, its content or its error, and the arguments of its calls."""
    status, answer = node.post("/v1/chat/completions", {"model": model, "messages": [user("Hello")], "temperature": 0, "max_tokens": 60, **fields})
    if status != 200:
        return status, answer["error"]["message"], []
    message = answer["choices"][0]["message"]
    return status, message["content"] or "", [json.loads(c["function"]["arguments"]) for c in message.get("tool_calls") or []]
