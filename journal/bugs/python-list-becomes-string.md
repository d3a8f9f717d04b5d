# An argument that was written as a Python list reached the client as a string

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** With Qwen3.5, `['a', 'b']` came as a string although the tool's schema asks for an array. So did a dictionary. Qwen3-Coder's own template prints earlier calls that way.

**Cause.** Of Python's spellings, the parser knew only `True`, `False` and `None`.

**Fix.** A list or a dictionary in Python's spelling is converted to JSON, if that fits the schema better than a string does, or if the family's markup says that the value is no string.

**Test.** `TestAnArgumentMayBeWrittenAsInPython`
