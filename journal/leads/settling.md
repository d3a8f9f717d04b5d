# Forced donors and retired versions

This was a test of bf67d215, of which [a part has been undone](../bugs/donors-forced-together-lose-a-retired-version.md).

## What held, in one run each
- One forced donor took only spare retired slices with a seed that had their file, with a live web server, and with no origin.
- With no origin, it also did so beside a donor of 82c33128, with no donor trusted, and 8 s after a restart of the tracker.
- A holder that was killed during the command, for 17, 25 or 70 s, cost no last copy.
- With the seed dead, four donors that were forced a second apart kept a retired version whole: trusted, untrusted, and as mirrors.
- With the seed alive, four that were forced at one moment did too (three runs).
- A waiting rollback outlasted `catch-up`.

## Leads
- From reading, `survey.reported` is not renewed when a silent unenrolled donor answers later, so a slice that it lacks may still pass for spare.
- From reading, `orders.go` and `mirror.go` call `makeWay` during a forced deletion, and `lackingBytes` is then the whole excess.
- Not tried: the allowance for inventories with large models, slow links, replaced versions that share slices, and new variants of the rollback.
