"""A synthetic model is asked at temperature 1 with a top_p that leaves only the likeliest token, and with a writer's name. Each must count, or be refused.
--control has a model that runs on llama.cpp."""
from kits.apis import Operator, sentencepiece, tiny, user, write_gguf
from lib import CONTROL, ROOT, SetUp, generate, main


def scenario():
    node = Operator(m=write_gguf(f"{ROOT}/m.gguf", *tiny(sentencepiece())) if CONTROL else generate("m", 2, 8)).host().member().serve()

    def ask(message=None, **fields):
        message = message or user("Hello")
        status, answer = node.post("/v1/chat/completions", dict(model="m", messages=[message], max_tokens=12, seed=1, **fields))
        if status not in (200, 400):
            raise SetUp(answer)
        return status == 200 and (answer["choices"][0]["message"]["content"], answer["usage"]["prompt_tokens"])

    if not (greedy := ask(temperature=0)):
        raise SetUp("a plain chat is refused")
    ignored = ["top_p"] * (ask(temperature=1, top_p=1e-6) == ask(temperature=1) != greedy) + ["name"] * (ask(user("Hello") | dict(name="Ann"), temperature=0) == greedy)
    return ignored, f"accepted and ignored: {ignored}"


main(scenario)
