# `leave` did not end if its drive went while another donor was still fetching

**Fixed.**

**Found by** an outside test of leaving.

**How it showed.** It had not ended after 300 s.

**Cause.** The drive was looked for only before and after the hand-over. A leaving donor had also stopped watching its files, so it went on claiming them, and waited while the tracker had them fetched.

**Fix.** `leave` looks for the drive every second, and fails with the advice to mount it. A donor that is leaving goes on watching its files, so it serves them again when they are back, and does not say that it has finished meanwhile.

**Cost.** A drive that is away for only a moment ends the command too. Running it again goes on where it stopped.

**Test.** `TestLeavingEndsWhenTheDriveGoes`.
