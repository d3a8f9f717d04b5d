# With `HF_ENDPOINT` set, `leave` deleted the last copies of a model that the hub had taken down

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** `leave` exited 0 and deleted all 74 last copies, without one request to the published address. The bytes survived only in the owner's caching mirror.

**Cause.** A proof used the client for downloads, which tries the owner's mirror first. It also sent the owner's token, so a repository that had been made private would have gone on proving slices to that donor alone.

**Fix.** A proof asks as a stranger would: no mirror, no token, and `Cache-Control: no-cache`. An answer that has an `Age`, and has come over plain HTTP through the owner's proxy, is refused.

**Cost.** A gated or private model's web server is no anchor any more, and neither is a hub that a donor can reach only through a mirror. Such a donor needs a seed with the file, a trusted donor, or `--force`.

**Test.** `TestAStrangerGetsNothingThatOnlyThisUserCould`, `TestAStrangerTakesNoAnswerFromItsProxysCache`, and the script of this name.
