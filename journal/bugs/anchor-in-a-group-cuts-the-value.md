# A pattern with an anchor in only one alternative silently cut a value

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Under `^https://example\.com(/|$)`, a model that wrote `https://example.com/orders/17` gave `https://example.com/`, in a reply or in a required call. `(^|/)README\.md$` forbade `docs/README.md`.

**Cause.** The grammar allowed no text after a match, or before it, if any alternative had the anchor.

**Fix.** That text is left out only where every way through the pattern has the anchor. The alternatives of a group at either end are each judged alone. Elsewhere the grammar allows more, and the validation decides.

**Test.** `TestAnAnchorHoldsOnlyInItsOwnAlternative`
