# A meant call failed after a word such as 'docs' in single quotes

**Fixed.**

**Found by** an outside test of [the second fix for quoted calls](marked-quotation-still-makes-the-call.md), which had caused it.

**How it showed.** The reply failed if a limit then cut it, or if it went on to name '2024'.

**Cause.** Any mark after an s was taken for a possessive, so the quotation stayed open. And a mark before a digit opened nothing, so its partner closed the old one.

**Fix.** A quotation of one word ends at such a mark. A mark before digits opens a quotation, unless they are a year's last two. Since then, both have become [doubtful openings](three-more-quotations-make-the-call.md).

**Cost.** A call still fails if a quoted word that ends in s precedes it in the same paragraph, and [a limit cuts the reply](cut-doubtful-quotation-makes-the-call.md).

**Test.** `TestAQuotedPluralLeavesNoQuotationOpen`, and the script `quoted-plural-fails-a-meant-call`.
