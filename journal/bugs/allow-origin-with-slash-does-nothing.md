# `allow-origin https://chat.example/` was accepted, but allowed nobody

**Fixed.**

**Found by** an outside test of the manual.

**How it showed.** The site got 403, and the guide's remedy was the very setting that had been given.

**Cause.** Nothing checked the setting, and a browser's `Origin` never ends in a slash.

**Fix.** A final slash is dropped. `config` refuses a site that has a path or lacks a scheme. One that is already saved, or given as a flag, gets a message at the start, so that an unattended node still starts.

**Cost.** None.

**Test.** `TestTheRightKeyAndSiteAreLetInHoweverTheyCome`, `TestConfigRefusesAMistakenNumberInPlainWords`, and the script `allow-origin-with-slash-does-nothing`.
