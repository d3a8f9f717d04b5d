# Leads on the operator's side, at f3d3f908

## What held

- A thief's rival withdrew and discarded the model, revoked the public invite and banned a donor. After `rotate-key --stolen`, chatters of this build, 82c33128 and 9144a3cb got the right reply (2 runs). The donor had all 130 slices (1 run).
- A chatter that was stopped for over 10 s during a replacement answered with the new version (2 runs). A woken chatter and second tracker, with the server dead, gave no stale version in 23 replies (1 run).
- A mock hub's file, with and without trailing bytes, got the same manifest as from a local file and from 82c33128. Five kinds of damage or wrong hash were refused. Split files were not tried.
- A replacement that was published during a pause went out after `resume`, and a later ban did not undo it. A return to the first version waited for the seed (2 runs).
- `host` with a banned seed key from a backup made a new one, and served (1 run).

## Seen, with no script

- Once, with the second tracker stopped by SIGSTOP, a donor did not hold both versions after 60 s. It had probably never copied the first.
- A hub that states a wrong SHA-256 cannot be published from, and the error says to try again. 82c33128 published it.

## From reading only

- `interim` signs without the fallbacks that `draft.sign` has for a catalogue that is too long.
- If the folder lacks the catalogue at the fork, `RetiredBy` also suspends a version that was retired before the fork and published again since.

Catch-up's joins got no new variant. Of their four earlier scripts, three hold at 7a263a4a, and catch-up-releases-a-superseded-staged-version still shows.
