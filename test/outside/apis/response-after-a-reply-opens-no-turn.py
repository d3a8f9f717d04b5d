"""The input of a response ends with the assistant's message. The template opens the assistant's turn only after the user's, as DeepSeek V3.1's and V3.2's do.
The model answers if its turn has been opened, and otherwise writes the user's next message. --control ends the input with the user's."""
from kits.apis import CONTROL_TOKEN, NORMAL, Operator, assistant, sentencepiece, tiny, user, write_gguf
from lib import CONTROL, ROOT, SetUp, main

TEMPLATE = ("{% for m in messages %}{% if m.role == 'assistant' %}<｜Assistant｜>{{ m.content }}{{ eos_token }}{% else %}<｜User｜>{{ m.content }}{% endif %}{% endfor %}"
            "{% if add_generation_prompt and messages[-1].role == 'user' %}<｜Assistant｜><think></think>{% endif %}")
USER, ASSISTANT, THOUGHT, ANSWER, QUESTION, END = *range(262, 267), 2


def scenario():
    words = sentencepiece(("<｜User｜>", CONTROL_TOKEN), ("<｜Assistant｜>", CONTROL_TOKEN), ("</think>", CONTROL_TOKEN), ("My answer.", NORMAL), ("And Spain's?", NORMAL))
    model = write_gguf(f"{ROOT}/m.gguf", *tiny(words, {None: [USER], USER: [QUESTION], QUESTION: [END], THOUGHT: [ANSWER], ANSWER: [END]}, template=TEMPLATE))
    node = Operator(m=model).host().member().serve()
    items = [user("What is France's capital?"), assistant("Paris.")] + [user("Go on.")] * CONTROL
    status, answer = node.post("/v1/responses", dict(model="m", instructions="Check the last answer.", input=items, temperature=0, max_output_tokens=8))
    if status == 400 and not CONTROL:
        return False, "the request is refused"
    if status != 200:
        raise SetUp(answer)
    text = "".join(part["text"] for item in answer["output"] for part in item.get("content", []))
    return text != "My answer.", f"the response is {answer['status']}, and the assistant says {text!r}"


main(scenario)
