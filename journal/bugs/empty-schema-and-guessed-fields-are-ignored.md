# Settings of other servers were ignored if they were empty, or their names had "cache"

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** `json_schema: {}`, `cache_id` and `cache_4bit` got status 200, and a custom tool was called with a text that broke its regular expression.

**Cause.** Every `{}` was taken for "off", and any name with one of fifteen words for bookkeeping.

**Fix.** Bookkeeping is a list of whole names and of last words, such as `_cache_control` and `_metadata`, besides names that begin with `_` or `x_`. Whole names alone refused Copilot's `copilot_cache_control`. `{}` passes only under a name for a holder of further fields, such as `extra_body`. An empty list or text is refused for the four settings in which it is known to be a choice. A custom tool's regular expression is the pattern of its one parameter, so a call that breaks it fails. A grammar in Lark is still only shown.

**Cost.** A client's next field for caching is refused by name until it is listed.

**Test.** `TestNoSettingPassesForEmptyOrForBookkeeping`.
