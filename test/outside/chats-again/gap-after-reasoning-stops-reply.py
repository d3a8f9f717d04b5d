"""F2, and engines.md, "Nothing that the model wrote is dropped": a reasoning model's reply is empty if it begins as a stop string ends.

Such models write a blank line after </think>, which is markup. Stopper.Precede lets a stop string begin in it, so the usual stops
for code, such as a line break before a fence or before "def ", end the reply before its first word, with status 200.
--control has the model write no reasoning."""
from lib import *


def check():
    thought = "" if CONTROL else "<think>¦Hm.¦</think>¦\n\n¦"
    got = replies(fence=(QWEN3, thought + "```python\nx = 1¦\n```¦ Done.", dict(stop=["\n```"])),
                  function=(QWEN3, thought + "def f():\n    pass¦\ndef g():", dict(stop=["\ndef "])))
    contents = [content for _, content, _ in got.values()]
    return contents != ["```python\nx = 1", "def f():\n    pass"], f"the replies were {contents}"


main(check)
