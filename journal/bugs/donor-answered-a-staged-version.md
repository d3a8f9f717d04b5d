# A machine that donates answered a staged version

**Fixed.** Asked for `NAME@VERSION`, a machine that ran `donate` answered with a version that had never been released, and `list` showed it. Machines that only chat refused it.

**How we knew.** [The second storm](../../test/outside/storm/storm.py) asks chatters and donors for each staged version, and its first run with `--staged` got replies.

**Cause.** A chatter reads catalogues as if nothing were staged. But it also takes manifests from its owner's donor, and took any that its own catalogue lacked for a retired version.

**Fix.** It takes a manifest only if the catalogue that proves it lists it as released. Skipping what is staged at present would have let a cancelled version through.
`TestAChatterTakesNoUnreleasedVersionFromItsOwnersDonor` has both cases.
