"""Converts trained models to GGUF in the folder that is given, and writes expected.json beside them.

That has tokens and prompts from transformers, and replies, embeddings and scores from llama-server."""
import contextlib
import json
import pathlib
import shutil
import socket
import subprocess
import sys
import time
import urllib.request

from huggingface_hub import snapshot_download
from safetensors.torch import load, save
from transformers import AutoTokenizer

OUT = pathlib.Path(sys.argv[1])
MODELS = {
    "granite": ("ibm-granite/granite-3.1-1b-a400m-instruct", "q8_0"),
    "embedder": ("sentence-transformers/all-MiniLM-L6-v2", "f16"),
    "reranker": ("cross-encoder/ms-marco-MiniLM-L6-v2", "f16"),
    "seer": ("HuggingFaceTB/SmolVLM-256M-Instruct", "q8_0"),
}
TEXTS = ["Kestrels hover.", "  two  spaces\n\n\ta tab ", "héllo 世界 🦅 123456 7.89", "def f(x):\n    return x**2  # it's\r\n", "Привет, мир! مرحبا", "a word, " * 100]
# The model is sure of these answers, so builds of llama.cpp that round differently agree on them.
BRIEF = {"role": "system", "content": "Be brief."}
CONVERSATIONS = [
    [BRIEF, {"role": "user", "content": "What is the capital of France?"}],
    [BRIEF, {"role": "user", "content": "What is the capital of France?"}, {"role": "assistant", "content": "The capital of France is Paris."},
     {"role": "user", "content": "What is the capital of Japan?"}],
]
RANKING = {"query": "What do kestrels eat?", "documents": ["Paris is in France.", "Kestrels eat voles and mice.", "Kestrels hover."]}


@contextlib.contextmanager
def llama_server(name, *flags):
    """Yields a function that posts a request to a llama-server with the named model."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def post(path, body):
        request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", json.dumps(body).encode(), {"Content-Type": "application/json"})
        return json.load(opener.open(request))

    command = ["llama-server", "--model", OUT / f"{name}.gguf", "--host", "127.0.0.1", "--port", str(port), "--threads", "2", "--log-disable", *flags]
    with subprocess.Popen(command) as server:
        try:
            while server.poll() is None:
                with contextlib.suppress(OSError):
                    opener.open(f"http://127.0.0.1:{port}/health")
                    break
                time.sleep(0.2)
            yield post
        finally:
            server.terminate()


folders = {}
for name, (repository, kind) in MODELS.items():
    folders[name] = snapshot_download(repository, allow_patterns=["*.json", "*.txt", "model*.safetensors", "README.md"])
    if name == "reranker":
        # The converter drops BERT's pooler, without which the scores mean nothing. It keeps the same layer under RoBERTa's name.
        weights = pathlib.Path(folders[name]) / "model.safetensors"
        tensors = {key.replace("bert.pooler.", "classifier."): tensor for key, tensor in load(weights.read_bytes()).items()}
        weights.write_bytes(save(tensors))
    subprocess.run([sys.executable, shutil.which("convert_hf_to_gguf.py"), folders[name], "--outtype", kind, "--outfile", OUT / f"{name}.gguf"], check=True)

# This setting of the model's leaves a picture in one tile, where there would be up to 17.
settings = pathlib.Path(folders["seer"]) / "preprocessor_config.json"
settings.write_text(json.dumps(json.loads(settings.read_text()) | {"size": {"longest_edge": 512}}))
subprocess.run([sys.executable, shutil.which("convert_hf_to_gguf.py"), folders["seer"], "--mmproj", "--outtype", "q8_0", "--outfile", OUT / "mmproj-seer.gguf"], check=True)

tokenizer = AutoTokenizer.from_pretrained(folders["granite"])
expected = {"texts": TEXTS, "tokens": [tokenizer.encode(text) for text in TEXTS], "ranking": RANKING}
with llama_server("granite", "--ctx-size", "1024") as post:
    expected["chats"] = [{
        "messages": messages,
        "prompt_tokens": len(tokenizer.apply_chat_template(messages, add_generation_prompt=True)),
        "reply": post("/v1/chat/completions", {"messages": messages, "temperature": 0})["choices"][0]["message"]["content"],
    } for messages in CONVERSATIONS]
    request = {"messages": CONVERSATIONS[0], "temperature": 0, "logprobs": True, "top_logprobs": 3}
    expected["logprobs"] = post("/v1/chat/completions", request)["choices"][0]["logprobs"]["content"]
with llama_server("embedder", "--embeddings") as post:
    expected["embeddings"] = [entry["embedding"] for entry in post("/v1/embeddings", {"input": TEXTS})["data"]]
with llama_server("reranker", "--reranking") as post:
    expected["scores"] = post("/v1/rerank", RANKING)["results"]
(OUT / "expected.json").write_text(json.dumps(expected))
