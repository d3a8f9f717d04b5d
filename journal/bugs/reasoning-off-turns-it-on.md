# Turning reasoning off turned it on for Hy3, and the reasoning came as the answer

**Fixed.**

**Found by** an outside test that followed other projects' bug reports.

**How it showed.** With `reasoning_effort: "none"` and a short limit, the content was the model's reasoning.

**Cause.** A template that does not name `none` was given `low`, as gpt-oss needs. Hy3's calls that level `no_think`, and has it by default. It also builds its tags with `format`, so the check for reasoning in unknown markup did not find the tag in its source.

**Fix.** At load, if the prompt for `none` leaves reasoning open, and the prompt with no level does not, the level is left out. The check also looks for the tag in the vocabulary. With Hy3's real template, the prompt now says `no_think`.

**Cost.** Asking Hy3 to reason is refused before the reply, where it used to fail at the closing tag.

**Test.** `TestTurningReasoningOffNeverOpensIt`, and the script `reasoning-off-turns-it-on`.
