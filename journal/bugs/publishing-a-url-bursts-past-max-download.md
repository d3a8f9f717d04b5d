# `publish URL` took several times `max-download` for many seconds

**Fixed.**

**Found by** an outside test of the newest fixes to the network.

**How it showed.** Under a cap of 1 Mbit/s, the machine received 6.9 Mbit/s for ten seconds, against H1. It now receives 1.1.

**Cause.** Publishing asked for 16 long ranges at once, and only read them slowly. The system's buffers took them at the line's speed.

**Fix.** Requests wait for the cap before they are sent, one at a time, and each asks for about a second's worth. Reads are still paced, for a long range that was asked for before the cap was lowered.

**Cost.** Under a cap below 64 Mbit/s, publishing makes more requests: about one a second.

**Test.** `TestADownloadAsksForWhatItsCapAllowsToWithinASecond`, `TestAReaderAsksOnlyForWhatItIsAllowed`, and the script `links/publishing-a-url-bursts-past-max-download`.
