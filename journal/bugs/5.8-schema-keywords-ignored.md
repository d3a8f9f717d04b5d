# Several keywords of JSON Schema were neither enforced nor refused

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** Replies broke a `pattern` beside a `format`, `propertyNames`, `dependencies`, and keywords beside `$ref` or within `allOf`.

**Cause.** The compiler worked from a list of forbidden keywords, and each of its branches took one keyword and dropped the rest.

**Fix.** It works from a list of the keywords that it understands, and refuses any other that is not an annotation. Keywords that must all hold are combined. The finished reply is validated with an independent library.

**Cost.** A schema with a made-up keyword is refused, unless its name begins with `x-`. A reply that breaks what only the validation checks fails with a 503. The program links two more libraries.

**Test.** `TestEveryKeywordHoldsBesideEveryOther`, `TestAKeywordThatIsNotUnderstoodIsRefused`.
