"""What the scripts of this folder share: a one-machine swarm, tiny GGUF models that recite a reply, and an HTTP client."""
import atexit, contextlib, itertools, json, os, random, re, shutil, signal, socket, struct, subprocess, sys, tempfile, time, traceback
import urllib.error, urllib.request

KESTREL, SRC, PORT = os.environ.get("KESTREL", "kestrel"), os.environ.get("KESTREL_SRC", "."), int(os.environ.get("PORT", 14000))
CONTROL = "--control" in sys.argv
TMP = tempfile.mkdtemp(prefix="kestrel-clients-")
FLEDGLING = f"{SRC}/models/fledgling.gguf"
children, numbers = [], itertools.count()
sys.stdout.reconfigure(line_buffering=True)


def free(port):
    with socket.socket() as a, socket.socket() as b, contextlib.suppress(OSError):
        a.bind(("127.0.0.1", port)), b.bind(("127.0.0.1", port + 1))
        return True


ports = filter(free, range(PORT, PORT + 99, 2))


@atexit.register
def clean():
    for child in reversed(children):
        child.kill()
        child.wait()
    time.sleep(0.3)
    shutil.rmtree(TMP, ignore_errors=True)


def main(check):
    """check returns (whether the bug showed, what it saw). Any exception is a failed set-up."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        showed, saw = check()
    except Exception as e:
        traceback.print_exc()
        print(f"set-up failed: {e!r}"[:400])
        sys.exit(2)
    print(("BUG: " if showed else "holds: ") + saw)
    sys.exit(1 if showed else 0)


def until(condition, seconds, what):
    end = time.time() + seconds
    while not (value := condition()):
        assert time.time() < end, f"timed out waiting for {what}"
        time.sleep(0.1)
    return value


class Node:
    def __init__(self, invite=None):
        self.dir, self.port = f"{TMP}/node{next(numbers)}", next(ports)
        os.makedirs(self.dir)
        self.command = [KESTREL, "--data", self.dir] + ["--join", invite] * bool(invite)
        self.url = f"http://127.0.0.1:{next(ports)}"

    def do(self, *args, check=True, timeout=120):
        done = subprocess.run(self.command + list(args), capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=timeout)
        assert not (check and done.returncode), f"{args}: {done.stderr}"
        return done

    def start(self, *args):
        self.process = subprocess.Popen(self.command + [*args, "--http", self.url[7:], "--json"], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=open(f"{self.dir}/log", "a"))
        children.append(self.process)
        assert self.process.stdout.readline(), self.log()
        return self

    def serve(self, *flags):
        return self.start("serve", "--threads", "1", "--listen", f"127.0.0.1:{self.port}", *flags)

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def log(self):
        return open(f"{self.dir}/log").read()

    def open(self, path, body=None, method=None, timeout=120):
        data = None if body is None else json.dumps(body).encode()
        return urllib.request.urlopen(urllib.request.Request(self.url + path, data, {"Content-Type": "application/json"}, method=method), timeout=timeout)

    def post(self, path, body=None, **more):
        """Returns the status and the JSON of an answer that is not streamed."""
        try:
            with self.open(path, body, **more) as r:
                return r.status, json.load(r)
        except urllib.error.HTTPError as e:
            return e.code, json.load(e)

    def chat(self, model, messages="Hello", **fields):
        messages = [dict(role="user", content=messages)] if isinstance(messages, str) else messages
        return self.post("/v1/chat/completions", {"model": model, "messages": messages, "temperature": 0, **fields})


def swarm(**models):
    """Publishes the files under their names. Returns the running operator, and a function that makes members."""
    operator = Node()
    operator.do("init", f"127.0.0.1:{operator.port}")
    for name, path in models.items():
        operator.do("publish", path, "--name", name)
    invite = operator.do("invite").stdout.strip()
    return operator.start("host"), lambda: Node(invite)


def template(name):
    """A real model's chat template, from where internal/engine/llama/llamatest takes it."""
    folder = subprocess.run(["go", "list", "-m", "-f", "{{.Dir}}", "github.com/ardanlabs/jinja"], cwd=SRC, capture_output=True, text=True, check=True).stdout.strip()
    return open(f"{folder}/testdata/templates/{name}.jinja").read()


