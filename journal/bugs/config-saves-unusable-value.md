# `config patience 0s` was saved, and every later command failed

**Fixed.**

**Found by** an outside test of the commands.

**How it showed.** So it was with a negative `max-connections`, until the setting was unset.

**Cause.** Only the commands that used the values checked them.

**Fix.** `config` makes the same check.

**Test.** `TestConfigRefusesWhatNoCommandCouldStartWith`.
