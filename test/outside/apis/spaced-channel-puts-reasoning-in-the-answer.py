"""A model writes gpt-oss's markup with a space after each tag, as LLM-jp 4.1 does, and is stopped while it reasons. It has given no answer.
--control leaves out the space after <|channel|>."""
from kits.apis import Operator, real_template, reciter, user
from lib import CONTROL, SetUp, main


def scenario():
    says = "<|channel|>¦" + " " * (not CONTROL) + "analysis¦<|message|>¦ Perhaps Lyon.¦ No."
    node = Operator(m=reciter("m", says, real_template("gpt-oss-20b-Q8_0"))).host().member().serve()
    status, answer = node.post("/v1/chat/completions", dict(model="m", messages=[user("What is the capital of France?")], temperature=0, max_tokens=4))
    if status != 200:
        if "markup" not in answer["error"]["message"]:
            raise SetUp(answer)
        return False, "the reply fails"
    message = answer["choices"][0]["message"]
    return bool(message["content"]), f"the content is {message['content']!r}, and the reasoning {message.get('reasoning_content')!r}"


main(scenario)
