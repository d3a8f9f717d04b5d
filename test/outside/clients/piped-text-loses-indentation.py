"""F7: piped text that begins with white space, such as indented code or a table whose first cell is empty. Does it reach the model as it is?

--control pipes texts that differ in their second lines instead."""
from lib import *


def check():
    _, member = swarm(m=model())
    node = member().serve("-v")

    def logits(text):
        subprocess.run(node.command + ["run", "m", "Explain:", "--max-tokens", "1"], input=b"#\n" * CONTROL + text, capture_output=True, check=True)
        return re.findall(r"logits=(\w+)", node.log())[-1]

    same = {
        "code": logits(b"    if a:\n    b()\n") == logits(b"if a:\n    b()\n"),
        "table": logits(b"\t2023\t2024\nsales\t1\t2\n") == logits(b"2023\t2024\nsales\t1\t2\n"),
    }
    return any(same.values()), f"the model gets the same prompt with and without the first line's indentation: {same}"


main(check)
