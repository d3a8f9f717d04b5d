# A loop's filter did not see what the loop had set, so the prompt was not Python's

**Fixed.**

**Found by** an outside test of clients and templates.

**How it showed.** A made-up template with `for m in messages[::-1] if not ns.found` gave the first question where Python gives the last.

**Cause.** All items were filtered before the first round.

**Fix.** An item is judged just before its round, or when `loop.last`, `nextitem`, `length` or `revindex` needs it, as in Python. `select`, `map` and `unique` are still eager, but their arguments are values, which a loop's body can change only if they are lists or dictionaries.

**Cost.** None.

**Test.** The last three lines that `TestEachConstructRendersAsInPython` reads.
