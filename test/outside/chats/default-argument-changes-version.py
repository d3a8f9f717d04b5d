"""B7: an agent's conversation changes version, with no error, if its client fills in a default among a call's arguments.

Vercel's AI SDK sends a call back with its arguments as zod has parsed them, and with the id and the text that it was given.
A reply with a call is recognised only by a hash of its text and all its arguments. Neither the id that Kestrel gave the
call nor the opening of the text counts, so the conversation is taken for a new one.
--control gives the tool no default."""
from lib import *

AGENT = """
import { createOpenAICompatible } from "@ai-sdk/openai-compatible";
import { generateText, stepCountIs, tool } from "ai";
import { z } from "zod";
import { once } from "node:events";
const [url, control] = process.argv.slice(1);
const unit = control === "True" ? z.string().optional() : z.string().default("celsius");
const weather = tool({ inputSchema: z.object({ city: z.string(), unit }), execute: async () => {
  console.log("in the tool");
  await once(process.stdin.resume(), "end");
  return "Sunny";
} });
let steps = 0;
const { steps: all } = await generateText({
  model: createOpenAICompatible({ name: "kestrel", baseURL: `${url}/v1` })("m"), prompt: "What is the weather in Paris?", temperature: 0,
  tools: { weather: { ...weather, execute: (...a) => (steps++ ? "Sunny" : weather.execute(...a)) } }, stopWhen: stepCountIs(2),
});
console.log(JSON.stringify(all.map((step) => step.response.headers["kestrel-version"])));
"""


def check():
    def version(word):
        return model(f"I will look that up for you with the {word} weather service, which will take only a moment.¦" + hermes_call("weather", city="Paris"), template(QWEN3))

    operator, member = swarm(m=version("old"))
    node = member().serve()
    agent = subprocess.Popen(["node", "--input-type=module", "-e", AGENT, node.url, str(CONTROL)], cwd=f"{SRC}/test/clients", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    children.append(agent)
    assert agent.stdout.readline().strip() == "in the tool"
    replace(operator, node, "m", version("new"))
    agent.stdin.close()
    first, second = json.loads(agent.stdout.readline())
    return first != second, f"the two steps of one generateText were answered by {first} and {second}"


main(check)