QWEN3, QWEN35, GLM, GPTOSS, LLAMA3 = "Qwen3-8B-Q8_0", "Qwen3.5-35B-A3B-Q8_0", "GLM-5.2", "gpt-oss-20b-Q8_0", "Llama-3.2-1B-Instruct-GGUF"
CHATML = "{% for m in messages %}<|im_start|>{{ m.role }}\n{{ m.content }}<|im_end|>\n{% endfor %}{% if add_generation_prompt %}<|im_start|>assistant\n{% endif %}"


def model(says="", chat_template=CHATML, loop=False, seed=0, context=32768, tags=()):
    """Writes a tiny qwen3moe, as llamatest does, and returns its path.

    With says, it gives that reply to every prompt (for ever, with loop); the tokens are separated by ¦ and must all differ.
    The vocabulary also has a token for each of the tags.
    Without says, its weights are random, and it writes whatever printable ASCII the sampler and the grammar allow."""
    script = says.split("¦") if says else []
    extra = script + ["<|return|>", "<|call|>"] * ("<|end|>" in script) + [tag for tag in tags if tag not in script]
    assert len(set(script)) == len(script)
    width, rng = max(64, (len(script) + 64) // 64 * 64), random.Random(seed)
    tokens = ["<unk>", "<s>", "</s>"] + [f"<0x{b:02X}>" for b in range(256)] + ["▁", "<|im_start|>", "<|im_end|>"]
    types, plain = [2, 3, 3] + [6] * 256 + [1, 3, 3], len(tokens)
    for text in extra:
        kind = 3 if re.fullmatch(r"<[|｜][^<>]*>", text) else 4 if re.fullmatch(r"<[^<>]*>", text) else 1
        tokens.append(text.replace(" ", "▁") if kind == 1 else text)
        types.append(kind)

    def string(s):
        return struct.pack("<Q", len(s.encode())) + s.encode()

    def value(v):
        if isinstance(v, list):
            items = b"".join(string(x) if isinstance(x, str) else struct.pack("<i", x) for x in v)
            return struct.pack("<IIQ", 9, 8 if isinstance(v[0], str) else 5, len(v)) + items
        return struct.pack("<I", 8) + string(v) if isinstance(v, str) else struct.pack("<If", 6, v) if isinstance(v, float) else struct.pack("<II", 4, v)

    shape = {"block_count": 1, "context_length": context, "embedding_length": width, "feed_forward_length": 32, "expert_feed_forward_length": 32, "expert_count": 4,
             "expert_used_count": 2, "attention.head_count": 1, "attention.head_count_kv": 1, "attention.key_length": 64, "attention.value_length": 64, "attention.layer_norm_rms_epsilon": 1e-6}
    keys = {"general.architecture": "qwen3moe", **{f"qwen3moe.{k}": v for k, v in shape.items()},
            "tokenizer.ggml.model": "llama", "tokenizer.ggml.tokens": tokens, "tokenizer.ggml.token_type": types, "tokenizer.chat_template": chat_template}
    tensors = {"token_embd": (width, len(tokens)), "output_norm": (width,), "output": (width, len(tokens))}
    tensors |= {f"blk.0.{k}": v for k, v in {
        "attn_norm": (width,), "attn_q": (width, 64), "attn_k": (width, 64), "attn_v": (width, 64), "attn_output": (64, width), "attn_q_norm": (64,), "attn_k_norm": (64,),
        "ffn_norm": (width,), "ffn_gate_inp": (width, 4), "ffn_gate_exps": (width, 32, 4), "ffn_up_exps": (width, 32, 4), "ffn_down_exps": (32, width, 4)}.items()}
    table, data = b"", b""
    for name, dims in tensors.items():
        count = dims[0] * (dims + (1, 1))[1] * (dims + (1, 1))[2]
        w = [1.0] * count if "norm" in name else [rng.gauss(0, 1 if name == "token_embd" else dims[0] ** -0.5) for _ in range(count)]
        if script and re.search("token_embd|output$|ffn_down", name):
            w = [0.0] * count
        if script and name == "token_embd":
            for t in range(plain + len(script)):
                w[t * width + max(t - plain + 1, 0)] = 1
        if script and name == "output":
            for step in range(len(script)):
                w[(plain + step) * width + step] = 10
            w[(plain if loop else 2) * width + len(script)] = 10
        table += string(name + ".weight") + struct.pack(f"<I{len(dims)}QIQ", len(dims), *dims, 0, len(data))
        data += struct.pack(f"<{count}f", *w)
        data += bytes(-len(data) % 32)
    head = b"GGUF" + struct.pack("<IQQ", 3, len(tensors), len(keys)) + b"".join(string(k) + value(v) for k, v in keys.items()) + table
    with open(f"{TMP}/model{next(numbers)}.gguf", "wb") as f:
        f.write(head + bytes(-len(head) % 32) + data)
    return f.name


# For a model of random weights: a logit_bias that keeps it to printable ASCII and line breaks.
PRINTABLE = {str(t): -100 for t in range(262) if t != 2 and t != 13 and not 35 <= t < 130}


def tool(name, parameters, **more):
    return {"type": "function", "function": {"name": name, "description": "", "parameters": parameters, **more}}


def calls_in(answer):
    return [(c["function"]["name"], json.loads(c["function"]["arguments"])) for c in answer["choices"][0]["message"].get("tool_calls") or []]


class Browser:
    """A headless Chromium, driven through its debugging pipe. It can reach only loopback."""

    def __init__(self):
        (r1, self.commands), (self.answers, w2) = os.pipe(), os.pipe()
        flags = "--headless --no-sandbox --disable-gpu --remote-debugging-pipe --no-first-run --disable-background-networking --disable-component-update".split()
        flags += [f"--user-data-dir={TMP}/browser{next(numbers)}", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        children.append(subprocess.Popen(["bash", "-c", f'exec 20<&{r1} 21>&{w2}; exec "$0" "$@" 3<&20 4>&21', "chromium", *flags], pass_fds=(r1, w2), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        os.close(r1), os.close(w2)
        self.rest = b""
        atexit.register(self.close)

    def close(self):
        with contextlib.suppress(Exception):
            self.call("Browser.close")
        time.sleep(1)

    def call(self, method, session=None, **params):
        n = next(numbers)
        os.write(self.commands, json.dumps(dict(id=n, method=method, params=params, **({"sessionId": session} if session else {}))).encode() + b"\0")
        while True:
            while b"\0" not in self.rest:
                more = os.read(self.answers, 1 << 16)
                assert more, "the browser has gone"
                self.rest += more
            message, self.rest = self.rest.split(b"\0", 1)
            if (message := json.loads(message)).get("id") == n:
                assert "error" not in message, message
                return message["result"]


class Tab:
    """The chat page in a window of its own, used through its buttons."""

    def __init__(self, browser, url):
        self.browser, self.id = browser, browser.call("Target.createTarget", url=url, newWindow=True)["targetId"]
        self.session = browser.call("Target.attachToTarget", targetId=self.id, flatten=True)["sessionId"]
        self.ready()

    def ready(self):
        until(lambda: self.js("document.querySelector('#send')?.disabled === false"), 30, "the page")

    def js(self, expression):
        result = self.browser.call("Runtime.evaluate", self.session, expression=expression, returnByValue=True, awaitPromise=True)
        assert "exceptionDetails" not in result, result
        return result["result"].get("value")

    def click(self, selector):
        self.js(f"document.querySelector({json.dumps(selector)}).click()")

    def send(self, text):
        self.js(f"document.querySelector('#prompt').value = {json.dumps(text)}")
        self.click("#send")

    def replying(self):
        return self.js("document.querySelector('#send').textContent") == "Stop"

    def finish(self, seconds=120):
        until(lambda: not self.replying(), seconds, "the reply")

    def turns(self):
        return self.js("[...document.querySelectorAll('#messages > li')].map((li) => ['.user', '.assistant', '.error', 'footer span'].map((s) => li.querySelector(s).textContent.trim()))")

    def reload(self):
        self.browser.call("Page.reload", self.session)
        time.sleep(1)
        self.ready()

    def close(self):
        self.browser.call("Target.closeTarget", targetId=self.id)


class Terminal:
    """A command on a pseudo-terminal."""

    def __init__(self, command):
        import fcntl, pty, termios
        self.fd, other = pty.openpty()
        fcntl.ioctl(other, termios.TIOCSWINSZ, struct.pack("HHHH", 50, 200, 0, 0))
        self.process = subprocess.Popen(command, stdin=other, stdout=other, stderr=other, env={**os.environ, "TERM": "xterm"}, start_new_session=True,
                                        preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0))
        children.append(self.process)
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


def replace(operator, node, name, path):
    """Publishes other weights under a name, and waits until a new conversation on node gets them."""
    before = node.chat(name, "probe", max_tokens=1)[1]["kestrel"]["version"]
    operator.do("publish", path, "--name", name)
    until(lambda: node.chat(name, "probe", max_tokens=1)[1].get("kestrel", {}).get("version", before) != before, 60, "the new version")


def nginx(node, version):
    """Puts nginx in front of a node, speaking that version of HTTP to it (1.0 is its default), and returns its address."""
    port = next(ports)
    temporary = " ".join(f"{kind}_temp_path {TMP}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    with open(f"{TMP}/nginx.conf", "w") as f:
        f.write(f"daemon off; master_process off; pid {TMP}/nginx.pid; events {{}} http {{ access_log off; {temporary} server {{ listen 127.0.0.1:{port};"
                f" location / {{ proxy_pass {node.url}; proxy_read_timeout 1h; proxy_http_version {version}; }} }} }}")
    children.append(subprocess.Popen(["nginx", "-e", f"{TMP}/nginx.log", "-c", f"{TMP}/nginx.conf"]))
    time.sleep(1)
    return f"http://127.0.0.1:{port}"


STRING = {"type": "string"}
# Real vocabularies have a token for each of these. A reply that has no ¦ around one only spells it.
CALL_TAGS = ("<tool_call>", "</tool_call>")
# Qwen3.5's and GLM's prompts open the reasoning, so their replies begin by closing it.
THOUGHT = "Hm.¦</think>¦"


def fields(**properties):
    return {"type": "object", "properties": properties, "required": list(properties), "additionalProperties": False}


def hermes_call(name, **arguments):
    return f'<tool_call>¦\n{json.dumps(dict(name=name, arguments=arguments), ensure_ascii=False)}\n¦</tool_call>'


def qwen_call(name, **arguments):
    return f"<tool_call>¦\n<function={name}>\n" + "".join(f"<parameter={k}>\n{v}\n</parameter>\n" for k, v in arguments.items()) + "</function>\n¦</tool_call>"


def glm_call(name, **arguments):
    return f"<tool_call>¦{name}" + "".join(f"<arg_key>{k}</arg_key><arg_value>{v}</arg_value>" for k, v in arguments.items()) + "¦</tool_call>"


def replies(tags=(), **cases):
    """Each case is a template's name, what the model writes, and the request's fields. Returns the status, content or error, and calls of each."""
    _, member = swarm(**{name: model(says, template(family), tags=tags) for name, (family, says, _) in cases.items()})
    node, got = member().serve(), {}
    for name, (_, _, request) in cases.items():
        status, a = node.chat(name, **{"max_tokens": 200, **request})
        got[name] = (200, a["choices"][0]["message"]["content"], calls_in(a)) if status == 200 else (status, a["error"]["message"], [])
    return got
