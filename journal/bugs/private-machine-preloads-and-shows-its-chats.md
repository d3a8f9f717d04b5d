# A private machine's `preload` showed a stranger's server which experts its chats had used

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** A version was staged on a web server, with the same weights. The machine asked for all of it but the experts that its private chat had fetched.

**Cause.** A preload fetches what is missing, and never looked at privacy. A background pull followed a new version in the same way.

**Fix.** A private machine preloads only a version that has never been released, and that shares no slice with another whose manifest is here. Otherwise it logs why not. The rule never looks at which slices are here, since its outcome can be seen. A private background pull follows no new version unasked.

**Cost.** Such a machine must pull a changed template by hand. That pull, like any that its owner asks for, shows its sources the gaps.

**Test.** `TestAPrivateMachinePreloadsOnlyWhatNoChatCanHaveTouched`
