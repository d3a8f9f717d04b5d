"""A template has both xhigh and max, as Beam's does. A request for xhigh must get the prompt that Python gives for it. --control asks for high."""
import jinja2
from kits.apis import CHATML, Operator, has_prompt, sentencepiece, tiny, user, write_gguf
from lib import CONTROL, ROOT, main

LEVELS = "{% if reasoning_effort == 'high' %}1{% elif reasoning_effort == 'xhigh' %}2{% elif reasoning_effort == 'max' %}3{% endif %}"


def scenario():
    source, asked = LEVELS + CHATML, "high" if CONTROL else "xhigh"
    node = Operator(m=write_gguf(f"{ROOT}/m.gguf", *tiny(sentencepiece(), template=source))).host().member().serve()
    template = jinja2.Environment(trim_blocks=True, lstrip_blocks=True, extensions=["jinja2.ext.loopcontrols"]).from_string(source)
    def prompt(level):
        return template.render(messages=[user("Hi")], add_generation_prompt=True, reasoning_effort=level)
    got = [level for level in ("high", "xhigh", "max") if has_prompt(node, "m", prompt(level), messages=[user("Hi")], reasoning_effort=asked)[0]]
    return got != [asked], f"a request for {asked} gets the prompt of {got}"


main(scenario)
