# A quoted call was made if its quotation began with a possessive, two digits, or a fence amid a line

**Fixed.**

**Found by** an outside test of the fixes for [a spaced fence](spaced-fence-makes-the-quoted-call.md) and [a quoted plural](quoted-plural-fails-a-meant-call.md), which had caused it.

**How it showed.** The quotations began with 'admins' tools, with '10 steps, and with three backticks, words and a blank line.

**Cause.** Each ambiguous mark was decided where it stood, so every fix moved the error to the other side.

**Fix.** Such an opening now stays open, but is doubtful. It fails the reply if a closing follows the call.

**Cost.** It also fails [a reply that a limit cuts](cut-doubtful-quotation-makes-the-call.md).

**Test.** `TestADoubtfulOpeningCountsOnlyIfAPlainClosingFollows`, and the script `three-more-quotations-make-the-call`.
