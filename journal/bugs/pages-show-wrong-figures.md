# The web pages show some wrong figures and words

**Open.** No fix has been tried. No reply and no stored slice is affected.

**Found by** an outside test of the web pages, in Chromium. [Some](page-says-too-little.md) of [its finds](stopped-retry-unmarks-a-broken-reply.md) are fixed.

**How it shows,** with the cause where that is known from reading.

| what is shown | cause |
|---|---|
| The status page and `status` show spare upload, while every holder is at its cap and chats are late | `claims` in the tracker's `activity.go` adds the uplinks of chatters who lack the wanted slices |
| After **Donate disk**, a model that is wholly here looks partly or wholly lost | `volunteer.grid` counts only running nodes, and a donor starts its chatter on demand |
| After a restart of `serve`, donated copies are neither shown nor can be freed. **Stop donating** during a pause is forgotten at a restart | The page knows only a running donor |
| A donation of 200 GB with room for 78 is shown as 200 | |
| A wait of 55 s reads "about 1 s" throughout | |
| "Donors 3" stands above a table of four | |
| A message that was never sent says that its reply was cut off | Every reply that the node does not know gets that answer |
| The form answers "10kB" with "give it a unit" | `CheckDonation` sees only the number of bytes |
| The form says that an empty field sets no limit, but refuses one | |

**Test.** `TestADonationThatIsTooSmallIsNotSaidToLackItsUnit` is expected to fail. The other rows have no test.
