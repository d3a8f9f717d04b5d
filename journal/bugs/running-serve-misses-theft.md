# A running `serve --offline` went on answering with a thief's model after `status` had heard of the theft

**Fixed.**

**Found by** a review of the operator's commands.

**How it showed.** `status` saved the notice of the theft. The next chat through the running `serve` was still answered by the thief's version, under the bare name.

**Cause.** A node read the saved notice only when it started.

**Fix.** A chatter looks for a newer notice before each chat, and whenever it refreshes its catalogue.

**Cost.** Each chat lists the library's folder twice.

**Test.** `TestARunningServeTakesATheftThatStatusHasHeardOf`.
