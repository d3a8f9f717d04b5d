# `import --copy` left a replaced version's header in the file

**Fixed.**

**Found by** an outside test of the commands.

**How it showed.** The operator had changed only the chat template. The user copied the imported file and deleted it, and conversations with the old version then failed.

**Cause.** The copy ended once the listed version lacked nothing.

**Fix.** It also copies each retired version whose header the file has, if that header is still read in place.

**Test.** `TestACopyTakesTheHeaderOfTheReplacedVersionThatTheFileIs`.
