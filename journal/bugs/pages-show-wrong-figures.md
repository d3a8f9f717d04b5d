# The web pages showed some wrong figures and words

**Fixed.** No reply and no stored slice was affected.

**Found by** an outside test of the web pages, in Chromium. [Some](page-says-too-little.md) of [its finds](stopped-retry-unmarks-a-broken-reply.md) have pages of their own.

**How it showed, cause and fix.**

| what was shown | cause | fix |
|---|---|---|
| Spare upload, while every holder was at its cap and chats were late | The sum had the uplinks of chatters who lacked the wanted slices | A chatter's uplink counts only as far as it is in use. To leave out only waiting chatters would let idle ones with another model hide the shortage |
| After **Donate disk**, a whole model looked lost | The map counted only running nodes, and a donor starts its chatter on demand | It reads the other role's folder too. If the owner has imported files, the page starts the chatter |
| After a restart of `serve`, donated copies were not shown, and could not be freed | The page knew only a running donor | It shows their size. **Stop donating** then starts a donor that only leaves |
| A donation of 200 GB with room for 78 read as 200 | Only the limit was sent | The page gives both |
| A wait of 55 s read "about 1 s" | The estimate took the last layer for the end, but an engine may make several passes | Each pass gets an estimate of its own |
| "Donors 3" stood above a table of four | The table has donors that do not count yet | The two labels say so |
| A message that was never sent said that its reply was cut off | The node cannot tell that from a reply which it has lost | The words name both, and the turn says that later replies will not see it |
| "10kB" was told to "give it a unit" | `CheckDonation` sees only the number of bytes | It says that they are too few |
| An empty field was said to set no limit, but was refused | That is so only for a donor's disk | The form says so |

**Stop donating** during a pause was said to be forgotten at a restart. That did not show. A restart as `serve` hid the copies, which is the third row, and one with `--disk` means to donate again, as the page now says.
The wait of 55 s was not repeated on the page. The estimate alone said 0 s with 20 s left in a second pass, and a synthetic model makes two before its first token.

**Cost.** Spare upload leaves out what idle chatters could give. An estimate covers only the present pass.

**Test.** `TestAChattersIdleUplinkIsNotSpareUpload`, `TestStartingToDonateLetsAReplyEndAndLosesNoModel`, `TestThePageOfServeShowsAndFreesAnEarlierDonation`, `TestStoppingOnThePageDuringAPauseOutlastsARestart`,
`TestThePageSaysThatTheDiskIsSmallerThanTheDonation`, `TestEachPassThroughTheLayersHasAnEstimateOfItsOwn`, `TestAMessageThatWasNeverSentIsNotSaidToHaveHadAReply` and `TestADonationThatIsTooSmallIsNotSaidToLackItsUnit`. The two labels have no test.
