# A meant call failed after a mention of three backticks, or after 'release notes'

**Fixed.**

**Found by** an outside test of the fixes for [a spaced fence](spaced-fence-makes-the-quoted-call.md) and [a quoted plural](quoted-plural-fails-a-meant-call.md), which had caused it.

**How it showed.** The reply failed if it mentioned the backticks again, was cut short, or went on to name '.git'.

**Cause.** The first mark counted as a certain opening, and the later one as its closing.

**Fix.** Backticks amid a finished sentence are [a doubtful opening](three-more-quotations-make-the-call.md), which another mention does not close. A single quotation mark between a space and other text closes nothing.

**Cost.** None. A reply that is cut short [still fails](cut-doubtful-quotation-makes-the-call.md).

**Test.** `TestADoubtfulOpeningCountsOnlyIfAPlainClosingFollows`, and the script `loose-mark-fails-a-meant-call`.
