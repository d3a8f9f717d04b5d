"""F1: the agent loop of Anthropic's package, client.beta.messages.toolRunner, fails at its first request.

It needs node and the packages of test/clients ($KESTREL_NODE_MODULES, if they are elsewhere). --control passes thread: false."""
from lib import *

PROGRAM = """
import Anthropic from '@anthropic-ai/sdk';
import {betaTool} from '@anthropic-ai/sdk/helpers/beta/json-schema';
let runs = 0;
const now = betaTool({name: 'now', description: '', inputSchema: {type: 'object'}, run: () => String(++runs)});
await new Anthropic({baseURL: process.argv[2], apiKey: 'none', maxRetries: 0}).beta.messages
  .toolRunner({model: 'm', max_tokens: 99, max_iterations: 3, messages: [{role: 'user', content: 'Hello'}], tools: [now], ...JSON.parse(process.argv[3])})
  .runUntilDone().then(() => console.log(`the tool ran ${runs} times`), (e) => console.log(`failed: ${e.message}`));
"""


def check():
    _, member = swarm(m=model(hermes_call("now"), template(QWEN3)))
    node = member().serve()
    os.symlink(os.path.abspath(os.environ.get("KESTREL_NODE_MODULES", f"{SRC}/test/clients/node_modules")), f"{TMP}/node_modules")
    with open(f"{TMP}/loop.mjs", "w") as f:
        f.write(PROGRAM)
    said = subprocess.run(["node", f.name, node.url, json.dumps({"thread": False} if CONTROL else {})], capture_output=True, text=True, check=True, timeout=60).stdout.strip()
    return said.startswith("failed"), said


main(check)
