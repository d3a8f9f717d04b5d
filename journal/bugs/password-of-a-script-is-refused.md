# A program that gave the key as a password was refused if it called itself Mozilla

**Fixed.**

**Found by** an outside test of [the fix for borrowed passwords](other-site-borrows-the-password.md).

**How it showed.** A GET with the `User-Agent` of PowerShell got a 403, as if it came from another site's page.

**Cause.** That fix took every such name for a browser's.

**Fix.** The names of PowerShell, and of programs that call themselves only `compatible`, no longer count as a browser's.

**Test.** `TestAnotherSiteCannotUseARememberedPasswordOverPlainHTTP`
