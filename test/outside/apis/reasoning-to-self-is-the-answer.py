"""A model reasons in a message to itself, and answers in one to the user, as Muse Spark does. The content must be the answer, or the reply must fail.
--control has a model that writes only its answer."""
from kits.apis import Operator, reciter
from lib import CONTROL, SetUp, main

TEMPLATE = ("{% for m in messages %}{% if m.reasoning_content %}<|start|>assistant to=self<|message|>{{ m.reasoning_content }}<|eom|>{% endif %}"
            "<|start|>{{ m.role }}{% if m.role == 'assistant' %} to=user{% endif %}<|message|>{{ m.content }}<|eot|>{% endfor %}<|start|>assistant")
# A reciter cannot repeat a token, so <|message2|> stands for the second <|message|>.
SAYS = dict(plain="Paris.") if CONTROL else dict(
    direct=" to=user¦<|message|>¦Paris.", reasoned=" to=self¦<|message|>¦Lyon? No.¦<|eom|>¦<|start|>¦assistant to=user¦<|message2|>¦Paris.")


def scenario():
    node = Operator(**{name: reciter(name, says, TEMPLATE) for name, says in SAYS.items()}).host().member().serve()
    answers = [node.ask(name, "What is the capital of France?") for name in SAYS]
    if any(status != 200 and "markup" not in content for status, content in answers):
        raise SetUp(answers)
    return any(status == 200 and content != "Paris." for status, content in answers), str(answers)


main(scenario)
