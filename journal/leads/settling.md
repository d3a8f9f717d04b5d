# Forced donors and retired versions

## What held, in one run each
- One forced donor took only spare retired slices with a seed that had their file, with a live web server, and with no origin.
- With no origin, it also did so beside a donor of 82c33128, with no donor trusted, and 8 s after a restart of the tracker.
- A holder that was killed during the command, for 17, 25 or 70 s, cost no last copy.
- With the seed dead, four donors that were forced a second apart kept a retired version whole: trusted, untrusted, and as mirrors.
- With the seed alive, four that were forced at one moment did too (three runs).
- A waiting rollback outlasted `catch-up`.

## Leads
- `TestAPinnedCopyOfLowerRankLetsAnotherBeEvicted` passes even if no mirror's copy is pinned, since `twin` opens a store with no cap.
- With the seed just dead, forcing away retired slices takes 11 s. 5a54d35f took under one.
- From reading, `survey.reported` is not renewed when a silent unenrolled donor answers later, so a slice that it lacks may still pass for spare.
- From reading, `orders.go` and `mirror.go` call `makeWay` during a forced deletion, and `lackingBytes` is then the whole excess.
- Not tried: the allowance for inventories with large models, slow links, replaced versions that share slices, and new variants of the rollback.
