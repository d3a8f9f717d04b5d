# A hyphen before `\s` in a pattern's class made a range

**Fixed.**

**Found by** an outside test of [the fix for spaces](pattern-space-is-only-ascii.md), which had caused it.

**How it showed.** `^[a-zA-Z'-\s]+$` passed `Ann <42>`, and `^[^,-\s]+$` cut a valid value.

**Cause.** `\s` was spelled out straight after the hyphen, so its first member ended a range.

**Fix.** A hyphen before any class that is spelled out is escaped.

**Test.** `TestAPatternsSpacesAndDigitsAreThoseOfItsWriter`
