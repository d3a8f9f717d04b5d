"""B7: a new conversation with a made-up example goes to a replaced version, if that version once answered the example's question at all.

The example's reply is a tool call that no version has made. After rm --withdrawn the request fails for good, across restarts too.
--control asks the old version another question."""
from lib import *


def check():
    operator, member = swarm(m=model(" OLD"))
    node = member().serve("--no-idle-fetch")
    node.do("pull", "--all", "m")
    assert node.chat("m", "Hello" if CONTROL else "What is the weather in Paris?")[0] == 200
    replace(operator, node, "m", model(" NEW"))
    example = [dict(role="system", content="You are an agent."), dict(role="user", content="What is the weather in Paris?"),
               dict(role="assistant", content=None, tool_calls=[dict(id="1", type="function", function=dict(name="weather", arguments='{"city": "Paris"}'))]),
               dict(role="tool", tool_call_id="1", content="Rain"), dict(role="assistant", content="It is raining.")]

    def ask():
        status, answer = node.chat("m", example + [dict(role="user", content="And in Rome?")])
        return answer["choices"][0]["message"]["content"].strip() if status == 200 else f"{status} {answer['error']['message'][-90:]}"

    first = ask()
    node.do("rm", "--withdrawn")
    node.stop()
    node.serve()
    later = ask()
    return (first, later) != ("NEW", "NEW"), f"the new conversation got {first!r}, and after rm --withdrawn and a restart {later!r}"


main(check)
