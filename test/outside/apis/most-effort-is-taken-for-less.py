"""A request asks for the level of reasoning "max", which three real templates name. It must not get the prompt of "high".
--control names no level, and has the two templates for which that means "max"."""
import re
from kits.apis import Operator, real_template, sentencepiece, tiny, write_gguf
from lib import CONTROL, ROOT, SetUp, main, need

FAMILIES = dict(glm="GLM-5.2", kimi="Kimi-K3") | ({} if CONTROL else dict(deepseek="DeepSeek-V4-Flash"))


def logits(node, model, effort):
    before = len(node.log())
    status, content = node.ask(model, reasoning_effort=effort, max_tokens=1)
    if status == 400 and effort == "max":
        return "refused"
    if status != 200:
        raise SetUp(content)
    return need(lambda: re.search(r"logits=(\w+)", node.log()[before:]), 10, "a hash of logits")[1]


def scenario():
    models = {name: write_gguf(f"{ROOT}/{name}.gguf", *tiny(sentencepiece(), template=real_template(family))) for name, family in FAMILIES.items()}
    node = Operator(**models).host().member().serve()
    lowered = [name for name in models if logits(node, name, None if CONTROL else "max") == logits(node, name, "high")]
    return lowered, f'the models that get the prompt of "high" for "max": {lowered}'


main(scenario)
